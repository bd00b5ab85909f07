# A stranger sends 1.2 MB, and a node or a database replica grows past 1.5 GiB

SEC1, a crash. **Fixed.**

- **How it showed.** With no token and no certificate, a caller made 10,000 calls with a bad `content-type` on each of 12 connections, and read
  nothing.
- **Cause.** gRPC refuses such a call before any check of ours, quotes the header at 16 KiB, and keeps 10,000 refusals for each connection. HPACK
  names the header with one byte. The memory guard went by its estimate, which saw none of it, and a replica had no guard.
- **Fix.** With TLS, nodes and replicas count the HTTP/2 frames that arrive (`overload/frames.go`). A connection is closed once gRPC has refused five
  or six of its calls by itself, and is not read on while it does not take its answers. When a collection finds over 80% of a node's limit live,
  connections without a credential are closed first. Over 90%, all are closed whatever the estimate says, and again only after 5% more.
- **Tests.** `TestRefusalsThatAStrangerNeverReadsKeepANodeWithinItsMemory` and `TestRefusalsThatAStrangerNeverReadsDoNotFillAReplicasMemory`, in
  `test/e2e`, with the heap policy that ships. `TestMemoryThatNoEstimateSeesIsStillWonBack` and `frames_test.go`, in `internal/serve/overload`.
- **Cost.** A lock for each write of gRPC over TLS, which was not measured. A node whose own memory passes 90% of its limit makes its clients connect
  again once for each further 5%.
- **Attack.** Other frames and headers [got round it](strangers-large-frames.md) at a replica.
