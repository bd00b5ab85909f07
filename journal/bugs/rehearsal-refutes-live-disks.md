# A rehearsal's machine makes the live disks count as lost

Found by a tester of [another fix](abandoned-restore-returns.md), leading to a loss. **Fixed.**

- **How it showed.** A restore was rehearsed on copies of the disks, and one of those machines was given to a real restore. Every live disk got a new identity, so the next restore needed `accept-loss`.
- **Cause.** The machine had heard counts from the other copies, which the live disks lack. That is just the evidence by which an older disk is caught, and every witness kept it.
- **Fix.** The live nodes have also heard counts that the machine lacks, and one disk that has gone back cannot cause both. So nodes that have not met since a restore show each other their own counts, and two that refute each other are [rivals](../../internal/cluster/vouch/rivals.go).
  Both are refuted for as long as they run: their members stop, nobody can vouch for them, and the restore stops on "two histories". But neither keeps what the other said, or gets a new identity. Until it has met a node, a restored one passes on no counts of it.
- **Why not the logs' histories.** They cannot be compared before the store is up, which needs vouched members. And a new machine would have passed the counts on meanwhile.
- **What it cannot tell.** A rehearsal's machine whose disk is no copy of a live one has heard the same as a machine of a real restore which those disks have missed, and nothing refutes it. Nor does anything refute one whose original never ran again. Both still make the live disks count as older copies, as do the machines of an earlier version.
  A new machine that has met a rehearsal's keeps that one's counts, so it refutes the original.
- **Attack.** A tester put each of three disks back in turn, and the last was taken for a rival: the others still showed the older disks that they had brought to the restore. A node now forgets that disk once it has met all the others.
- **Tests.** `TestARehearsalsMachineDoesNotMakeTheLiveDisksCountAsLost` and `TestTheLiveDisksGoOnOnceARehearsalsMachineHasBeenTakenAway`, in `test/sim`. `TestARehearsalsMachineLeavesTheLiveDisksAsTheyAre`, in `test/e2e`. `rivals_test.go`, in `internal/cluster/vouch`.
- **Cost.** Optional fields in the counter's file and in a witness's messages. A rival that joins late stops the whole cluster until it is taken away and the nodes start again.
