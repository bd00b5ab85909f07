# How long the metadata store pauses when its leader is lost

- **Question.** How can the metadata store elect a leader within 350 ms, and still be cheap when idle?
- **Answer.** A request that has waited pings the leader, and starts an election if that fails. Heartbeats are only a backstop.
- **Status.** It stands.
- **Commits.** Quick heartbeats are `b5b4ab5`, and what was chosen is `5f46f13`.

Every failover writes the chain, so when the lost machine also led etcd, appends wait for etcd's election. The aim was
350 ms at worst, with an idle member near 1% of a core.

Figures are from three members on one 32-core virtual machine whose disk was shared with other work. The pause is
`BenchmarkLeaderLoss` in `internal/meta/embedded`: from SIGKILL or SIGSTOP of the leader's process to the end of a commit and a
linearizable read, retries included, on a node with a member and on one without. Ranges span those two and the runs.

## First try: quick heartbeats (commit b5b4ab5)

| Heartbeat / election timeout | Idle CPU of a member |
|---|---|
| 20 / 140 ms | 3.9–5.0% |
| 30 / 150 ms | 3.0–3.8% |
| 100 / 1000 ms, etcd's default | 1.3–1.6% |
| 1000 / 5000 ms | 0.6–0.7% |

At 20 / 140, over 250 losses each way, the median pause was 197–230 ms and the worst 469 ms (killed) and 331 ms (frozen).
The first 40 losses each way had shown nothing over 286 ms. We had expected a heartbeat to be nearly free; here each costs
a member about 0.7 ms. No setting meets both aims.

## Chosen: requests notice, and heartbeats are a backstop

Heartbeats run at 200 / 1000 ms. A member whose request has waited 10 ms pings the leader's peer port. If the ping is
refused or takes 50 ms, or a read takes 400 ms, it has Raft forget the leader and campaign. Pre-vote makes one member's
suspicion harmless, and no read rests on a lease, so this touches only liveness. etcd does not expose those two calls of
Raft, so `election.go` passes them in as messages; only the benchmark shows whether
a new etcd still takes them. If it does not, the backstop elects in one to two seconds.

| 100 losses in each row | Median | Worst |
|---|---|---|
| Killed, on disk | 37–66 ms | 170 ms |
| Frozen, on disk | 117–122 ms | 211 ms |
| Killed, in memory (tmpfs) | 36–48 ms | 91 ms |
| Frozen, in memory (tmpfs) | 115–116 ms | 137 ms |

A sync beside those runs took 0.4 ms at the median and 167 ms at worst. An election needs syncs, so a disk that stalls for
longer will lengthen the pause.

- An idle member uses 1.2–1.3% of a core, and 1.5–1.9% while it serves a watch, which probes twice a second.
- A commit takes 1.0–1.4 ms at the median through the local member (a follower), and 1.3–1.9 ms from another node.
- With 2 ms added to every sync and to each direction between members, 5,122 commits in 45 s saw no election and no error.
  With 35 ms each way, 620 commits saw no election, and one was given up.

Two versions of this failed first:

- **Suspecting the leader when a read took 50 ms.** A read also waits for disks, so a busy disk caused elections, and
  campaigns repeated every 12–25 ms undid each other before their votes were synced: one loss cost 8 terms and 620 ms. Hence
  the ping, which touches no disk, and campaigns that back off by doubling.
- **One ping, then the 400 ms read.** Pauses reached 939 ms, with a cluster near 420 ms that fits a leader lost just after
  the ping. Pinging for as long as the read lasts gave the table above, though the disk was not measured in the earlier run.

## The client uses evidence, not a timeout

A request forwarded to a dead leader is never answered, and etcd repeats a read only after 500 ms. A short timeout would fail
good writes on a slow disk, and one that backs off would be at its longest just as the new leader arrives. So a read asks one
more member every 15 ms (longer if answers are usually slow), and the first answer wins. A write cannot be sent twice, so reads
probe beside it, and it is given up once the term has moved or another member answers first. A watch follows whichever member
answers its probes. An operator's own etcd gets this client, but elects on its own timers.

## Two surprises

- Initial members that started together took 2.3 s to be ready. Each opens its peer port, and before serving it asks the others, with
  a timeout of a second, whether the cluster exists. Opening the port after that question gives 0.16 s.
- A deleted segment of the etcd loglet was never defragmented in an idle cluster, because bbolt counts a page as free only
  after later commits. `TestDeleteFreesDisk` caught it. The leader of a large, idle database now writes a key now and then.

## A starved store

With six clusters on one core, the store was once seen to answer nothing for a minute. The guess was that asking every member, when one is slow, keeps a starved store starved. We tried to reproduce that with
clusters of five nodes on one core, in which a client at each node wrote a cursor every 50 ms, for 40 to 50 s.

| On the core | Build | Writes of each cluster | Longest gap |
|---|---|--:|--:|
| Six clusters | As it is | 293 to 345 | 1.7 s |
| Three, and 40 busy loops | As it is | 407 to 412 | 1.2 s |
| Three, and 150 busy loops | As it is, two runs | 13 to 28; 58 to 69 | 15.4 s; 6.2 s |
| The same | A slow read is never asked of another member | 12 to 19 | 19.6 s |
| The same | Reads, writes and lookups wait 10 s, and not 1 or 2 | 13 to 36 | 36.1 s |

No run had a gap of a minute, and neither change helped, so nothing was changed. Long gaps came only where each thread waited for the core behind 150 others.

A second attempt took an hour, on two cores of a machine that was itself overloaded. One core ran `TestHTTP` under the race detector, four to eight at a time, as when the fault was seen. 19 of 352 runs failed. Fifteen of those failed on a call
that timed out or got no answer from a voter, and the other four were not looked into. In the worst round reads timed out on and off for about a minute, while a node's retirement still went through. The other core ran the cursors' writers again, for three minutes a turn.

| On the core | Build | Longest gap, in two turns |
|---|---|--:|
| Six clusters of four | With the race detector | 31.8 s, in three turns |
| The same, with a write every 2 s | With it | 9.9 s |
| Three or four clusters of four | With it | 1.4 s |
| Two of five, and 20 busy loops | With it | 3.7 s |
| Six of five; twelve of four | Without | 5.0 s; 2.6 s |
| Three of five, and 40 busy loops | Without | 1.0 s |

No gap came near a minute, and every cluster wrote again within 3 s of getting a second core. So nothing suggests that a starved store keeps itself starved.
[One way to lose a minute](runs/sweep.md#verify) was found elsewhere: a leader that removed a member which had stopped reading.
