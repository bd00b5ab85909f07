# On separate machines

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

| Destroyed | It was | Left to copy | `retire` took | Longest wait within a second |
|---|---|---|---|---|
| 1st | sequencer, metadata leader | 302 MiB | 3.4 s | 187 ms |
| 2nd | sequencer, metadata member | 637 MiB | 5.7 s | 591 ms |
| 3rd | metadata leader | 591 MiB | 7.4 s | 258 ms |
| 4th | sequencer | 0 | 0.3 s | 173 ms |
| 5th | replica | 2.0 GiB | 13.8 s | 377 ms |

The fourth was retired a minute late, and repair had by then done the work unasked. Afterwards no original machine was
left, and **all 2,724,878 entries were at their acknowledged positions**, none unanswered. The longest time with no answer
at all was 151 ms.

The worst wait of the run, 1.17 s, was at none of those moments. Some clients stalled 18 s before the fourth loss, and
again 30 s after it, while the others went on. The logs of the machines involved were destroyed with them, so the cause
is unknown. It may have been the links.

## Power loss (72b6253)

A loss of power here drops every write that was not synced, and closes no connection. Two benches gave one log
30,000 appends/s for 125 s, through five losses of one machine and three of all five, each for 3 s. One bench read
nothing until after the last loss. **All 3,750,000 entries were in place**, none unanswered or refused.

| Loss | Longest wait |
|---|---|
| One machine (three times a replica, twice not; never the sequencer) | 134, 140, 13, 146, 137 ms |
| All five, off for 3 s | 4.46, 4.26, 4.06 s |
| All five, off for 2 s; the one that was sequencer and metadata leader never returned | 3.77 s |

The last row is another run, of 900,000 entries, all in place. Within 25 s the missing member had been replaced.

A last run, on 6d00b05 and other machines, took the power from the sequencer's machine twice (longest waits 183 and 230 ms),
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

## One log at 150,000 appends/s

    switchyard bench --rate 150000 --clients 12 --retain 3s
    switchyard swap bench --nodes d,e,a      # every 1.3 s, each time to another sequencer

The sequencer's machine takes in 154 MB/s and sends twice that, and most machines could send about 500 MB/s. An earlier
build topped out near 180,000/s. So there was little room to work off a backlog, and the longest wait is often several
times the pause that caused it. No run lost, repeated or misplaced an entry. Waits are in milliseconds.

| Machines and build | Calm: p50, p99, worst | Worst wait in each swap | Sequencer killed | Sequencer silently cut off |
|---|---|---|---|---|
| Five, one with a slow link (d02a5fe) | 4.8, 74, 392 | 30 swaps: 30 to 2,174 | 307, 97, 90, 166, 322, 288 | 1,552, 186, 358, 641, 583 |
| The other four (3e353d5) | 4.3, 24, 220 | 24 swaps: median 42; six over 250, worst 499 | | |
| Those, 2 ms more round trip | 8.6, 20, 45 | 8 swaps: 48 to 66 | 314, 122 | 252, 302 |
| Those, syncs of 2.3–3.1 ms | 14, 53, 202 | 8 swaps: 54 to 102 | 117, 109 | 271 |
| Five others, one very slow (6d00b05) | **only 53,792/s** | 30 swaps: up to 4,550 | | |

In the first row the handover itself took 34–72 ms in five of the kills and 246 ms in one, and 153–263 ms
in the cuts. The fourth and sixth kills, and the first and fourth cuts, also took the metadata leader. Syncs were slowed by capping the disks at 1,200
operations a second.

**A slow machine is the main hazard, and is not handled.** One could take about 105 MB/s on a connection, less than the log
needed. Each time that it was made a replica it fell 48 MiB behind and was replaced, about every 4 s, mostly at 5–15 ms a time. Its
probation lasts 2 s, and it is the emptiest node, so it is soon chosen again. When a swap made it the sequencer, waits
grew until the next swap. In the last row a machine that took in 63 MB/s was the sequencer from the start. It stayed so,
refused most of the load, and in 30 s replaced a sound replica 12 times. Nothing moves a sequencer that is merely slow;
`swap --nodes` does.

**Unexplained:** in the second row four swaps paused for 461–486 ms, where the usual was 8–22 ms, and the probe saw no gap
between the nodes then. They came within 31 s of a one-second silence between two metadata members. The last row had pauses of 542 and
795 ms. Cutting the link between two members for a second, three times during about 90 swaps at 40,000/s, did not bring it back.

### Needless handovers

| Run | Time | Handovers that nobody asked for |
|---|---|---|
| Five, one with a slow link, calm | 62 s | 10: nine for the slow machine, one in a 130 ms silence of a link |
| Four, calm | 32 s | 2, in silences of 131 ms and 1 s that the probe also saw |
| Four, swaps | 35 s | 4: three just after the long pauses above, one in a silence of 157 ms |
| 2 ms more round trip | 79 s | 0 |
| Slow syncs | 64 s | 1, of a sequencer; cause not found |

So delay alone does not make the detector flap. A link that is silent for over 120 ms does set it off, as it is meant to.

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
