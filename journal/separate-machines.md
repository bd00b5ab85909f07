# On separate machines

Everything else was measured on one machine, where a link costs nothing and a killed process keeps its page cache. These
runs ask what changes when that is not so.

**The machines were virtual, with tunnelled links and uneven processors.** The tunnels use the machines' own cores, and
are slower and less steady than a real network. A sync took under a millisecond unless it was slowed on purpose. Take
the figures as a floor for latency and as shapes for throughput. Each is from one run unless it says otherwise.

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
is unknown. Later runs showed the links themselves stalling, though for less.

## Power loss (72b6253)

A loss of power here drops every write that was not synced, and closes no connection. Two benches gave one log
30,000 appends/s for 125 s, through five losses of one machine and three of all five, each for 3 s. One bench read
nothing until after the last loss. **All 3,750,000 entries were in place**, none unanswered or refused.

| Loss | Longest wait |
|---|---|
| One machine (a replica three times, otherwise only a gateway; never the sequencer) | 134, 140, 13, 146, 137 ms |
| All five, off for 3 s | 4.46, 4.26, 4.06 s |
| All five, off for 2 s; the one that was sequencer and metadata leader never returned | 3.77 s |

The last row is another run, of 900,000 entries, all in place. Within 25 s the missing member had been replaced.

An earlier build (66154fc with tuning) had also lost nothing of 3,900,000 entries, but readers that fell behind never
caught up, and the appends' p99 rose to 100–500 ms. 251a31c replaced fixed hedging and a fixed read-ahead. Now the two
following readers were back to a lag of 15 ms within 3 s of each restart, and the appends' p99 to 10 ms.

**Found:** twice, 14.5 s after a machine lost power, it was "lost" again though long since back. A connection from its
previous run had lingered until TCP's keepalive failed. A connection that has carried nothing since its peer was given up
is no longer reported.

## Replaying 221 GB (234f04c)

Five nodes and the bench shared one 8-core machine with 24 GB of free disk, which was reused as it went.

    switchyard dev --nodes 5 &
    switchyard bench --log big --rate 300000 --clients 8 --duration 12m --readers 1 --behind 4s --retain 1s --segment-bytes 256MiB

The reader asked only for what was at least 4 s old, so it read sealed segments, each of which lasted under a second
while open. Trimming followed it. Every 15 s the log was swapped between `quorum` and `striped`.

It replayed and checked **216,000,000 entries, 221 GB, across 859 segments** with no violation. They were 6.9 s old at the
median and 13.3 s at most. Disk use peaked at 20,906 MiB and a node's memory at 367 MiB. Appends waited 1.8 ms at the median,
100 ms at p99 and 917 ms at worst, with everything on eight cores and one disk. All 858 handovers were rolls or swaps.
