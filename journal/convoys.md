# Convoys, and who goes first in a storm

- **Question.** One lost node calls for thousands of handovers. Why did a busy log wait seconds for its own, and what can they share?
- **Answer.** Mostly it waited for a verdict and for its place in line. Busy nodes now keep their votes, busy logs go first, and calls to the metadata store travel in convoys.
- **Status.** It stands. **The targets for 10,000 logs have not been shown to be met.** [One run on 32 cores](runs/quiet-machine.md#many-logs) missed most of them. The figures here are from the simulator, and from five nodes on four cores of a very busy machine, of which the host at times took half.

## The problem

[The design](dormant-logs.md#convoys) assumed that handovers were slow because each sent its own messages. That guess was mostly wrong. With 3,000 logs the profile after a kill was flat:
decoding and serving all calls between nodes took 8%, etcd's requests 7%, and reviews 8%.

The nodes' output showed more. Half of the takeovers went by way of the store, though a standby had its successor ready. A temporary log line said why, in a run where 398 attempts for 402 logs did: in 362 the standby had no verdict when it began.
A node abstained whenever its tick was 6 ms late, and the vote of a node whose heartbeat was late was not counted. In a storm every loop is late, so no majority formed against a node whose connections had closed.
Each vote that came or went also had every log reviewed again.

## What changed

| Cause | Change | Its own gain |
|---|---|---|
| A busy loop passed for a pause | A short pause casts no doubt on a closed connection, or on a link that was down before it. A late voter's vote stands if both links are down | The simulated storm of `TestAStormOfHandoversEnds` ends after 4.9 s. It took 15.0 s, and takes 14.9 with every change but this one |
| Each log read and changed its chain by itself | [Convoys](../internal/meta/metastore/convoy.go) of changes, probes and reads of the revision. Beyond four rereads at once, the logs share one wait for the watch | None in that storm, which takes 5.0 s without them: a standby needs no store. They are for restarts and new logs, where they were not measured alone |
| A sweep reached the logs by age, and the line was first come, first served | Logs that have lately grown twice are reviewed first, and their other upkeep is pressing. A stopping node gives them away first | In `TestInAStormBusyLogsServeFirst`, 20 busy logs of 400 serve after 69 ms, where they took 184. All take 0.5 s either way. That is with every change here |
| Other nodes raced a standby with a long line | Its turn goes on while it is taking over other logs, up to 15 s | Not measured alone |
| A burst queued thousands of reopenings and writes before a busy log's | Copies in steady use have a queue of their own, and the two take turns | Not measured alone |
| Each new log had every record of the manifest made and encoded again | Only the new records are. The file is still written whole, at most every 4 µs for each log | The manifest fell from 52% to 5% of the nodes' time while 3,000 logs were made. With the convoys, 98 a second became 138 and 129 |
| Each new file synced the directory | Callers share the next sync | Not measured alone. In a bare program 32 threads made 5,100 files a second with a sync each, and 18,000 with none |
| Every standby made three files, which were removed after a minute | Beyond 64 logs, only a busy log's standby does | Half as many files for a new log, by count |
| A creation read two marks first | It commits on condition that there are none, and reads them if that fails | Two fewer reads in series, by count |
| Reviews never paused while thousands of logs were awake | Beyond 512 logs, a calm one is reviewed once a second | Not measured alone |

**The convoy is simpler than its design.** That had a nested transaction for each log, which needs a new call in every store. Here the changes are merged into one plain transaction, and each is sent again alone if any condition fails.
The model's `ALL_OR_NOTHING` is that without the second sending. No message or format is new. Seals and checks with lists of members were not built, since the profile did not ask for them.

## Real processes

These are single runs of `bin/manylogs -logs 2000 -busy 100 -rate 300 -steps kill` on the machine's disk, one after the other. The four cores were full in both, and the simulator shared them for part of the time, so the ratio is rough.

| | `e03b14a1` | With these changes |
|---|---|---|
| All had served after | 22.5 s | 7.7 s |
| A busy log's worst append | 19.7 s | **4.2 s** |
| Takeovers by way of the store | 404 of 404 | 7 of 402 |

Both read every acknowledged entry back. After all nodes were killed, 3,000 logs served in 22.8 s at `e03b14a1`, and in **26.9 and 27.1 s** with the convoys. The other load on the machine differed, so that shows no gain, and may hide a loss. In the simulator, 300 logs served 0.56 s after such a restart with either build.

## Busy logs do not share syncs

Each copy syncs its own file. A bare program on this machine's disk, while others used it too, made 25,000 overwrites of 4 KiB a second with a sync each from 32 threads, and 21,000 that extended their files.
With 20,000 appends a second spread by Zipf over 1,000 logs, only the first three or so often get two within one batch's spacing. So there are about 17,000 batches a second, and 50,000 syncs on five nodes that share a disk.
That is computed, and is twice what the disk gave. Fewer messages cannot mend it: it takes one journal for each disk, which is not built. `bin/manylogs -steps spread` measures it, but four cores cannot carry that load.

## One log's takeover

| Step, in series | Before | Now |
|---|---|---|
| The verdict | 10 ms of silence or more, or a closed connection | The same, but a hiccup no longer delays the vote on a closed connection |
| The seal | A round trip | The same |
| Copying the window, if the survivors' tails differ | Two round trips and an fsync | The same |
| Reading the last batch | A round trip | None if the standby knows that boundary. Otherwise it overlaps the copying |
| The heads | A round trip, if the standby is behind | The same |
| The begin, with one member lost | Two round trips and three fsyncs | The same |

That is one round trip of seven, and was not timed. It will not alone bring 33 to 40 ms under 30. The begin's three fsyncs stay, since a count must follow the write that it vouches for.

## What is left

- A kill still causes about 0.7 handovers for each log: one for each open segment that had a copy there, and one more for each that had its sequencer there.
- After all nodes are killed, each handover costs the five nodes about 25 ms of processor time together, with no peak in the profile.
- Each count still writes the extents of all open copies, and a takeover's begin waits for two counts.
