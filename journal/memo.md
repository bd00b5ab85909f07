# Three nodes without an operator

## The problem

A review by a model tried three nodes as a new user would. They stopped in three cases in which etcd serves within a second.

| Case | 0.2.1 | Now |
|---|---|---|
| One node dies, and another's process restarts | `node vouch` | Serves after 0.2 s |
| One is stopped for 25 s, another dies, and the first returns | A restore | Serves after 0.3 s |
| One is cut off for 22 s, another dies, and the cut ends | A restore | Serves after 2.1 s |
| All lose power, and one stays off | A vouch for each | One command |
| One is long dead, and another reboots | Served | **One command** |

Each time is of one run, on a busy machine. The cause was that a restarted node could not be told from [an older disk](vouching.md) without the dead node's word.
Three voters shrank to two so that at least a late restart would work, and that is what [made a restore necessary](bugs/three-nodes-shrink-to-two.md).

## What was chosen

**A memo.** A paused process is trusted because its memory says how far it has got. So that much of its memory is kept in a mapped file on a tmpfs.
[The package](../internal/cluster/memo/memo.go) states the four rules. [The model](../spec/memo.pml) holds in 320,778 states, and loses a write without any one of them.

**Three voters stay three**, unless a spare is up. The second case needs both changes. The last row is the price: no rule can serve both it and the third.

| Option | Why not |
|---|---|
| A bare count in memory | An older disk starts, writes a fresh count, restarts, and vouches for itself. The review's prototype lost a log that way |
| A count saved at a clean stop | The disk runs again on one peer's word, goes back to that stop, and is vouched for by the other |
| The machine's boot ID on the disk | It is copied with the disk, and a disk can go back without a reboot |
| Trusting the disk after a timeout, as etcd does at once | An older disk would decide by default |
| Never removing one of three voters | A promotion needs every voter's word, so a dead voter must go before a spare can come |
| The prototype's memo of 1 MiB, replaced at each start | A test machine has thousands of directories. And a start that died before its first count lost the memo. It is now one page that doubles, and is handed on in place |

Four things differ from the prototype, for safety.

- A member that starts without a memo has its partners save its count even if its own machine keeps no memo, since another machine may. So a partner whose disk is dead now counts as down.
- A partner counts towards the memo's majority only if it still has its membership's data. One that was wiped has lost the counts that would refute.
- A memo counts only from cluster version 5, because earlier releases do not have their starts saved.
- Its key has the advertised address, so a move is a reboot.

## A restart is as safe as a pause

The review lost an entry in two cases with its prototype. Each is lost without any memo if the process is paused where it would have been restarted.

| Case | A restart with a memo | A pause, with no memo |
|---|---|---|
| A copy runs elsewhere on a truthful vouch, and then the original runs beside the peer that missed it | Lost, in the model and on real processes | Lost, in the model and on real processes, of 0.2.1 too |
| A machine is put back with its memory, beside the peer that missed what came between | Lost, in the model and on real processes | Lost, in the model and in the simulator |

No real process could be copied with its memory. So `TestAMachinePutBackWithItsMemoryIsTrustedAfterAPauseAsAfterARestart` plays both futures of one moment, from one seed.
Without a pause or a memo, the model loses neither.

## The witness node

No memo outlasts a power cut, so that takes a fourth voice. Four initial members already had four voters and witnesses, and served in every case above. So `--witness` adds no protocol.
It is a role in the node's record. The store grows to four voters for it, and placement, takeovers, repair, the `etcd` protocol and clients leave it out. The store refuses a chain that names one, whatever a stale node proposes.

- **A dead one of the four is removed** after `--repair-after`, as before. Keeping four would stop the cluster at every restart while the witness is dead.
- **It has no vote in the `etcd` protocol**, where a voter stores the entries. Such a log still waits after a reboot beside a dead node.
- **Four ordinary nodes keep three voters.** A fourth voter brings witnesses and their wait for every append, which those clusters have not asked for.
- **`status` suggests one in a line of its text**, and not as a finding, which would be a warning that three nodes could never clear.

What a witness costs an append was not measured. The path is that of five nodes.

## Costs

Noting an extent takes 38 ns on a busy machine (`BenchmarkNoteExtent`), once for each fsync of a copy, and no system call. A start without a memo waits for two more fsyncs.
A memo takes 4 KiB, and doubles beyond 210 open copies. A start removes all but the 512 latest that no process keeps.

## Tests

| Harness | When the memo goes |
|---|---|
| `localcluster` | At every start, so that a kill still means a lost machine. `KeepMemos`, or `SWITCHYARD_KEEP_MEMOS=1`, keeps it. `dev` and `demo` keep it |
| `verify` and the recorder | At every second start of a node |
| The simulator | At a power cut. A third of the seeds that vouch have memos, and in those an older disk mostly comes without a power cut. Its model of the members of etcd has none |

`SWITCHYARD_RUN_DIR=none` runs real processes with no memo at all.
