# A swap that keeps failing stops the repair of an open copy, and retention

Found by a model testing the core, a loss. **Fixed.**

- **How it showed.** A firewall blocked the `etcd` protocol's ports, so `swap --to etcd` stayed pending. A byte of the open segment was then changed on three disks in turn, six scrubs apart. No copy was repaired, and none of five entries could be read. Such a log also kept 20 MB under `--retain-bytes 1MiB`.
- **Cause.** Only a sealed segment is repaired, trimmed or archived, so all three ask for a roll. That was a swap request, the chain has room for one, and it was dropped while another was pending.
- **Fix.** Beside a pending swap, the chain's head records why the segment must roll. The sequencer then hands over as it does when the segment is full, and the swap stays pending. A node of 0.2.0 ignores the field.
- **Tests.** `TestASwapToADeadProtocolHoldsUpNeitherRetentionNorRepair`, in `test/sim`.
