# Any access token makes a node hold 2 GiB by compressed requests

SEC4, a crash. **Fixed.**

- **How it showed.** 500 calls of `Health.Watch` on one connection, each 4 KiB of gzip that became 4 MiB, took a node with `--memory 1GiB` to 2,070
  MiB.
- **Cause.** A package that etcd imports registers gzip with gRPC. The memory guard counts the bytes that cross the socket, and closed nobody while
  that estimate was small.
- **Fix.** Nodes and database replicas refuse compressed requests. The guard also acts on what is really live: see [unread
  refusals](unread-refusals.md).
- **Tests.** `TestCompressedRequestsKeepANodeWithinItsMemory`, in `test/e2e`, with the heap policy that ships.
- **Cost.** A gRPC client that has turned on gzip must turn it off. Switchyard's own clients never use it.
- **Attack.** By reading, gzip is the only compressor that the binary registers.
