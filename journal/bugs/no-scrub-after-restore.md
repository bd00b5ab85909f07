# After a restore that left a machine out, nothing is scrubbed

STOR10, leading to a loss. **Fixed.**

- **How it showed.** Damage to a copy was still there after 20 periods of the scrub, and `status` was healthy.
- **Cause.** The scrub began only after the node had compared its disk with the chains, and that waited for the restore to end. A restore lasts until the missing machine is retired.
- **Fix.** The scrub and the comparison start at once. Only the sweep of copies that no chain names still waits.
- **Tests.** `TestDamageIsScrubbedAfterARestoreThatLeftAMachineOut`, in `test/e2e`.
- **Cost.** None.
