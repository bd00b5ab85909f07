# An attack on limping followers, slower heartbeats and resting logs

- **Question.** Do [those changes](../degraded.md) make handovers flap, or leave a fault unnoticed?
- **Answer.** Neither was seen. Two bugs of theirs were found and fixed: [a crash](../bugs/limping-follower-crashes-sequencer.md), and [a penalty that never ended](../bugs/limp-never-forgiven.md).
  Both need a light load, and the earlier scenarios all appended every 5 ms. A restore that stayed read-only was [an older bug](../bugs/restore-never-asks-for-vouch.md).
- **Commits.** `25f1ef26`, `9b1b3ee7` and `3a2410f4` have the fixes. The tables are from after the crash's fix, and mostly from before the penalty's. Their scenarios were not kept.

## In the simulator

One seed each, for a minute, at about 15 appends a second. A slow disk takes 15 ms more.

| Slow disks | Handovers |
|---|---|
| All five, or all but the sequencer's | 0 |
| One follower's, of three nodes, or alone in its zone | 0 |
| A follower's and the spare's, of four nodes | 0 |
| One or two, under a striped log | 1 |
| Both in one zone | 5 |
| Two or three of six, with five replicas | 3 |
| A follower's and both spares' | 8. Over five minutes there were 11: two at first, and three each at 10, 42 and 171 s |

So where every spare is as slow the handovers never stop, but they follow the backoff, whose longest is 512 s.

After the restore's fix, `TestALogGoesOnThoughOneMachineIsLostWhileARestoreCopiesItsLastBatches` passed 260 seeds, its new test 30, and `TestSeeds` 60 with `-restores 1`.
The new test fails at `318b4d9e` too, which is before any of these changes.

## On real processes

Five nodes, one run each. Several clusters shared four cores of a machine with a load above 100, so the times say little. All but the resting logs were read back whole from every node.

| Attack | Result |
|---|---|
| One follower's fsync takes 20 ms more, for 20 s | 1 handover |
| The same on every node, or on a follower that is alone in its zone | 0 |
| The same on a follower and both spares | 5 |
| Four readers loop over 200 MB of another log's history at the two followers, for 20 s | 0 |
| A client's gateway is frozen after 4 s of rest, just before its first append, four times | Answered after 99 to 400 ms, and after 82 to 263 ms at `318b4d9e`. That does not tell the two apart |
| 400 logs rest for 13 s, and a node is frozen. Later another is killed | It had 80 and then 93 sequencers. Asked from 8 to 15 s later, no open segment named it. Every log then took an append |
| An upgrade from 0.1.0 under load. At each step the sequencer is frozen, and a follower is slow for 2 s | Every writer went on within 360 ms. Each handover was for a stop, a freeze or the swap |

The standby's early check was only read, and run by those freezes. A check that is out of date can cost an attempt, but the successor's begin must still commit.
Not tried: slow links on real processes, more than 400 logs, and a follower that limps under the headline's load.
