# The readers of many stuck logs get a healthy log's reads refused

A model testing the core at its limits found it, a stall. **Fixed.**

- **How it showed.** Two of five nodes were killed, which stopped 700 logs with three readers each. Of single HTTP reads of a healthy log, 16 to 37% then got 429.
- **Cause.** A read kept one of the node's 512 places until it had its first entries, which for a stuck log is until it fails. Any log may take a place while one is free, so enough logs took them all.
- **Fix.** The places are there to bound the steps that wait on the loop. A read that is still starting 100 ms after its first step is waiting for another node, and gives the node its place back. It still counts against its own log's half of the places: the first attempt left that out, and `TestOnlySoManyReadsOfALogStartAtOnce` failed. New followers do the same.
- **Tests.** `TestAReadOfAStuckLogKeepsNoPlaceFromAnotherLog`, in package grpcapi.
- **Cost.** A timer for each read. More reads can wait at once for slow disks, where the readers' memory and the disks' queues still bound them.
