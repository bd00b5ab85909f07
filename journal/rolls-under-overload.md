# Rolls under overload, and the return from a blackout

- **Question.** Why did an overloaded log serve less than it did just below its limit, and pause for seconds?
- **Answer.** Every roll threw away the batches in flight, and the next segment had forgotten that its link was full. Now the drain waits, the node remembers, and readers make way.
- **Status.** It stands, but [the recorder's `overload` still breaks G20](bugs/request-waits-unread.md) in half of its runs. The recorder's figures are from six cores of a machine whose load average was 75 to 280, and most runs shared those with other tests.

## The problem

We traced each node's windows, and what it sent, for each second of `overload`. Its segments fill every four seconds.

1. **Every drain timed out.** A saturated sequencer has half a second's batches in flight, and a drain had 100 ms. The rest was sent again behind itself, and so was each gateway's window.
2. **A new segment began without relays.** A stripe with no copy on the sequencer never used them, since saturation was measured against that copy.
3. **A new segment took its own queue for a silent relay**, and sent its first window again.
4. **Readers of recent entries were not limited on a gateway.** They filled its link, and its submissions then got nothing through for up to 4 s.
5. **A log stopped being crowded when its queue emptied**, as it does at the new sequencer after a swap. All its writers then sent their whole backlogs.

## Each change

In the simulator, `TestAnOverloadedLogSendsLittleTwiceWhenItRolls` counts how often each committed byte leaves the sequencer, on links of 100 Mbit/s with a handover every second or so.

| | `quorum` | `striped` |
|---|--:|--:|
| Before | 2.05 | 4.65 |
| All changes but the longer drain | 1.70 | 2.13 |
| All but relaying while the node's link is full | 1.07 | 1.55 |
| All but the patience with relays on a full link | 1.01 | 1.57 |
| **All** | 1.01 | 1.00 |

Each row below adds to the one above. All runs are listed, and all had seed 2 but the third of the last row. Much depends on which node the followers happen to use, so the last two rows cannot be told apart.

| `overload` | Waits over 10 s | The longest, s |
|---|---|---|
| Before | 2,103, 3,435 | 15.1, 21.7 |
| A drain of twice the last commit, relays on a full link, and ranges limited as history | 119 | 12.9 |
| Patience with relays | 376, 518 | 11.9, 14.7 |
| A drain of eight times the last commit, crowding that outlasts an empty queue, and followers sent away from the sequencer | 0, 33 | under 10, 11.0 |
| **Followers yield while their node's appends go unanswered** | 0, 0, 198, 35 | under 10, under 10, 12.0, 11.1 |

Until the backlog was gone, the log served 520 to 540 entries a second before, and 715 to 870 after. Its worst five seconds rose from 250 a second to 450.

**What is left.** A swap to another node still gives up its batches in flight, and that node has yet to learn that its link is full. The last break that we traced began with such a swap.
A drain cannot help there, since the gateways have already resent their windows. And a gateway whose window has closed to one submission takes seconds to get its share again.

**What it costs.** If a majority of the replicas stops just as a slow log rolls, the failover begins up to a second later. A relay that hangs while its heartbeats go on is bypassed after 500 ms on a full link, and not after a few.

## After all nodes restart

In `busy-blackout` the first append is answered 3 to 5 s after the nodes are started. Of that, the embedded etcd takes 0.6 to 1.4 s to open and the takeover up to 1.8, all short of processor time.
By then the impatient clients have up to 175,000 appends waiting, which take 5 s more. So the promise of 10 s has little slack on two busy cores. The break of G14 was such a wait, and no wrong answer.

We had suspected the [turns](taking-turns.md). But in one break no node was crowded until the backlog was nearly gone, and in another the log served its best second while two were.

A writer that has lost every node now waits at the first one that starts. That cut 4,000 clients' new connections from about 15,000 to 9,000.

| `busy-blackout` | B14 |
|---|---|
| Before | Held once, and broke once with 10.6 s |
| With the longer drain | Held |
| The writer waits at the first node, and looks for its answer only just after it asks | Broke with 11.7 s, and G14 with 10.4. Writers came back a second late. Other tests had the same cores |
| **It looks every 100 ms** | Held in three runs of three, with seeds 1, 1 and 490011 |

## After all nodes freeze under 60,000 TLS clients

These are of `benchmarks -secure -warmup 5s -scale 0.2 -phases calm,blackout,readers-catch-up headline`, on quiet machines with 32 cores. The first two rows ran by turns on one, and the rest on another.

| Build | The backlog is gone in, s | |
|---|---|---|
| `1063987f` | 15.0, 10.4, 11.6 | One run had a handover that nobody had asked for |
| **`6e0228f0`**, with these changes and pooled buffers for catching up | 10.5, 12.4, 8.6 | The ranges overlap, so this shows no gain |
| `0d24b480`, with only the buffers | 32.3, 8.2 | In the first run the host withheld two cores, and a replica dropped out |
| The same without turns | 9.7, 10.6 | |
| The same without the followers' claims | 9.7, 8.2 | The readers stayed 13 to 16 s behind |

About 1.35 million appends wait, and the machine serves 300,000 to 400,000 a second while 150,000 more arrive. So the time depends on the spare cores, and not on turns or claims.
