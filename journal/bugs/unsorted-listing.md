# A bucket's listing is not sorted on SeaweedFS

Found by `make s3-tests`, a broken promise. **Fixed.**

- **How it showed.** `blob.Store.List` promises names in order, but on SeaweedFS 4.18 it returned `a/2` before `a-1`. No harm to an archive or a snapshot was seen.
- **Cause.** The bucket passed on the server's order, and SeaweedFS lists directory by directory.
- **Fix.** The bucket sorts the listing.
- **Tests.** `TestAListingIsSortedWhateverTheServersOrder`, in `blob`.
- **Cost.** None.
