# A rehearsal's machine makes the live disks count as lost

Found by a tester of [another fix](abandoned-restore-returns.md), leading to a loss. **Partly fixed.**

- **How it showed.** A restore was rehearsed on copies of the disks, and one of those machines was given to a real restore. Every live disk got a new identity, so the next restore needed `accept-loss`.
- **Cause.** The machine had heard counts from the other copies, which the live disks lack. That is just the evidence by which an older disk is caught, and every witness kept it.
- **First fix.** The live nodes have also heard counts that the machine lacks, and one disk that has gone back cannot cause both. So nodes that have not met since a restore show each other their own counts, and two that refute each other are [rivals](../../internal/cluster/vouch/rivals.go).
  Both are refuted for as long as they run: their members stop, nobody can vouch for them, and the restore stops on "two histories". But neither keeps what the other said, or gets a new identity. Until it has met a node, a restored one passes on no counts of it.
- **Why not the logs' histories.** They cannot be compared before the store is up, which needs vouched members. And a new machine would have passed the counts on meanwhile.
- **What that could not tell.** Nothing refutes a rehearsal's machine whose disk is no copy of a live one, or whose original never ran again. Nor one whose copy was a few seconds older than the others, and so got a new identity in the rehearsal.
  Each still made the live disks count as older copies, and `accept-loss` then took 1 to 3 acknowledged entries. One that came late could give an intact disk a new identity.
- **Attack.** A tester put each of three disks back in turn, and the last was taken for a rival: the others still showed the older disks that they had brought to the restore. A node now forgets that disk once it has met all the others.
- **Fix.** A directory joins a restore only if it is of [the restore's parent](../restore-parent.md), and that is checked before its witness speaks. Rivals are now found only among copies that were started without a restore, or after a wrong `--from`.
- **A machine that was not restored** still did the harm after that fix. The restored live disks took its cluster for their own restore, which has the same parent, and joined it.
  A restored directory now joins a cluster that it did not help to found only through a node that has reached the metadata store, which a leftover machine never does.
  If most of a rehearsal's members are started as they are, that is the rehearsal running, and a restored live disk joins it as a late machine.
- **A machine with an empty disk** knows nobody for a rival, so it kept the rival's count. In the next restore it made the live disk of that name count as an older copy.
  A rival that has written nothing since it started now says so, and such a machine forgets its count, which protects nothing. `TestANewMachineThatHasMetACloneRefutesNoLiveDisk`, in `test/e2e`, shows it.
- **Tests.** `TestARehearsalsMachineDoesNotMakeTheLiveDisksCountAsLost`, with a case for each of those, and `TestTheLiveDisksGoOnOnceAClonesMachineHasBeenTakenAway`, in `test/sim`.
  `TestARehearsalsMachineLeavesTheLiveDisksAsTheyAre`, `TestRestoredDisksDoNotJoinARehearsalsMachineThatWasNotRestored` and `TestARehearsalsMachineIsKeptOutOfARestoreIntoAnOwnEtcd`, in `test/e2e`. `rivals_test.go`, in `internal/cluster/vouch`.
- **Cost.** Optional fields in the counter's file and in a witness's messages.
- **A rival that comes late** was thought to stop a cluster that serves, since it does in the witnesses' model. A real node [is refused before its witness speaks](live-disk-joins-rehearsal.md).
  So `TestAClonesMachineThatComesLateStopsNoNodeThatServes`, in `test/e2e`, has replaced the model's marked test. A rival that joins before any log has resumed stops the restore, as it must: that disk may be the live one.
- **Still open.** A new machine keeps the count of a rival that has written, or that it had heard before its own restart. The first may be the only proof of those writes, if the operator chooses the rival. For the second there was no time.
  The marked test is `TestANewMachineKeepsNoCountOfARivalThatItHeardBeforeItsOwnRestart`.
