# A stranger takes a database replica to 4 GiB by large frames or a padded ClientHello

Found by attacking SEC1 and SEC7, a crash. **Fixed.**

- **How it showed.** With no credential, 400 connections that read nothing took an empty replica to 3.7 GiB by settings of 16 KiB, and to 1.3 GiB by calls with a long `content-type`.
  200 connections took it to 4 GiB with one ClientHello each.
- **Cause.** [Frames were counted](unread-refusals.md) but not weighed, and window updates were left out. gRPC keeps settings until it has answered them, and repeats the `content-type` in every refusal.
  Any write let 128 more calls in, however few refusals it carried. And a replica keeps all that it reads while it chooses between HTTP and gRPC, which records that TLS ignores stretch to 7 MB.
  A node's memory guard closes such strangers, but a replica has none.
- **Fix.** Settings of over 128 bytes close the connection, and a longer `content-type` counts as malformed. Window updates are counted. A stranger gets about 16 calls for each write that it takes.
  A replica reads at most 32 KiB to choose.
- **Tests.** `TestLargeFramesOfAStrangerDoNotFillAReplicasMemory` and `TestAPaddedClientHelloDoesNotFillAReplicasMemory`, in `test/e2e`. `frames_test.go`, in `internal/serve/overload`.
- **Cost.** None that an honest client sees.
