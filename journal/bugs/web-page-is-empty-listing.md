# A gateway's web page passes for an empty bucket

Found by a tester, a wrong answer. **Fixed.**

- **How it showed.** A proxy before a bucket answered everything with a maintenance page, and status 200. A database replica exited with "no snapshot reaches the log's trim point", though its snapshots were all there.
- **Cause.** The AWS SDK reads any markup as a listing, and ignores the elements that it does not know.
- **Fix.** [A listing](../../blob/s3/s3.go) whose content type is HTML is an error.
- **Objects.** Such a page in the place of an object was reported as a failed checksum, so an archive that was out of reach passed for a damaged one. An object's content type proves nothing, since some stores guess it from the content.
  An answer in HTML is therefore an error unless the bucket lists the object with that size.
- **Tests.** `TestAGatewaysWebPageIsNotAnEmptyListing` and `TestAGatewaysWebPageIsNotAnObject`, in `blob`.
- **Cost.** None.
