# A bucket's listing that is cut short is taken for the whole

A model testing faults from the field found it, a wrong answer. **Fixed.**

- **How it showed.** A store that knows only the first `ListObjects` says that a page is truncated, and gives no continuation token. Once a backup had more than a page of objects, `log backup` and `log restore` said that it "is no backup".
- **Cause.** The SDK's paginator stops without an error there. Those for a sweep's uploads and parts had the same gap, so a sweep could abort an upload that was under way. The test showed that the one for uploads asks again for ever instead.
- **Fix.** Every listing fails at a truncated page that has no new marker, in words that name what the store lacks. The SDK's `StopOnDuplicateToken` was tried first, and does not see a marker that is missing.
- **Tests.** `TestAListingThatIsCutShortIsAnError` and `TestASweepAbortsNoUploadOnPartOfAListing`, in package blob.
- **Cost.** None. Such a store is still of no use beyond one page, and the manual now names `ListObjectsV2`.
