# On starved machines, a follower that is behind gets less than the log's rate

Found by the recorder, a broken promise (B15). **Fixed.** That holds for the cause below, and [the symptom remains on four cores](../readers-fall-behind.md). No entry was lost or wrong. It is the symptom of [reader-never-catches-up](reader-never-catches-up.md) again.

- **How it showed.** In `catch-up`, seed 1502, two followers got 4.6 and 5.0 MiB a second of a log that grew by 8.4. In `blackout`, seed 1503, the follower that trimming waits for fell behind,
  the disks filled, and appends waited for up to 93 s. That the two have one cause is a guess. [The runs](../runs/pooled-path-attacked.md) shared their cores with other tests.
- **Cause.** The claims' limit took waits for a processor for a full link. A trace showed delays of 20 to 200 ms that changed from one moment to the next, so no probe could learn them as noise.
  And a node that runs in fits uses only a part of any limit, so the limit, which rises only when it is used, stayed low.
- **Fix.** While it has claims, a node measures how late its own timers are, and subtracts four times that from every queue. The limit falls only for what is left, and only if that has stood for 75 ms.
  A node that is late, and has had no such queue for 6 s, bounds each claim only by its own rate. A queue that stands while claims get nothing is still subtracted, but the holds and respites that forced such a probe are gone.
  Forgetting that base at once left four followers behind in the simulator. A log's measured rate also falls slowly now, since it had swung between 0 and 30 MB/s.
- **Tried.** Each row is one run of `catch-up` with seed 1502, on shared cores, so some differences may be chance. The last column is the worst append of the simulator's twelve followers on full links, where 200 ms are allowed.

  | The claims' limit | Load | B15 | Worst append, ms |
  |---|---|---|--:|
  | With probes for noise | 16 to 79 | Both followers fell behind | 99 |
  | None, even while appends starve | 135 to 114 | Held | |
  | With a floor of about one follower's need | 37 to 51 | One fell behind, at 6.3 MiB a second | 150 |
  | Falls only for a standing queue, and returns at once to the largest claim | 95 | Both fell behind, at 2.2 and 2.9. On such a machine queues stand too | 353 |
  | Discounts the node's lateness, and has no bound while the node is late | 45 | Held. But one late timer would lift the limit on a full link | 182 |
  | The same, but a late node may only have eight times the usual slack | 60 | One fell behind, at 6.2 | 151 |
  | No bound while the node is late and has had no other queue | 118 | The follower by stripes fell behind, at 5.1 | 208 |
  | **The same, but a late replica does not pace other nodes, and a new claim starts a second ahead** | 254 | That one got 7.6 of 8.2, and the follower by one stream 16 | |
  | The same with the base kept, which is the code that stands. Other tests took so much of the cores that appends waited 24 s | 167 | The follower by one stream got 3.7 of 6.2 | 133 |

- **Second fix.** In two of those runs the follower by stripes got half or less of what one stream did. Its chunks came with gaps of half a second, which is when it gave its stripes up, and all that they had read ahead.
  A reader that is far behind now waits for two seconds. And a catch-up reads into pooled buffers, where it had made 7 KB of garbage for each append.
- **Since then.** Seed 1502 held B15 once with the buffers alone, so the longer wait's own gain is not known, and twice with both, at load averages of 110 to 135. So did seed 179900. In one of those runs the followers went from 265 MiB behind to the tail in 24 and 37 s.
  A machine with too little processor time for the appends themselves has none for a follower either. [That is still open](../readers-fall-behind.md): on four cores, `blackout` still filled the disks.
- **Cost.** A full link is noticed 50 ms later, as the last column shows. On a machine with no processor time to spare, followers that are behind now take theirs from the appends.
  After a pause of all nodes at the headline's load, the backlog went no sooner without claims, and the readers then stayed 13 to 16 s behind.
- **Tests.** `TestFollowersAllGainOnANodeThatWaitsForProcessors` and `TestAReplicaMeetsOneClaimThoughDelaysComeInBursts`, in `headroom`. `TestAReaderOfHistoryKeepsItsRequestsWhileAllServersAreLateAlike`, in `stripe`.
