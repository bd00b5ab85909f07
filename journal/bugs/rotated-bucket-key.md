# A rotated key makes a bucket unreadable until a restart

A model testing faults from the field found it, an outage. **Fixed.**

- **How it showed.** The shared credentials file got a new key, and the old one was withdrawn. No archived entry could be read 70 s later.
- **Cause.** The SDK reads that file once, and archives, snapshots and following backups keep their buckets open.
- **Fix.** The bucket itself looks for credentials again, so all who open one gain: after 5 s if they came from a file or fail, and after five minutes if they give no expiry. It keeps the old ones unless new ones come from the same place. The first attempt took any that worked, and a model reading it found that a file which was empty for a moment would have left the bucket on the machine's role for good. Reloading only after a refusal would have failed one request at each rotation.
- **Tests.** `TestAnOpenBucketTakesARotatedKey`, in `blob/s3`.
- **Cost.** A bucket that is in use reads two small files every 5 s.
