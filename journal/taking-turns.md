# Taking turns in an overload

- **Question.** When thousands of writers offer more than a log can take, how does each get an answer within seconds?
- **Answer.** The node tells its writers that it is crowded. Each then sends 8 KiB in its turn, and a writer that is refused keeps its place.
- **Status.** Turns stand, and a writer with tokens is [no longer refused](waiting.md) for waiting. But [the recorder's `overload` still breaks G20](bugs/request-waits-unread.md). All figures are single runs, on six cores of a machine whose load average was 17 to 115.

## The problem

In the recorder's `overload`, 3,000 writers offer 1,500 entries of 8 KiB a second to links that carry about 550. One entry from each takes 5.5 s, and no schedule can do better.
Some writers waited 50 s. Each sent its whole backlog as one request, a ticket let it send several in a row, and a request that was refused after 6 s came back at the end of the queue.

## What was tried

| Seed 2 | Longest without an answer, s | Waits over 10 s | New connections, thousands | Entries a second until the backlog was gone |
|---|--:|--:|--:|--:|
| Before | 49.6 | 3,260 | 7.0 | 560 |
| Turns of 8 KiB, and every new request is refused at once while the queue is 6 s long | 26.5 | 3,731 | 19.1 | 520 |
| Turns. Only requests without tokens are refused at once, and a refused writer keeps its place | 16.2, 16.6 | 2,699, 1,903 | 3.3, 4.4 | 560, 530 |
| **The same, and a node stays crowded through a lull of 3 s** | 15.4 | 968 | 1.8 | 650 |

**A quick refusal does a writer with tokens no good.** It promises to keep trying, so it connects and sends the same bytes again, and who gets in becomes a lottery. What it needs quickly is the news, which now comes in a keepalive.
Its caller is refused by `TrySend` once the buffer is full.

| Not built | Why |
|---|---|
| The client alone shrinks its requests when answers are slow | It cannot tell a crowd from slow disks, where 8 KiB for each answer would leave the log idle |
| The node lets in only the first batch of a request | It would have to read every backlog, and a joined batch has one token |

## What it may cost

A long blackout's backlog makes a node crowded too, and small requests cost more processor time. In `busy-blackout`, seed 1, appends stalled for 13.0 s without turns, and for 13.4 and 23.6 s with them. All three runs break B14.
Other tests shared their cores, so they neither show a cost nor rule one out. After all nodes were killed, nothing was served for about 6 s, by when the impatient clients had 200,000 appends waiting for nodes that take 30,000 a second.

## What is left

A trace of each node's queue showed the rest of the wait. Several times in a run the log answered nobody for 2 to 4 s, and the gateways' windows closed to their least. The scenario swaps the log every 10 s, and those handovers on full links [proved to be the cause](rolls-under-overload.md).
The sequencer also gives each gateway an equal share, though one had 570 writers waiting while another had 50.
