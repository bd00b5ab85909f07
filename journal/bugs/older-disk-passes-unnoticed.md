# In three simulated runs, a node with an older disk is taken at its word

Found by the simulator, a check of safety. **Open.**

- **How it shows.** Sweeps of about 8,750 fresh seeds had five failures. In the first three, one machine gets an older disk more than once.

  | Seed | The auditor says | Now |
  |---|---|---|
  | 60000001127, with `-restores 1` | A restored log "goes on by the word of n1, whose disk is an older copy" | Fails |
  | 1060000000491, which has busy loops | The same, in a second restore | Fails |
  | 60000003523, with `-restores 1` | Two members "are vouched for in the etcd protocol, and none of them has its last write" | Fails |
  | 50000003616, with `-restores 1` | The same as the first, on the engine of 0.2.1 | Passes, probably by another course |
  | 50000003722, with `-restores 1` | A restored log stays read-only, on the engine of 0.2.1 | Passes, probably by another course |

- **The cause is not known.** There may be several, and the auditor may be what is wrong. With just the failing check left out, each of the first three runs passes to its end, so no client saw a loss or a wrong answer. That does not show that the check is wrong.
- **Test.** `TestEverySeedThatHasFailed`, in `test/sim`, has all five, and marks the first three.
