# Ten thousand logs

- **Question.** After a kill, 3,000 logs had served in 2 s, and 10,000 in 60 s. What grows faster than the number of logs?
- **Answer.** Most of that was a bad host: on a sound one, with none of the changes here, 10,000 served in 8.8 s. The next limit is the one disk that the five nodes share.
- **Status.** 10,000 logs have been run through faults and read back. **A busy log's worst append is about 2 s against a target of 0.5 s, and several other targets are missed.**

## Figures

`bin/manylogs -logs 10000 -rate 5000 -node-flags '--cores 5'` ran on 32 cores. Each column is one run. The first three had different machines and steps, so small differences between them mean nothing.

| | Target | Before: `1063987f` | `5e3031c0`, with timers added | `c06bcc32` | `c06bcc32`, on a tmpfs |
|---|---|---|---|---|---|
| `-steps` | | `wake,spread,kill,kill-all` | `targets` | `spread,kill,kill-all` | The same |
| Logs created a second | 500 | 505 | 485 | 451 | 1,531 |
| An idle node, % of a core | 5 | | 5.5 | | |
| The first append to an idle log, p99 | 25 ms | 18 ms | 18 ms | | |
| `/v1/status` and `/metrics`, p50 | 300 and 100 ms | | 241 and 92 ms | | |
| 20,000 a second over 1,000 logs: p99, and one log's | 4 times | 151 and 18 ms | 26 times 8.1 ms | 237 and 13 ms | 35 and 7.5 ms |
| A kill: the worst append; all served | 0.5 s; 10 s | 2.8 s; 8.8 s | 2.5 s; 10.3 s | 2.0 s; 10.2 s | Cut short; 5.6 s |
| A freeze | The same | | 1.9 s; 10.0 s | | |
| A graceful restart | The same | | 2.8 s; 16.3 s | | |
| All are killed: all served | 20 s | 25.3 s | Cut short | 27.7 s | Cut short |
| Acknowledged entries read back | All | All 927,180 | Cut short | All 941,899 | Cut short |
| The cores' wait for the host, of their time | | 0.2% | 1.3% | 1.7% | |

A time limit ended the runs that were cut short.

## What changed

**Together these show no clear gain in that table.** The worst append may be lower, and the last idle log may be later. None was timed alone.

| Cause | Change | Evidence |
|---|---|---|
| Each attempt to dial a dead node visited every open call | The calls to each node are linked (`ee02785c`) | It was 25% of the loops' time after a kill, and is no longer among a profile's first 55 entries |
| Idle logs with one caller shared a line with busy logs | Busy logs have a line of their own, with 64 slots. A decaying count says which are busy (`8f8a797b`) | Of the 161 takeovers in that line, 160 ended within 0.7 s of the kill |
| A burst woke every dormant log at once | A node wakes 32 at a time (`8f8a797b`) | Not measured |
| A begin waited behind a write of each busy log | It goes first, and steady logs get three turns in four (`8cdafaa5`) | It waits 4 ms for its turn while they wait 113 ms |
| The watch delivered one transaction for each turn of the loop | It delivers all that wait (`3f218603`) | After all nodes were killed, a handover held its slot for 280 ms. That was 390 ms before, but on a bad host |
| Each new log moved half of the manifest's records | New records are merged together (`671e71d0`) | It was 6% of the nodes' time. Creation is no faster, since the disk limits it |

## Why the targets are missed

- **The disk.** Each copy syncs its own file. The calm load takes 12,000 syncs a second, which the filesystem makes into 63,000 writes, and in a storm the disk gave no more syncs than that.
  A sync then took 16 ms in place of 2, after 113 ms in the queue. A log that has lost a replica also waits for its witnesses, which took 225 ms in place of 15. Those are means, and the worst were 0.7 and 0.5 s.
  The same limit holds back creation and the spread load, whose p50 is 123 ms on the disk and 2.5 ms on a tmpfs. It takes one journal for each disk, which is not built.
- **The longest waits had no handover in them.** After the kill, the worst appends began 4.7 to 5.0 s later, in logs that were serving. That is when gateways give up on the idle logs still in line.
  By the code, a client then blames the node for all its logs. Only the timing supports this, and the client was not changed.
- **Sequencers pile up.** Each fault hit the node with the most: 2,002, then 2,522, then 3,241. A stopping node had given away only about 500 when it exited.
- **After all nodes are killed,** each log needs a whole handover through the metadata store. Those took 280 ms each, 24 at a time on each node, and each node succeeds itself. More slots were not tried on a sound host.

## More logs

These ran on four cores of a busy machine, with data on a tmpfs, so the times say little.

- **16,000** (`5e3031c0`, `-rate 200 -busy 100 -patience 6m -steps kill,kill-all`). All had served 42 s after a kill, with a worst append of 29 s, and 250 s after all nodes were killed. No append failed, and all 154,766 were read back. That is now the ceiling of `log create`.
- **100,000,** with the ceiling lifted. Creation slowed from 190 a second to 53, and the run was ended just past 70,000, after 11 minutes. Nothing had failed, and no fault was tried. Each node then held 4.8 GB, about 68 KB for each log.
  Collecting garbage was a third of its time. Passes over every log were over a quarter: the manifest of 19 MB, the settling of extents, and the repairer's view.

## The sweep of resting logs stays

Dormancy does not replace it. A log goes dormant when it leaves the list of awake logs, so the two share one trigger. What the sweep adds is a review of 128 idle logs at each beat.
That is how an idle log meets a rule that depends on time alone, such as a penalty that has decayed.
