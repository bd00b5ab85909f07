# Where the time goes, on separate machines

- **Question.** On separate machines, does Switchyard carry Kestrel's peak, which is 150,000 appends a second of 1 KB from 60,000 TLS clients, with twelve readers following, beside the bare relay?
  Where does the time go? And what happens in a kill and in a loss of power? One machine cannot say: its processes compete for cores, its links cost nothing, and a killed process keeps its page cache.
- **A second question**, which the first set of machines left. With its three faults changed (see the end), and with compression, how much more is carried?
- **Answer. The peak was not carried, by any build or by the bare programs.** The bare programs carried 100,000 a second. Switchyard just carried 75,000, with its readers up to seconds behind. Offered more, it took 78,000 to 94,000, and 99,000 with compression.
  Its typical append took two to four times the limit, nearly all of it between machines. Nothing acknowledged was lost. A loss of all power cost 17 and 29 s.
- **Commits.** `ce09cfc3` on the first set. On the second, `0bb4baf0` and `bd67f5f0`, with and without [the change to stripes](../weak-stripe-servers.md).

## The method

Such machines had sent 410 to 620 MB/s each, and twelve readers need 1,840. So each set had ten servers of eight cores, and twelve load machines of four. Each of those ran:

    switchyard bench --commands --duration 0 --rate 4166 --clients 5000 --skew 0.7 --token-each --readers 1 --cursor NAME

**The machines were virtual, on crowded hosts, and their links were tunnels that use their own cores.** The hosts withheld up to 4.7 cores of a server, from one after another. Under load a small UDP packet's round trip was 4 to 12 ms, and 20 to 160 at p99.
So these figures say how Switchyard behaves on bad machines, and not what good ones carry. Two runs of one build may differ twofold.

The clocks were set before each run, and were within 2 ms in most and 12 at worst. One append in 232 was followed through [the stages](../measuring-stages.md), with three more stamps that were not kept, and the machines' boards were joined by time.
The bare programs ran together: a TLS echo for the 60,000 clients, and a relay without TLS or disks that chains three copies and deals them to twelve readers. They ran minutes apart from Switchyard. Times are in ms unless stated. No run had a violation or an unanswered append.

## Latency beside the limit

An append needs three round trips: to its gateway, to the sequencer, and to the last copy. It also needs one sync. The limit is three of the median round trips that were measured in the same seconds, and the median sync of a replica.

| Set, and appends a second | Limit | Switchyard: p50; p99 | Its readers: p50; p99 | The echo: p50; p99 | The relay's readers: p99 of the median and the worst |
|---|--:|--:|--:|--:|--:|
| 1: 50,000 | 3 × 4.3 + 1 = 14 | 28; 69 | 34; 105 | 4; 69 | 29, 295; and 203, 221 |
| 1: 100,000 | 3 × 12 + 6 = 42 | 156; 524 | Fell behind | | 211, 219, without the echo |
| 1: 150,000 | | Took 76,000 and 96,000 | Fell behind | 6; up to 3,900 | Fell behind in four runs of five |
| 2: 75,000 | 3 × 9.2 + 3 = 31 | 74; 214 | 144; 422 | 4; 12 | 31, 62; and 25, 91 |
| 2: 100,000 | | Took 94,000: 375; 926 | 594; 4,424 | 8; 46 | 324, 382; and 135, 542 |
| 2: 150,000 | | Took 88,000 | Fell behind | 11; 185 | Fell behind |

The second set's rows at 75,000 and 100,000, here and below, are of the best of [three runs](#the-builds-by-turns).

## The stages

Each figure is the mean time to reach a stage from the one before. *Typical* is the appends between p45 and p55, and *slowest* the last 1%, which is 16 to 59 samples.

| Stage | Set 1, 50,000: typical | Slowest | Set 2, 75,000: typical | Slowest | Set 2, 150,000 offered: typical | Slowest |
|---|--:|--:|--:|--:|--:|--:|
| The client has sent it | 1.3 | 20.6 | 1.7 | 45.5 | 2,630 | 14,908 |
| The gateway has it | 2.7 | 7.5 | 4.4 | 23.7 | 794 | 92 |
| The gateway has sent it | 0.7 | 1.2 | 1.4 | 2.6 | 717 | 306 |
| The sequencer has it | 2.2 | 4.7 | 5.9 | 86.0 | 28 | 135 |
| It is in a batch | 0.7 | 2.1 | 1.2 | 4.0 | 324 | 20 |
| The last copy has it | 4.0 | 7.5 | **25.6** | 27.7 | **94** | 41 |
| That copy has synced it | 3.0 | 3.9 | 5.7 | 6.9 | 7 | 4 |
| It has committed | **7.2** | 8.8 | **15.9** | 14.4 | 16 | 5 |
| The gateway has the answer | 3.2 | 7.1 | 6.0 | 10.0 | 12 | 5 |
| The caller has it | 3.3 | 10.2 | 6.1 | 60.6 | 7 | 14 |
| **In all** | **28** | **74** | **74** | **281** | **4,628** | **15,531** |

From the batch to its commit is half of a typical append, and 2.6 to 3.9 times its limit. Nearly all these batches were relayed, went without their fourth copy, and so waited for witnesses.
In overload the sequencer's window is full, its batches queue for 90 ms on the way to the replicas, and the rest waits in front of it.

## What the machines did

These are percentages of a machine's cores, from `/proc`, in the same seconds. The rest of the kernel is mostly the tunnel.

| | Switchyard's own code | Its system calls | The rest of the kernel, and the tunnel | Waiting for the disk | Withheld by the host | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Set 1, 50,000: the sequencer | 13 | 9 | 22 | 6 | 8 | 42 |
| The other servers | 7 | 7 | 20 | 4 | 13 | 49 |
| The load machines | 7 | 6 | 20 | 0 | 13 | 55 |
| Set 2, 75,000: the sequencer | 12 | 7 | 24 | 7 | 6 | 43 |
| The other servers | 8 | 7 | 22 | 3 | 8 | 52 |
| The load machines | 9 | 7 | 30 | 0 | 11 | 44 |

The machines mostly wait, for packets. Without compression the sequencer's loop was 42 to 59% full, even in overload. What gave out was the link from the sequencer, at 135 to 185 MB/s. The bare relay's first link gave out at 190.

**Why the last were last.** Mostly their gateway was a slower machine. On the second set 73% of the slowest 1% came through one gateway of ten, and in three periods on the first, 86 to 100% did. In the two that were checked, it was the one that lost most time to its host.

## Faults

The rate was 50,000 a second, and each figure is of one event. A cell has the time from the fault until half, 90% and the last were there. The appends are about twenty, sampled from those that were due in the first 100 ms.
*Calm* is within three times the calm figure for half a second.

| Fault of the sequencer | Set | The log's pause | Appends were at the sequencer | They were answered | Each load machine had an answer | Its appends were calm | Its reader was calm | Worst append |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Killed | 1 | 219 | 163; 261; 285 | 366; 426; 533 | 356; 376; 384 | 700; 900; 900 | 1,900; 1,900; 1,900 | 580 |
| | 2 | 351 | 312; 338; 395 | 460; 596; 707 | 444; 532; 535 | 1,700; 1,700; 1,800 | 2,000; 2,000; 2,500 | 1,185 |
| Frozen | 1 | 379 | 326; 468; 497 | 465; 728; 732 | 460; 492; 524 | 800; 900; 900 | 2,700; 3,200; 3,300 | 779 |
| | 2 | 336 | 213; 443; 518 | 414; 998; 1,052 | 406; 426; 457 | 3,300; 3,400; 3,400 | 3,700; 3,800; 4,300 | 1,650 |
| Lost power | 1 | 118 | 82; 150; 238 | 170; 235; 311 | 161; 221; 232 | 350; 350; 350 | 1,750; 2,250; 2,350 | 326 |
| | 2 | 213 | 193; 305; 390 | 309; 455; 550 | 299; 324; 342 | 700; 700; 800 | 800; 900; 1,100 | 615 |

Detection was half to four fifths of a pause, even for a kill. The last appends were sent last, probably by the lost node's own clients, or met the second handover. That came 0.4 to 0.9 s later and paused for 50 to 225 ms.

**All ten servers lost power** for about 2.3 s, which drops every write that was not synced. These are seconds from the cut.

| | Set 1 | Set 2 |
|---|--:|--:|
| Entries acknowledged in the run, and all found in place | 3,715,561 | 3,867,918 |
| The nodes were ready: half; the last | 4.4; 4.6 | 4.3; 4.4 |
| The log had a sequencer | 6.0 | 13.8 |
| Appends due at the cut were sent: half; 90%; the last | 7.4; 14.5; 15.2 | 17.4; 20.2; 21.6 |
| The load machines' appends were calm: half; the last | 17.4; 17.5 | 27.1; 27.2 |
| The readers were calm | 18.4 | Not in 28 s |
| The worst append | 16.8 | 28.5 |

A new sequencer has to replay the log for its deduplication table. That took 1.1 s just after a roll on the first set. On the second it took 4.0 s, after another node had fetched 900 MB in 8 s for a handover that failed. Why that one read so much was not traced.
The clients dialled 50,000 to 70,000 times a second while the nodes were off, and 12,000 to 30,000 for many seconds after. The load's own threads were up to 2.4 and 8 s late, and on the second set each node used 2.5 cores before it had taken an append. So the last were the last to connect.

## The builds by turns

On the second set each run had a new cluster, 10 s at 75,000 a second and then 12 s at 100,000. The columns are the first, second and third runs. The load processes began at different times, so a reader may already have been behind.
A third run of 0.2.1 was still connecting when its time ran out. The bare programs at 75,000 had a p50 of 4 and a p99 of 12, and their readers a p99 of 25 to 91.

| | At 75,000: p50 | p99 | The readers' p99 | Offered 100,000: thousands taken | p99 | The readers' p99 |
|---|--:|--:|--:|--:|--:|--:|
| 0.2.1 | 1,999, 918 | 5,865, 2,007 | 6,029, 38,011 | 62, 67 | 8,520, 7,209 | 11,534, 49,021 |
| `ce09cfc3` | 203, 379, 578 | 664, 831, 2,408 | 2,359, 2,490, 10,551 | 85, 87, 80 | 7,340, 5,702, 7,438 | 7,832, 5,800, 17,302 |
| `0bb4baf0` | 88, 91, 116 | 264, 281, 475 | 3,244, 926, 3,473 | 81, 86, 83 | 4,030, 4,784, 4,620 | 6,423, 4,882, 11,665 |
| That, with the change to stripes | 74, 84, 254 | 214, 399, 803 | 422, 676, 3,670 | 94, 86, 78 | 926, 3,998, 4,948 | 4,424, 4,047, 7,143 |
| That, with `--compress zstd` and Debian's index as JSON, once | 58 | 185 | 504 | 99 | 745 | 1,843 |

At 75,000 the newer builds' median is a quarter of `ce09cfc3`'s. No build takes much more. The readers were better with the change to stripes in five comparisons of six, but by less than the runs differ.

Compression cut the replicas' and readers' traffic to about a third, and raised the most that was taken only to about 100,000: another run that was offered 150,000 took 97,500.
The entries still reach the sequencer plain, at 90 to 96 MB/s, and it sent as much to the three other copies. Its machine then had a round trip of 23 to 28 ms, about three times the others', and its loop was 58 to 75% full. The stamps cannot see into a compressed batch, so that was not traced further.

## What was found

| What | Change |
|---|---|
| Jitter looked like a full link, so every batch was relayed. Switched every 3 s in one run at 60,000, the median commit took 20 ms direct and 37 relayed. One slow relay held a log to 25,000 | [Relaying](../relaying.md) now goes by the sockets' own queues. On the second set the fourth copy was still left out of nearly all batches at 75,000, and of half at 50,000 |
| A log stayed for 40 s on a sequencer that lost 3.7 cores | [It leaves](../steal.md). One such move, of a replica, was seen on the second set, whose hosts were less crowded. Its gain was not measured |
| Two slow stripe servers held all the readers back | [They lose slots](../weak-stripe-servers.md) |
| We suspected BBR. CUBIC, switched in every 6 s, was no better | None |

## What stands in the way

- **Readers that are seconds behind take the appends' links.** They are at different places, so the stripe servers fetched five times the log. The sequencer read 58 MB/s from its disk for them, and a relaying replica 156, while the appends fell from 100,000 to 60,000 a second.
  From the code, late ticks make [the limiter](../pressure.md) take such a node for busy and not for full, and it then does not bound the readers that are catching up. That was not confirmed or changed.
- **The sequencer's link.** Compression does not spare the way to it, and it also carries a tenth of the clients.
- **A roll pauses for 25 to 100 ms when calm, and 130 to 290 in overload,** every 4 to 7 s. That is about 1% of the time, so it sets the p99 too.
- **Clients stay on a slow gateway.**
- **After a loss of all power,** the replay and the handshakes, as above.
