# A backup refuses a bucket's empty folder, and a volume with `lost+found`

Found by a model that tried other systems' reported faults, a refusal. **Fixed.**

- **How it showed.** A first backup failed in a folder that an S3 console had made, and at the top of a new volume.
- **Cause.** A bucket's listing had the folder's marker as an object, and a directory's listing entered `lost+found`.
- **Fix.** Listings leave both out, for archives and snapshots too.
- **Tests.** `TestANewVolumeAndAnEmptyFolderOfABucketHaveNoObjects`, in `blob`.
- **Cost.** None.
