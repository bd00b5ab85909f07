# A full deduplication table does not fit a frame between nodes

Found by reading the code, a hang. **Fixed.**

- **How it showed.** By arithmetic, and with a frame of that size. No run has filled such a table. Its checkpoint can have over 100 MiB, if writers choose large sequence numbers and many names have been forgotten.
  A standby fetches it in one frame, which would have broken the connection, and with it every other bulk call between the two nodes, at each attempt.
- **Cause.** A frame had at most 64 MiB, and a queue 96 MiB. The fingerprints of forgotten names were added to the table later.
- **Fix.** A frame may have 160 MiB, and a queue's limit does not count its largest frame.
- **Tests.** `TestTheLargestCheckpointFitsAFrame`, in `internal/transport/mesh`, sends `dedup.MaxCheckpoint` bytes.
- **Cost.** A queue may hold one frame more. An older version still refuses such a frame.
