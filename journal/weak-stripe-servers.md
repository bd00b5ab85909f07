# Stripe servers that are too weak for their share

- **Question.** Two of seven stripe servers can carry only two thirds of their share, and the others have room to make up for it. Why did the readers fall behind without end?
- **Answer.** Each slow server's lateness cancelled the other's, so neither lost a slot until the reader was seconds behind. Each new deal then threw away what was in the sockets.
  A server that the others *outrun* for half a second now loses 30% of its slots, and a request that is far ahead is never dropped by choice.
- **Commit.** "stripe: take slots from a server that the others outrun, and drop no request that is far ahead".

## The problem

On [separate machines](runs/where-the-time-goes.md), at 100,000 appends a second, two servers sent 125 MB/s where 175 were needed. Over 8 s each reader was sent 108 MB/s, and took about 68.
[Patient readers](pressure.md) had been measured with one harmed server, or with dips, and never with servers that stay somewhat too slow.

Slots were dealt anew as penalties ended, and whenever the reader fell far enough behind for longer stripes. That cancelled the requests of the fast servers, whose sockets were full, with windows of up to 16 MB each.

## The options

[A model](../internal/flow/stripe/outrun_test.go) ran the real schedule over seven links, with 10 MB in each socket, at 100 MB/s for a minute. Fetches cost nothing in it.
Two links by turns had 0.6 of an equal share, and the rest 1.6. In the last column all had 1.3, and every half second one fell to a tenth for 300 ms.

| | Weak links: the worst lag, in s | Times that a reader was sent the log | Dips: the worst lag, in s |
|---|--:|--:|--:|
| Before | 7.5 | 1.11 | 0.4 |
| No new deal while any request is far ahead | 6.1 | 0.99 | 0.4 |
| A late server always keeps half of its slots | 15.2 | 0.96 | Not run |
| Both | 3.3 | 1.01 | Not run |
| The first, and a server that trails for 250 ms keeps 70% | 0.5 | 1.00 | **12.1** |
| The same after 400 ms | 0.7 | 1.00 | **1.6** |
| The same after 500 ms, unless it is gaining | 1.0 | 1.00 | 0.4 |
| **That, with only the requests that are far ahead spared** | **1.0** | **1.00** | **0.4** |

A figure under 1 means that the readers ended behind. We expected the waste to be the main cause, and it was not: ending it gained little by itself.
Acting sooner brought back the fault that patience had cured, since a server that has had a dip trails too.

With four servers, two of them weak and only a tenth to spare in all, the worst lag went from 20.8 s to 7.3, which is still poor. With no room at all nothing is gained, and the servers fetch 1.7 times the log where they fetched 1.3.

## On real processes

The gain is much smaller than the model's, whose fetches are free. `bin/benchmarks -size 0.8 -full 0.7 weak-links` leaves one of four servers by turns 0.6 of its share, and the rest 1.43. Each run had four cores.

| The readers' p99 lag, in ms | Before | After |
|---|--:|--:|
| Weak links | 5,865, 6,685, 3,998 | 2,097, 6,291, 3,768 |
| Links 85% full, with dips | 252 | 216, 203 |

On separate machines that version moved slots for readers that were seconds behind. Their servers trailed because they waited for fetches, and each had up to 36 requests where 12 is usual.
So a reader more than about 128 MiB behind now outruns no server. Servers also keep a batch for 8 s and not 2, in the same room, so that readers which are seconds apart share a fetch.
Those two were measured only [together with the rest](runs/where-the-time-goes.md#the-builds-by-turns), and with twice the room for old batches, which was not kept.
