# A small database takes far more memory than is advised

A model testing faults from the field found it, a crash in a container. **Fixed.**

- **How it showed.** With `--quota 256MiB --history 32MiB` a replica reached about 710 MiB. The manual advised 1.5 times the sum, or twice under 3 GiB.
- **Cause.** Any heap under 4 GiB could double between collections, whatever the quota, and a replica ignored its container's limit.
- **Fix.** A replica gives Go a memory limit that fits the advice, and at most nine tenths of its container's. Watches and open calls come on top of the quota, and above its limit Go collects all the time, so the limit rises to a quarter more than the live heap. Only slowing the heap's growth was tried first. That gave 467 MiB, since Go then keeps freed memory for a while.
- **Tests.** `TestAFullDatabasesHeapStaysWithinTheAdvice`, in package cli.
- **Cost.** A small database that is full collects four times as often, as a large one always did.
