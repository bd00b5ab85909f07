# Streams that wait their turn

**Question.** What should a node do when its thousands of writers offer twice what the log can take?
**Answer.** Leave their requests in the sockets, read each when its turn comes, and tell the writers that they are queued. Refuse only when the queue stops moving.
**Commits.** `server, client, python: streams of an overloaded log wait their turn unread`.

## The problem

[The budget](overload.md) held 48 MiB of a log's appends, and let as much again wait for a second. It refused the rest, after reading them. That suits a dozen heavy writers. But 12,000 writers overrun it with 8 KB each,
a refusal ends the stream, and the writer then reconnects and sends its whole backlog again. Retry budgets do not help, since each of these clients has its own and makes one call.

## Options

| Option | Result |
|---|---|
| A longer backoff after a refusal | Not tried. Every attempt still sends the backlog, and a backoff long enough for 60,000 writers leaves the log idle once the overload ends |
| Smaller requests from quiet writers | Not tried. It depends on every client's good manners, and 12,000 requests of any useful size fill the budget |
| **Wait before reading** | Chosen. It needs a transport that can stop reading one writer, which [parked lines](direct-transport.md#append-streams-without-goroutines) can. A gRPC stream waits as long, but with its request in memory, and is refused when that room is full |

Once a log has a queue, a stream that sees the header of a request joins it, and keeps at most 4 KiB. Its turn is a share of the budget, which it loses if the request has not arrived in 250 ms.
A client used to take four seconds of empty heartbeats for a stall, and would have left and sent everything again. So the heartbeats say `queued` while the log's queue moves.

**A wrong guess.** At first only a stream that was itself in the queue said so. With 100 ms added to every fsync, on a machine that was far too busy, the appends that had been admitted were also seconds from their answers.
That run collapsed: 16 times the offered bytes were sent, and handovers timed out. The flag now covers every stream of the log. That the writers' leaving caused the collapse is likely and not proven, and the run was not repeated.

## Measurement

To isolate the mechanism on a busy machine, both builds were given a budget of 2 MiB that is given back 200 ms late. 1,500 writers offered 7,500 entries of 8 KB a second for 20 s. One run each.

| | Before | After |
|---|--:|--:|
| Best rate; rate under the overload | 2,798; 2,018 | 2,733; 2,530 |
| Bytes written for each byte offered | 8.57 | 1.01 |
| Refusals | 114,102 | 24 |

Latency under an overload is the writers' backlog divided by the rate, and so is the time to recover. Only the writers' own buffers bound that.
