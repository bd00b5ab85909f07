# On separate machines

- **Question.** What changes when links cost something, and power really goes?
- **Answer.** These runs replace every machine, cut the power, replay 221 GB, and measure swaps, stripes and many logs on up to 45 machines. In the last two, failovers and 60,000 clients with TLS miss their targets.
- **Status.** The figures are of the builds that the headings name.
- **Commits.** `234f04c`, `72b6253` and `c9655de`, and others as given with each run.

Everything else was measured on one machine, where a link costs nothing and a killed process keeps its page cache. These
runs ask what changes when that is not so.

**The machines were virtual, with tunnelled links and uneven processors.** The tunnels use the machines' own cores, and
are slower and less steady than a real network: one TCP connection carried 63 to 520 MB/s, depending on the machines, and
a small UDP probe beside the load saw a link fall silent for 120–140 ms a few times a minute, and twice for a second. A sync
took under a millisecond unless it was slowed on purpose. Each figure is from one run unless it says otherwise.

Unless stated: five nodes of 8 cores and a sixth machine for the load, default settings, 1 KiB entries, three copies, and
no TLS. `switchyard bench` read back and checked every entry of every run.

    switchyard node --insecure --name a --dir /data --listen 0.0.0.0:7400 --advertise a:7400 --founders a=a:7400,b=b:7400,c=c:7400

## Every machine replaced (234f04c)

One log with 128 MiB segments took 15,000 appends/s from two benches. One read nothing until the end; the other had two
following readers. Both were given the old and the future addresses, since clients use only the endpoints that they
were given. In turn each machine was destroyed with its disk, and then:

    switchyard node --insecure --name f ... --join d:7400     # on a new machine
    switchyard node retire a --wait

| Destroyed | It was | Left to copy | `retire` took | Worst latency within a second |
|---|---|---|---|---|
| 1st | sequencer, metadata leader | 302 MiB | 3.4 s | 187 ms |
| 2nd | sequencer, metadata member | 637 MiB | 5.7 s | 591 ms |
| 3rd | metadata leader | 591 MiB | 7.4 s | 258 ms |
| 4th | sequencer | 0 | 0.3 s | 173 ms |
| 5th | replica | 2.0 GiB | 13.8 s | 377 ms |

The fourth was retired a minute late, and repair had by then done the work unasked. Afterwards no original machine was
left, and **all 2,724,878 entries were at their acknowledged positions**, none unanswered. The longest time with no answer
at all was 151 ms.

The worst latency of the run, 1.17 s, was at none of those moments. Some clients stalled 18 s before the fourth loss, and
again 30 s after it, while the others went on. The logs of the machines involved were destroyed with them, so the cause
is unknown. It may have been the links.

## Power loss (72b6253)

A loss of power here drops every write that was not synced, and closes no connection. Two benches gave one log
30,000 appends/s for 125 s, through five losses of one machine and three of all five, each for 3 s. One bench read
nothing until after the last loss. **All 3,750,000 entries were in place**, none unanswered or refused.

| Loss | Worst latency |
|---|---|
| One machine (three times a replica, twice not; never the sequencer) | 134, 140, 13, 146, 137 ms |
| All five, off for 3 s | 4.46, 4.26, 4.06 s |
| All five, off for 2 s; the one that was sequencer and metadata leader never returned | 3.77 s |

The last row is another run, of 900,000 entries, all in place. Within 25 s the missing member had been replaced.

A last run, on 6d00b05 and other machines, took the power from the sequencer's machine twice (worst latencies 183 and 230 ms),
then from all five (3.9 s), and then from all five with the sequencer's never returning (5.4 s). All 1,560,000 entries were
in place when read afterwards. It had one needless failover, which cost 237 ms.

An earlier build (66154fc with tuning) had also lost nothing of 3,900,000 entries, but readers that fell behind never
caught up, and the appends' p99 rose to 100–500 ms. 251a31c replaced fixed hedging and a fixed read-ahead. Now the two
following readers were back to a lag of 15 ms within 3 s of each restart, and the appends' p99 to 10 ms.

**Found:** twice, 14.5 s after a machine lost power, it was "lost" again though long since back. A connection from its
previous run had lingered until TCP's keepalive failed. A connection that has carried nothing since its peer was given up
is no longer reported. A first fix closed such connections instead, and dropped frames in the mesh's tests.

## Replaying 221 GB (234f04c)

Five nodes and the bench shared one 8-core machine with 24 GB of free disk, which was reused as it went.

    switchyard dev --nodes 5 &
    switchyard bench --log big --rate 300000 --clients 8 --duration 12m --readers 1 --behind 4s --retain 1s --segment-bytes 256MiB

The reader asked only for what was at least 4 s old, so it read sealed segments, each of which lasted under a second
while open. Trimming followed it. Every 15 s the log was swapped between `quorum` and `striped`.

It replayed and checked **216,000,000 entries, 221 GB, across 859 segments** with no violation. They were 6.9 s old at the
median and 13.3 s at most. Disk use peaked at 20,906 MiB and a node's memory at 367 MiB. Appends waited 1.8 ms at the median,
100 ms at p99 and 917 ms at worst, with everything on eight cores and one disk. All 858 handovers were rolls or swaps.

## One log, through swaps and losses (c9655de)

    switchyard bench --rate 120000 --clients 12 --retain 3s
    switchyard swap bench --nodes d,e,a      # every 1.4 s, each time to another sequencer

**The links are the limit.** A connection carried about 200 MB/s and a machine sent 410–620 in all, and the sequencer sends twice
what it takes. At maximum throughput, the log took 161,000 to 237,000 appends/s, depending on which machine was the sequencer, and at times the
weakest could not hold 120,000, which is the rate here. Slower machines had been exchanged until five were alike.
No run lost, repeated or misplaced an entry. Latencies are in milliseconds, and there were three runs of each case.

| Case | Target | Worst latency |
|---|---|---|
| Calm, 25 s | | 102, 262, 248; p50 12, 6.4, 6.9; p99 49, 51, 31 |
| 22 swaps | median 10, none over 30 | median 41, 41, 40; worst 252, 252, 210 |
| 22 swaps, 3b58540 | | median 28, 28, 29; worst 51, 55, 50 |
| Sequencer killed, 17 times in all | 100 | median 95; five over 100, worst 285 |
| and it led the metadata store, 11 times | 500 | 93 to 322 |
| One run of ten kills, 3b58540 | | 72 to 101; with the metadata leader 105 to 139 |
| Sequencer silently cut off, 20 times | 250 | median 207; two over 250, worst 284 |
| and it led the metadata store, 10 times | 500 | 280 to 384 |

The later build races a slow seal with a close at once. Its runs had no dropouts, so the machines may also have been steadier by then.
After 27 of the 30 cuts every latency was under 50 ms again within a second. Two more kills are left out, because the log had just
left that machine as [too slow](../failure-detection.md#slow-machines). At 150,000/s, shortly before this build, 25 swaps had a median of 49 and a worst
of 264, and 20 kills a median of 110 and a worst of 198. Another run at that rate was more than its sequencers could send, and waits passed a second.

### Where the time went

The line that a node logs for each handover now gives the time of each step. Most of what follows was found with it.

| What was seen | Cause | Change |
|---|---|---|
| Some swaps paused for about 470 ms. We suspected etcd's 500 ms retry | Not the store: `warm=1s start=470ms`. The successor read the log more slowly than it grew, gave up after a second, sealed, and replayed the rest in the pause | It fetches the deduplication table just before the seal. Reads also spare the sequencer's link. Four such pauses in 20 swaps became none in 25 |
| One takeover spent 981 ms after the chain was written | Probably a standby that had fallen a segment behind. It was not seen again in 20 tries | A standby that is 16 MiB behind fetches the table |
| After a cut, the worst latency was about 100 ms more than the pause | Clients scattered over the gateways, so their backlog crossed two links, and again when they moved | A busy writer goes straight to the standby. In ten cuts on the same machines the median went from 284 to 242 and the worst from 790 to 333, together with the next change and a new transport |
| Silences of 200–300 ms, in runs whose TCP counters showed timeouts | Linux waits 200 ms before it resends a burst's last packet | Sockets ask for 50 ms, which needs Linux 6.15. With 0.2% loss the worst latency in a run was 142 before, and 59 in a trial with 20 ms |
| Most of a cut's pause was noticing it | 120 ms of silence | 100 ms, so the standby is nearly ready when the clients arrive |
| A swap to a lagging replica answered nothing for about 300 ms | Up to 48 MiB for the sealed segment was queued ahead on the link | At most 16 MiB is out to a replica: about 180 ms |

Calls that hang on the cut machine, hedged reads and the gateway's resend were suspects, and no trace pointed to them.
A swap's usual pause is 10–20 ms. The rest of its wait is a backlog that crosses links with little to spare.

**Unexplained:** a few times a minute, even when calm, some clients wait 100–250 ms while the others go on. The links' own silences
would look like that. We suspected BBR, which these machines use, but with cubic the worst latency of a run was 174 against 203.

### Needless handovers

| Run | Time | Handovers that nobody asked for |
|---|---|---|
| Calm | 75 s | 3: two replicas dropped out, and one missed its pings |
| Swaps | 93 s | 11, each a dropout of the same replica, which the swaps kept asking for; none with 3b58540 |
| A round trip of 4 ms in place of 1, at 100,000/s | 60 s | 0; p50 11, p99 84, worst 205 |
| Syncs of 2.4 ms, by capping the disks at 1,200 operations a second | 60 s | 0; p50 18, p99 73, worst 281 |

So delay alone does not make the detector flap. A link that is silent for over 100 ms does set it off, as it is meant to.

### 60,000 connections

Four more machines each ran `bench --clients 15000 --skew 0.5`, and read the log back afterwards. One run each.

At 60,000 appends/s (3b58540) p50 was 8 ms, and p99 31 over a run with eight swaps. Their worst latencies were 47 to 116 ms, with a median of 79.
A node used 1.2–1.7 cores and 625–690 MiB, which is about 56 KiB for each connection, all told.

**120,000/s was not carried** (c9655de). About 86,000/s was, waits grew to 50 s, and there were 20 handovers that nobody asked for.
The nodes used only 2–2.4 cores each while the sequencers were saturated, so the tunnels are the likely limit. Nothing acknowledged was lost.

## Stripes, where disks are the limit

Machines of 2 cores, with disks capped at 12 MiB/s, which is about 12,000 entries/s. The load ran elsewhere.

    switchyard bench --protocol striped --stripes 4 --rate 0 --clients 4 --warmup 5s --duration 20s

| Appends/s | `quorum` | One stripe, 12 nodes | Four stripes, 12 nodes |
|---|---|---|---|
| At first (`quorum` on 12 nodes, later on 3) | 6,748 | 6,415 | 27,667 |
| A busy disk is not stalled | 8,673 | 5,603 | 26,252 |
| Lag counts from the majority | 12,189 | 11,870 | **46,665** |

Four stripes give **3.9 times** one, and 95% of four disks. The first two rows were storms of handovers, about one a second, which only
a saturated disk brings out:

- A disk was called stalled when its oldest write was a second old. The sequencer's window is 12 MiB, so this disk always
  was. Now it is stalled when a copy has synced nothing for a second. That was the first guess, and alone it did not help.
- A replica was dropped when it lacked a committed batch and had answered nothing for 500 ms. Here one sync of 8 MiB takes
  670 ms, so whichever replica answered third was dropped at once. Now its time starts when the majority leaves it behind.

The one-stripe run still had three such handovers near its end. The window and the largest sync are fixed in bytes, and
should perhaps follow the disk's speed.

## Many logs on 5, 15 and 45 machines

Machines of 2 cores. Each ran a node, and a bench on four logs of its own through any of the nodes. It read everything back as
it went. The benches started within 3 s of each other, and the figure is their sum.

    switchyard bench --log m7 --logs 4 --rate 0 --warmup 5s --duration 15s --retain 2s     # logs made with --segment-bytes 128MiB

| Machines | Logs | Appends/s, 16d47ef | With the two fixes above | For each machine | Handovers other than rolls, in 13 s: before; after |
|---|---|---|---|---|---|
| 5 | 20 | 280,322; 279,204 | 239,399 | 48,000–56,000 | 76, 66; 21 |
| 15 | 60 | 1,037,980 | 958,173 | 64,000–69,000 | 34; 11 |
| 45 | 180 | 3,008,467; 3,107,808 | 2,778,960 | 62,000–69,000 | 100, 46; 26 |

That is linear: 45 machines give 97–100% of three times 15. Five do worse for each machine, and why was not established. The later
runs are 8–14% lower, on a newer build and once each; whether that is the build or the machines is not known.

**The processors are the limit at every size, and mostly for the links.** They were 77–99% busy, of which the node took
15–22 points and the bench about 7. The tunnels took about 35, and 20 were taken by the host. An entry crosses a link up to six
times. The load was a closed loop, so waits were long: 270–560 ms at the median. Five machines offered 200,000/s took it all, with
medians of 146–210 ms and p99s of 0.6–3.9 s.

Saturated links do cause handovers. In two of the runs before the fixes the causes were counted: of 118, 95 were a replica that answered
pings but had dropped out of the segment, 19 a replica that missed its pings, and 4 a sequencer that did. The chain now
tells the first kind ("dropped out") from the second ("was lost").

## Round trips, with the prepared successor

Five nodes and one writer's machine, with the round trip between all of them raised to 20 and to 40 ms. The load was 1,000 appends/s through gateways, so an append takes three round trips.

    switchyard sizing ROLE --rate 1000 --clients 2 --swap-every 4s ...
    switchyard sizing ROLE --rate 1000 --clients 2 --nodes n1,n2,n3 --pin --kill n1 --kill-every 8s --freeze ...

Each figure is the median of the worst latency in the second after an event, less the same for calm seconds, in milliseconds.

| Event | At 20 ms | At 40 ms | In round trips | `7b2e298` |
|---|---|---|---|---|
| A swap that moves the sequencer, 10 times | 46 | 123 | 2.3 to 3.1 | 84 and 172: 4.2 |
| The sequencer frozen, 5 times (`7b2e298`: twice) | 319 | 530 | 13 to 16, detection included | 366 and 785: 18 to 20 |
| The sequencer killed, 3 times | 233 | 502 | 12 | |

The aim was one for a swap, and five after detection for a failover. The standby's own steps took 2 to 3 round trips to end the segment, 1 to 2 to replay, and 1 to 3 to begin.
The mesh then made a lane's connection at its first use, which would explain the threes. It now makes those that carry appends in advance. These figures are from before that.

At 1% loss and 30,000/s, in runs of 60 s, there were 2, 1, 3 and 0 failovers that nobody asked for, against 1, 0 and 1 for `7b2e298`. The worst latency of a run was 73 to 183 ms, and 99 to 188 for `7b2e298`.
In the same runs a replica was replaced three times, and never with `7b2e298`. A lost handshake of one of the four connections that [relaying](../relaying.md) uses would do that, and was the other reason to make them in advance.

## Swaps and failovers at 100,000 appends a second (3705316)

**The targets were a swap within 1.5 times a calm window's worst latency, and a failover within 3 times. Both were missed, and the build is no better here than `969ebed`.**
A swap costs 2.2 times, and a failover about 6 times.

Seven servers of 8 cores took 1 KiB entries from twelve writers on two machines, and twelve readers had a machine each. The two builds ran by turns, three times each, and each with its own client.
A run lasted 111 s. Every 5 s the sequencer of that moment was swapped to the next server, killed, or frozen. A lost node was started again after 1.5 s. The load was that of `test/sizing`,
with a change, not kept, that aims each event at the current sequencer. In every run, every reader found all 11,100,000 entries as they were acknowledged.

An event's figure is the worst latency in the 1.4 s after it, which includes a failover's second handover. A calm window is as long, and ends 0.3 s before an event.
Each cell has the median and the worst, in milliseconds, of 7 events or 21 calm windows for each run.

| | Calm | Swap | Kill | Freeze | Readers' lag: p50; p99 |
|---|---|---|---|---|---|
| `3705316`, first run | 34; 243 | 72; 834 | 165; 268 | 205; 283 | 70; 3,666 |
| Second | 35; 5,705 | 540; 3,748 | 241; 6,273 | 236; 1,238 | 779; 7,619 |
| Third | 31; 1,741 | 71; 2,148 | 222; 429 | 184; 1,053 | 716; 3,539 |
| **All three** | **33; 5,705** | **72; 3,748** | **192; 6,273** | **222; 1,238** | |
| `969ebed`, first run | 33; 133 | 63; 87 | 293; 701 | 138; 823 | 73; 5,796 |
| Second | 43; 179 | 69; 273 | 178; 266 | 280; 570 | 41; 617 |
| Third | 35; 1,907 | 109; 588 | 243; 471 | 295; 1,130 | 88; 4,031 |
| **All three** | **35; 1,907** | **69; 588** | **211; 701** | **195; 1,130** | |
| `3705316` at 25,000/s, one run of 5 events each | 27; 48 | 39; 45 | 121; 179 | 151; 197 | 32; 1,100 |

Worst against worst, the ratios are within the targets, but they mean nothing: the worst calm windows still held the backlog of the event before them.

The steps are from the line that the new sequencer logs. Detection is what they leave of the pause.

| Median; worst | Swap | Kill | Freeze | `969ebed`: swap | Kill | Freeze |
|---|---|---|---|---|---|---|
| Detection | | 71; 126 | 78; 254 | | 58; 174 | 62; 297 |
| Ending the old segment | 11; 205 | 7; 48 | 12; 45 | 10; 31 | 10; 238 | 8; 65 |
| Replay | 0 | **4; 11** | **3; 12** | 0 | 12; 282 | 34; 296 |
| Beginning the new one | 8; 24 | 12; 69 | 13; 32 | 5; 24 | 19; 40 | 14; 95 |
| The whole pause | 20; 213 | 104; 250 | 108; 291 | 17; 55 | 113; 595 | 115; 560 |
| The second handover's pause | | 16; 116 | 20; 235 | | 26; 110 | 26; 107 |

Of 42 failovers, 41 took two handovers and one took three. All 42 of `969ebed` took two. The second replaces the lost node as a replica, 0.4 to 0.5 s after the event.
The worst latency around it is 32 to 48 ms at the median, so it is not what a failover costs.

### What limits them

- **Detection is 70% of a failover's pause.** A node is given three times the longest that its heartbeats have lately been late, and these machines are late often.
  The shorter replay saved 8 to 30 ms, and detection took about 15 of that back. A kill is noticed hardly sooner than a freeze, though it closes connections; why was not established.
- **The rest is the backlog.** A failover's worst latency is its pause and about 100 ms more, and a swap's is its pause and 56 ms more. At a quarter of the rate the pauses are the same,
  but those additions are 37 to 51 ms and 17 ms, and a swap is within its target. A pause of 100 ms at the full rate leaves 10 MB to cross the new sequencer's link twice, beside the load and the readers.
- **The waits of seconds came when the log landed on a machine that could not carry it.** The hosts took up to 2.8 of a server's 8 cores over a whole run, and over 4 for seconds.
  In both of the worst episodes a standby that was losing 3 to 4 cores took over, fell behind, and was replaced as too slow after 3 to 5 s. In the second run the next swap then put the log back there.
  The standby is chosen without regard to how often its node is kept from running. That is the first thing to try. The first run's 834 ms was also a new sequencer falling behind, but it lost under one core.

The hosts' load differed from run to run, so three runs cannot say whether this build's worse extremes are its own. Nothing was tuned.

## 60,000 clients with TLS and an access token each (3705316)

**The target was to carry 150,000 appends a second wherever an echo server does with half its CPU to spare, with a p99 within 3 times that of twelve writers. It was missed.**
The highest rate that was carried was 75,000/s, with 4 to 7 times the p99.

Nine servers of 8 cores served ten machines of 4 cores, each with 6,000 clients and `--skew 0.7`. Each client held a spare connection. There were **no following readers**: the writers
read the log back afterwards, and in every run found each entry as acknowledged. No append was refused or left unanswered. The hosts took 1 to 3 cores from three or four of the servers throughout.

The echo server answers each 1 KiB message with 16 bytes over TLS, from two epoll loops, and stores nothing. Its clients also held spares, but their traffic was even.
Runs measured 12 to 20 s. Latencies are the worst client machine's, in milliseconds, and CPU is that of the nine server processes.

| 150,000/s offered | Carried | p50 | p99 | CPU for an append | New connections |
|---|---|---|---|---|---|
| The echo server, three runs | all | 10, 16, 13 | 31, 52, 39 | 33 µs | |
| 60,000 clients, two runs | 127,500; 82,800 | 4,858; 8,127 | 10,732; 16,581 | about 90; 118 µs | 71; 1,725 |
| The same, pinned to the three servers that lost least | 140,800 | 1,394 | 3,297 | 78 µs | 0 |
| 60,000 clients, `969ebed` | 79,200 | 7,533 | 15,000 | 177 µs | 74,558 |
| Twelve writers with TLS | 133,300 | 516 | 2,202 | 41 µs | 36 |
| The same, pinned | 141,300 | 1,153 | 1,532 | 36 µs | 0 |
| A bare relay through those three servers, without TLS or disks | all, and at most 197,600 | 8 | 26 | | |

The echo server's machines were busy for 19 or 20 of their 72 cores, tunnels included, so the target applies.

In the next table, a calm p99 is that of the median tenth of a second. The sequencer's node was killed for good 14 s into a run.

| Rate | Calm p99: twelve writers | 60,000 clients | Worst latency of the kill | `969ebed`: calm p99; the kill |
|---|---|---|---|---|
| 50,000/s | 44, on a sequencer that lost 2 cores | 52, 39, 52 | 349, 374, 273 | 39; 450 |
| 75,000/s | 15 | 106, 62 | 1,037 (the first run only) | |
| 100,000/s | 19 | not carried: 94,500/s, and a p99 of 6,529 | | |

At 50,000/s the calm window before the kill had a worst latency of 60 to 107. One of the 14 runs of this build had a needless failover, on an empty log, two seconds after the cluster had started.

### What limits it

**At the peak, it is the path through the sequencer, and not the number of clients.** On the same three servers, twelve writers and 60,000 clients both stopped at 141,000/s, which is 71% of what the bare relay carried.
The echo server spreads its traffic over nine links, while a log's crosses one of them twice. Each roll paused for 87 to 118 ms there, against about 20 when the load is carried, as it would with a full window queued for the replicas.
The sequencer's process used 1.8 cores, and its machine 3.6 of 8. Without a pin, the rate depends on which machine the log starts on. The run of 82,800/s stayed for 20 s on one that was losing 1.3 cores, before the log was moved.
On such machines the clients do cost something: twelve writers were carried at 100,000/s and 60,000 clients were not, in one run each and on different sequencers.

Overload did not feed itself. The clients made hardly any new connections, and the largest node grew to 2.2 GiB.

Profiles of all nine nodes, over 4 s of the first run at the peak, show no single cause:

| | Share of the CPU |
|---|---|
| Receiving from and sending to other nodes, with their TLS and the work that a frame starts | 24% |
| Reading from and writing to clients in the pollers, with their TLS | 25% |
| Go's scheduler, of which 5 points are its heap of timers | 20% |
| Looking for access tokens that are about to expire | 6% |
| Garbage collection | 4% |

The search for tokens is waste, though it is not the limit. Every node goes through all of them every 2 s, which takes about 120 ms when all 60,000 expire within a week, as the load's do. It was left as it is.
