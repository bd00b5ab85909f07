# In three simulated runs, a node with an older disk is taken at its word

Found by the simulator, a mistake in its auditor. **Fixed.**

- **How it showed.** Sweeps of about 8,750 fresh seeds had five failures. Four were of the auditor's checks of older disks.

  | Seed | The auditor said |
  |---|---|
  | 60000001127, with `-restores 1` | A restored log "goes on by the word of n1, whose disk is an older copy" |
  | 1060000000491, which has busy loops | The same, in a second restore |
  | 50000003616, with `-restores 1` | The same, on the engine of 0.2.1 |
  | 60000003523, with `-restores 1` | Two members "are vouched for in the etcd protocol, and none of them has its last write" |

- **Cause.** Half of the simulated disks count as moved, and a moved directory [pardons the counts of a run that it does not know and that was idle](../../internal/cluster/vouch/idle.go).
  In all four runs such a count was the only one that the disk lacked. The auditor asked whether a witness could refute the disk, but left out the pardon.
- **Fix.** The auditor now pardons what the node does. With that change alone, each seed passes on the engine on which it had failed. The checks of what was committed are unchanged.
- **What the tracing found.** The first seed also showed [a real way to lose an entry](former-disk-passes-for-intact.md), which no seed had reached. The fifth, 50000003722, is [a stall that is not fixed](../runs/third-witness-attacked.md#seeds).
- **Test.** `TestEverySeedThatHasFailed`, in `test/sim`, has all five.
