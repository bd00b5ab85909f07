# The field's words, and a stranger's first reading

- **Question.** Can an engineer from etcd or Kafka follow an append and a swap without first learning our language?
- **Answer.** They could not. About forty words were replaced by the field's, and the ten worst stumbles of a first reading were mended.
- **Status.** It stands. [The glossary](../docs/glossary.md) has the words, and defends the few that may mislead.
- **Commits.** The words are `658ee4b` and `00cd1ef`, and the stumbles `c181434`.

## The stumbles

Someone who had written none of the code started at `docs/architecture.md`, and followed an append from `Writer.Send` to the quorum and back, and a swap from `Controller.Swap` to the begin.

| | Where they stumbled | What was done |
|--:|---|---|
| 1 | The page gave five steps and named no function. A swap crosses up to three nodes by way of the chain, so no call leads from the request to the handover | Both pages list the functions in order, and `Swap` says who goes on |
| 2 | The documents said commit point and the code `mark`, which was an `Edge`, beside a `Bookmark`, a `ledger` and a `feed` | `commitPoint`, `Boundary`, `ReadPosition`, `dedupState` and `delta` |
| 3 | A swap was a `Wish`, which a `steward` gave a `trial`. An append went through a `door` with a `Step`, to a `Run` | `SwapRequest`, `logState`, `preflight`, `StreamSequence` and `Incarnation` |
| 4 | `Host.arrange`, which decides what a node is to a log, had 32 branches | It is three functions: for the open segment, the successor and the standby's table |
| 5 | `Swap` was at the bottom of `logs.go`, and checked, queued and waited in one function of 21 branches | `swap.go`, with `storeRequest` and `awaitSwap` |
| 6 | Step 1 of the handover hid its rule for garbage in a deferred condition, and `handOver(t, cause, nil, true)` was the whole of a standby's path | `neverNamed` and `checkCanReplace` state their rules, and the flag is gone. `assessOwn` lost its side effects to `blameDropouts` |
| 7 | State changed inside conditions, as in `if o.target = to; ...` and `if failed(err); ...` | Each is a statement of its own |
| 8 | *Begin* was a segment's first batch, the start of an attempt, and the start of a read, in a file `gateway/begin.go` | `startAttempt`, and `startRead` in `readstart.go` |
| 9 | Verbs named nothing, or two things: `Ask`, `Hear`, `Heard`, `settle`, `check`, `follow`, `with`, `lastResort`. The relays' *chain* was not the log's | `RequestSwap` and `AskProgress`, `LearnHandover`, `KnowsRequest`, `completeRequest` and `advanceCommit`, and so on. Relays form a *path* |
| 10 | `sequencer.go` mixed the queue, the batches and the controller's questions, and `submit`, `send` and `commit` had no comment | `inbox.go` and `condition.go`. The package comment names the four functions that an append passes |

`assessOwn` is one table of causes, and is best read whole. Other functions of over 20 branches remain, off these two paths. The largest, with 26 or 27, are recovery's `walk.endLast`, the members' `plan` and the client's `reader.stream`.

## How the words were changed

| Option | Why not, or why |
|---|---|
| A glossary alone | Every reader pays for it again, and it does nothing for a word with five meanings |
| Replacing text | `run`, `hold`, `line` and `mark` are also English, and have other senses in the same files |
| **Renaming by type, and then the prose by phrases** | A program renamed each identifier by where it is declared, checked the types again, and compared what every identifier refers to. Then the changed sentences were read |

The comparison found four places where a new name captured an old one. The wrong guess was that field names are free to change: JSON and CBOR store them,
so six formats have a new version. The direct transport's preface changed too.

The older pages of this journal keep the old words where they describe old code:

| Then | Now | Then | Now |
|---|---|---|---|
| run | incarnation | mark; edge; bookmark | commit point; boundary; read or applied position |
| wish; goal | swap request; migration target | forfeit; held | accepted loss; recovering |
| keeper | repairer | steward, ward, door | `logState` |
| ledger; feed | `dedupState`; delta, mirror | survey; testimony | status report; node report |
| line; parked | direct connection; polled | birth; feeder | epoch; stripe server |
| founder; card; seat | initial member; node info; membership | folder | directory |
| patience; trial | timeout; preflight | fit; sick; choked | eligible; degraded; saturated |
| story; sitting | scenario; a series of runs | notes | recovery manifest |

## Smaller mergers and removals

| Piece | What became of it |
|---|---|
| Six ways for a client to leave a node | They are one router: `e702cb7` |
| The statistic that gateways corrected by compare-and-swap | It was removed in the same commit |
| The plain format on disk | It was removed: `5c17673` |
| Four load generators | The benchmarks are one driver with its cases as data (`d9bf3b2`), and the rigs have left the binary (`a5c7932`). `test/dbload` stays, since it speaks etcd's API and not the log's |
| Three ways for the commit point to travel | The push went with the readers' tree: `3c2e90d`. The two that stay are one long poll, `awaitCommit`, with two replies: small batches for readers, and heads for a standby |
| Five places where callers share a round | The client, the gateway and the sequencer share one [pacer](tail-rounds.md) for tail checks. The others stay. They share one rule, to join only a round that starts later, and differ in the rest: existence checks overlap and gather for 3 ms, while status reports run one at a time with a rest between. A shared type would need an option for each |
| `replicatest` imports `switchyardtest`, which is above it | It stays. It is a kit for users' tests, and `replica` itself imports no node |

Six heuristics could once be switched off with no test failing. Three went with the readers' tree and the old failure detectors. The others each have a scenario in `test/sim/rolls_test.go`, and a planted bug:

| Heuristic | With it switched off |
|---|---|
| A full segment takes the log to a node with twice the room | The log stays on a node with a third of the others' room |
| A successor's window starts 4 MiB wider | 2.3 MB follow the begin, where over 4 MiB must |
| A second attempt sends nothing behind its begin | Nine batches follow it |
