# Stories of restores

## The problem

Restores and archives caused most of the project's losses, and each scripted test covered the one mix of inputs that somebody had thought of.
The simulator restores at random, but it runs no archive, no command and none of the code by which nodes meet.
[One rule](restore-parent.md) should hold for every mix: each acknowledged entry that any input holds is readable, set aside, or covered by a refusal.

## The options

| Option | Result |
|---|---|
| Add clones and archives to the simulator | Replays exactly, but leaves out two of the three places where histories are compared. Not built |
| A model that predicts each restore's result | It would repeat the rebuild, and share its mistakes. Not built |
| **Real nodes, a scripted operator, and an oracle that searches the inputs' bytes** | Chosen: [test/restores](../test/restores). A seed fixes the story but not the timing, so a failure may take a few tries to repeat |

The oracle predicts only what the documents promise outright. With at most one bad disk and no clone, nothing is lost. With inputs of one past, nothing is asked. With disks of two histories, something is.

A machine of another history sometimes comes only after the logs have gone on. Such a disk is nearly always refused, so one story in which [it is let in](bugs/late-ancestor-deletes-its-end.md) is scripted.

## What it found

The first 40 seeds found four bugs: [a clone that passes for the live cluster](bugs/clone-passes-for-live.md), [its deleted segments](bugs/restore-deletes-other-past.md),
[copies that nothing lists](bugs/unclaimed-copies-unlisted.md), and [`etcd` members out of reach](bugs/restore-misses-etcd-members.md). None was in the comparison of histories that have different IDs.

Four of those seeds also stopped where two of a restore's three initial members proved to be older copies. Each then loses its part of the new store. A second restore succeeds, as `status` says. [The bug is open](bugs/older-founders-stop-restore.md).

## Planted bugs

`make planted` has seven for these stories, and the usual seeds were chosen to catch them.

| Bug | Seed | Verdict |
|---|---|---|
| `no-parent-gate` | 27 | not asked |
| `plain-restore-asks` | 39 | refused |
| `archived-history-is-passed-over` | 24 | passed over |
| `clone-passes-for-live` | 32 | mixed |
| `set-aside-deletes` | 18 | lost |
| `other-past-is-deleted-from-archive` | 28 | lost |
| `unclaimed-copies-stay` | 18 | lost |

The third and the fourth got through the first oracle. It counted a question about a disk as one about that history's archive, and it accepted a clone's log as long as the live entries were set aside. Both checks are now stricter.

## Wrong guesses

- **"All the logs of a restore are of one past."** From older disks, one log went on by a clone's archived segments and another by the live cluster's. Nothing in the bytes tells those apart, so the oracle requires one history for all logs, and one past for each.
- **"`detached` can be remembered like any ignored history."** A later restore from older disks would then drop the log's own archived segments unasked. The answer holds for one restore.
- **"A chain with another segment at the same number is of another past."** An earlier round of the same restore leaves stand-ins for the segments of nodes that had not answered. The simulator caught that in 6 of 150 seeds.
  A later seed showed that a stripe's commit point proves nothing of its segment, unless that stripe has the first batch.
