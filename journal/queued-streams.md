# Streams that wait their turn

- **Question.** What should a node do when its thousands of writers offer twice what the log can take, or all come back with a backlog?
- **Answer.** Admit about what is answered in 200 ms, and leave the rest in the sockets. A small lone request overtakes the queue, and a stream's turn is good for 64 KiB. A stream is refused when its log is stuck, and one without tokens also [after 6 s](bugs/request-waits-unread.md).
- **Status.** Its rules stand, but [one scheme of credit](credit.md) has replaced its code. With this code, on one machine [a blackout's backlog still stayed in one run of three](many-connections.md#the-headline-benchmark).
- **Commits.** Waiting unread is `4a062cc`. The pace and the turn are `c300071` and `c26daf9`, and the gateway's window `a67d4ac`. Refusing after a second is `751d4d4`, which `56c5fcd` removed.

## The problem

[The budget](overload.md) held 48 MiB of a log's appends, and let as much again wait for a second. It refused the rest, after reading them. That suits a dozen heavy writers. But 12,000 writers overrun it with 8 KB each,
a refusal ends the stream, and the writer then reconnects and sends its whole backlog again. Retry budgets do not help, since each of these clients has its own and makes one call.

## Options

| Option | Result |
|---|---|
| A longer backoff after a refusal | Not tried. Every attempt still sends the backlog, and a backoff long enough for 60,000 writers leaves the log idle once the overload ends |
| Smaller requests from quiet writers | Not tried. It depends on every client's good manners, and 12,000 requests of any useful size fill the budget |
| **Wait before reading** | Chosen. It needs a transport that can stop reading one writer, which [polled connections](direct-transport.md#append-streams-without-goroutines) can. A gRPC stream waits as long, but with its request in memory, and is refused when that room is full |

Once a log has a queue, a stream that sees the header of a request joins it, and keeps at most 4 KiB. Its turn is a share of the budget, which it loses if the request has not arrived in 250 ms.
A client used to take four seconds of empty heartbeats for a stall, and would have left and sent everything again. So the heartbeats said `queued` while the log's queue moved. Today's client stays for as long as keepalives come.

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

## A backlog that did not drain

In the headline benchmark every node is frozen for five seconds, and a caller with no answer for half a second calls again. That raises the load from 150,000 to 270,000 appends a second, which is more than the machine can serve.
In two runs of four the backlog was still there a minute later. A trace of each client's silences showed two loops.

- **Nobody got under half a second.** Each of nine nodes admitted 48 MiB, so even a small append waited two seconds in its gateway.
- **Nobody caught up.** A writer waited three seconds for its turn, and by then had three seconds' more to send, for which it queued again.

| Option | Result |
|---|---|
| Serve the newest first, as in Facebook's "Fail at Scale" | It breaks the second loop, but one greedy writer would starve the rest. Not built |
| A smaller fixed budget | It would cap a fast log, which needs 30 MiB in flight. Not built |
| **Admit what was answered in the last 200 ms, and let a turn last for 256 KiB** | Chosen. It replaced a second budget, for small appends |
| The same, and refuse a stream that has queued for a second, as CoDel would | No quicker, and three times the connections |

One run each, with 60,000 clients, on a machine that was also busy with other work:

| | Before | Chosen | Refusing after a second |
|---|--:|--:|--:|
| Every client answered after | 3.9 s | 2.1 s | 1.6 s |
| The backlog gone after | 64 s | 10.8 s | 10.5 s |
| The worst latency | 54 s | 14.2 s | 14.6 s |
| New connections for each client | 1.15 | 0.82 | 2.61 |

**So a stream's request may wait unread for seconds, which we had meant to rule out.** A writer keeps an append until it is answered, so a refusal only moves the wait from the socket into the client, and adds a connection and a second
sending. Single appends, and any stream of a log that answers nothing, are refused after a second.

### What a lasting overload then showed

With twice the load on three cores, the change at first made thousands of new connections where there had been none. There were three causes.

- The queue could stand still for a second while those who overtook it were answered, and that was taken for a stuck log. Any answer now counts.
- A node's pollers were a second behind, so keepalives were late, and up to a seventh of the clients left nodes that were only busy. A silent node now has longer, the more clients it has.
- **Nine gateways' windows made the sequencer's queue four seconds long.** A gateway that heard nothing for 1.5 s sent everything again, to the back of that queue, and one gave up on 3,000 clients. The fault was older than this change.
  A gateway's window now closes when its answers take a second. I first chose half a second, and two scenarios failed: the sequencer's batches no longer queued for long enough to show that its link was slow.

### The rest of a turn

On a slower machine one blackout of three still did not drain. I blamed the turns: hundreds of small requests were admitted at once, and each let 256 KiB more through that nothing paced. So `c26daf9` counts those bytes against the pace,
cuts a turn to 64 KiB, and leaves the queue a quarter of the pace where it had half. Under a lasting overload that took the median latency from 3.3 s to 0.9 and the new connections from thousands to almost none, but the worst latency
from about 20 s to 57. **It did not cure the blackout**, which again stayed in one run of three. So the guess was at best half of the cause.
