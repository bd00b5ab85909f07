# A small database takes far more memory than is advised

A model testing faults from the field found it, a crash in a container. **Fixed.**

- **How it showed.** With `--quota 256MiB --history 32MiB` a replica reached about 710 MiB. The manual advised 1.5 times the sum, or twice under 3 GiB.
- **Cause.** Any heap under 4 GiB could double between collections, whatever the quota, and a replica ignored its container's limit.
- **Fix.** A heap grows by only a quarter once it is as large as the quota and the history together. A replica also gives Go nine tenths of its container's limit. A limit from the quota alone was rejected: watches and open calls come on top, and above its limit Go collects all the time.
- **Tests.** `TestAFullDatabasesHeapStaysWithinTheAdvice`, in package cli.
- **Cost.** A small database that is full collects four times as often, as a large one always did.
