# An attack on restores that name their parent

A tester who had not written [the design](../restore-parent.md) tried to break it, on three and five real nodes and in the simulator.

| Attack | Result |
|---|---|
| A rehearsal's machines start unrestored, beside a restored live disk | The disk joined them, and the real restore then refused it. [Fixed](../bugs/live-disk-joins-rehearsal.md) |
| `--from` a history of which only a backup is left | A log that the backup lacked went on at once. [Fixed](../bugs/log-goes-on-without-its-history.md) |
| A wrong `--from`: a mistyped ID, a rehearsal's backup, a rehearsal's disk | A restore without the flag and without that input had every entry. `--from` the live history is refused then, since the disks have joined the attempt |
| A copy that ran past the fork within one segment | It was set aside at the next trim. That now has a test |
| Disks, backups and archives that `110b5a70` had restored twice and rehearsed | Every mix of histories asked, and the live disks had every entry. One such history can appear under two IDs |
| The same from `66ff66f` | Every mix asked, as does the live cluster's own older backup. No flag admitted a disk that had missed a restore, and a second `--from` now does |
| Random kills of `metadata restore` and of starting nodes: seven restores, and seven with TLS | Nothing was lost. Three restores that were repeated before `node admit` asked for `--from`, and the advice worked |
| An own etcd: a mistyped `--from`, and kills of starting nodes in four restores | Nothing was lost |
| Thirteen bad or odd flags, and nodes with different flags | Each malformed or contradictory one was refused with its reason |
| 3,500 fresh seeds with two restores each, on three successive commits | One found [a deleted log that was enabled](../bugs/round-forgets-deletion.md), which is fixed. Two stalled at `1b94eb0c`. Seed 8307294 met [a needless question](../bugs/own-inputs-called-detached.md). Seed 8307305 met a right one, which the simulated operator now answers |

No client was writing during the attacks on real nodes.

## The tests that the design removed

Three situations had lost their tests, and have them again: a restore that went on after its backup and archived a segment, a rehearsal that had given something up without going on,
and a rehearsal that had only rebuilt one of two logs. The other removed tests checked rules of clocks and positions that are gone, or have a successor that expects a question.
