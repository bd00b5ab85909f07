# A gateway's web page passes for an empty bucket

Found by a tester, a wrong answer. **Fixed.**

- **How it showed.** A proxy before a bucket answered everything with a maintenance page, and status 200. A database replica exited with "no snapshot reaches the log's trim point", though its snapshots were all there.
- **Cause.** The AWS SDK reads any markup as a listing, and ignores the elements that it does not know.
- **Fix.** [A listing](../../blob/s3/s3.go) whose content type is HTML is an error.
- **What is left.** Such a page in the place of an object is still reported as a failed checksum. An object's content type proves nothing, since some stores guess it from the content.
- **Tests.** `TestAGatewaysWebPageIsNotAnEmptyListing`, in `blob`.
- **Cost.** None.
