# Readers and repair, attacked

A model that had not written [the patient reader and the new pacing](../pressure.md) read them, and tried them on real processes with their data in memory.

## What broke

All three were found by reading, and shown by unit tests only. Each is fixed.

| Find | Cause | Test |
|---|---|---|
| A striped reader could miss `FORKED` | At a segment's end it forgot that segment's ID, but kept the chunks of dropped requests. One of another history was then taken unchecked. It needs servers of two histories at once | `TestNoChunkIsKeptBeyondTheEndOfTheReadersSegment` |
| Repair could stay at a thirteenth of its rate, where 0.2.1 documents half | It insisted only after an average slowdown of over 16, which a steady wait of 11 ms never reaches | `TestACopyYieldsToAppendsButIsNotStarved` |
| Heavy readers could yield for good | With appends of 80 ms, a pause of 0.8 s every 3 s renewed each yield before it ended | `TestReadersDoNotYieldForGoodToPausesThatRecur` |

## What held

| Promise | How it was tried | Result |
|---|---|---|
| Each entry comes once, in order | `bench` at 20 MB/s with three readers and trims, for 70 s. Nodes were killed, frozen, cut from each other or from the readers, and given a slow link. Two of four runs also had swaps | No violation in 700,000 entries |
| A cluster works half upgraded | Two of those runs had three nodes of 0.2.1 and two of this build | The same |
| A status follows the entries before it | A striped reader was held by its pipe, while the log ahead of it was trimmed, had a loss accepted, or was restored from older disks and written anew | `TRIMMED`, `LOST` and `FORKED`, with no wrong entry |
| Repair and reads finish under a flood | Appends at the highest rate over links of 400 Mbit/s, with `--repair-rate 32MiB` | A retirement of 244 MiB took 13.6 s, and a read of it 11 s. With the deeper slowdown they took 10.8 and 8.8 s, so this run did not provoke it |

Slow disks were not tried on real processes. The appends' latency beside repair was not measured again with the floor at half.
