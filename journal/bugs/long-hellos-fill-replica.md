# Overlong hellos can take a gigabyte of a replica's memory

Found by a test that failed now and then, a broken bound. **Fixed.**

- **How it showed.** `TestUnfinishedHandshakesDoNotFillAReplicasMemory` failed in CI with 1,056 MiB resident. Six more runs had 306 to 1,025.
- **Cause.** To choose between HTTP and gRPC, a replica read up to 32 KiB of each hello, and kept that until the connection's turn for a handshake. The handshake accepts only 16 KiB. How much was held at once depended on how fast the 14,000 connections came.
- **Fix.** It reads no more than the handshake would accept. Twelve runs, four at a time on 2 to 18 cores, had 299 to 329 MiB.
