# A second fault, while clients have no spare

- **Question.** A lost node leaves 13,000 of 60,000 clients without a [spare](spare-connection.md) for up to 7 s. If another node freezes then, nobody can tell those of them that use it. How can they leave sooner than after 1.5 s of silence?
- **Answer.** A client whose answer is overdue makes its spare early, and the spare's first response tells it to leave.
- **Status.** It stands, in all three clients. Such a freeze cost 692 ms on a quiet host, where it had cost 3,765. The target of 150 is **missed**, and on an overloaded host the early handshakes may make a kill worse.
- **Commits.** `66cd1814` is the first version, which `43fa007a`, `cafe0bd9` and `457f67d1` mend.

## Options

| Option | Verdict |
|---|---|
| A shorter spread | A connection costs about 1.2 ms of the machine, so 2,200 a second already take nearly three cores. They raise a tenth of a second's worst append from 40 ms to about 100. Not built |
| Resumption at any node | The nodes would have to share a ticket key, and Go makes the key exchange all the same. [Built later](session-tickets.md) |
| A second spare | 180,000 connections are all the files that nine nodes may open here. Not built |
| Clients of one process tell each other | It would help only the benchmark. Not built |
| **[Take the turn early](../client/turn.go) when an answer is overdue** | Chosen. It brings forward a connection that was due anyway |

## Three steps

These are single runs of the headline, with 60,000 TLS clients on 32 cores, on different hosts. Times are the worst append's, in ms.

| Version | Kill | The freeze 6 to 9 s later | Most dials a second after the kill |
|---|--:|--:|--:|
| Overdue after 40 ms plus 1/32 of the time until the turn. A slow answer excuses only the moments after it | 1,146 | 7,465 | 11,900 |
| Overdue only after three times what the last answer took, too | 365, 206 | 1,638, 1,784 | 3,500, 2,600 |
| Spares avoid the node that has just come back, and a failed early attempt tries one more node | 300 | 692 | Not recorded |

**The first version fed on itself.** The killed node's restart slowed the answers, which brought turns forward, whose handshakes slowed the answers. A quiet client appends once a second, so its excuse had always lapsed.

**The second left a few appends at 1.5 s.** Sampled timestamps showed them unsent until then, and dials were still going on at their full rate when the spread should have ended. Reading the code gave a cause: each client takes the first usable node in its own order,
and for every one of the 13,000 that is the node which had been lost. One node starts at most 2,000 handshakes a second, and a refused client waited a whole spread more. The refusals were not counted, and the last two changes were not measured apart.

## By turns with the build before

`457f67d1`, which also has [the busy loop](busy-loop.md) and other work, ran by turns with `1063987f`. The host withheld cores unevenly, so only the third pair is like for like.

| | `1063987f` | `457f67d1` |
|---|---|---|
| Cores withheld while calm | 0.4, 1.1, 0.07 | 2.9, 3.1, 0.02 |
| Calm p99 | 68, 114, 74 | 96, 360, 33 |
| The worst of three swaps | 164, 162, 166 | 229, 194, 102 |
| Kill | 592, 1,057, 446 | 2,388, 1,432, 300 |
| Then a freeze | 4,315, 3,094, 3,765 | 1,445, 1,748, 692 |
| That freeze's pause | 319, 476, 266 | 413, 365, 152 |

None had a violation or an unasked handover. A run before those, the machine's first, had counters in the client and 3.4 cores withheld. Its kill cost 7.7 s, and it was cut off at its time limit during the freeze.
It took 14,000 turns early over the two faults, of which 860 led to a move. **So a cluster that is overloaded still brings many turns forward**, and the runs above do not separate that from the host.

## What is left

- In the quiet run the freeze began while the last fault's handshakes still held the worst append at 232 ms. Both the nodes' detector and the client allow three times the recent delay, so those handshakes lengthen both.
- A freeze within the first eighth of the spread, and a follower without a spare, still cost 1.5 s.
- In two quiet runs a kill's own backlog peaked at 197 and 206 ms. The pauses were 73 and 85: about 30 to detect, 12 and 29 to seal, 27 and 21 to begin. The machine then served 135,000 to 227,000 appends a second, so the backlog took half a second to go. The 365 came as the killed node restarted on the same cores.
- The release's own three runs, on a quiet host, had kills of 1,574, 626 and 490 ms. In the first, the failover's backlog peaked near 330 and was gone in a second. The latency then climbed for three seconds, and fell back two seconds before the spread should have ended. That is the shape of turns being brought forward, though dials were not counted.

## A longer wait before a turn is taken

To stop that feedback, `53b7fd61` ran by turns with the same build but for `overdueAnswer`, on a quiet host, with `-scale 0.3 -phases calm,kill-seq,freeze-seq`.

| `overdueAnswer` | Calm p99 | Kill | Then a freeze |
|---|---|---|---|
| 40 ms | 28, 115, 27, 25 | 180, 442, 254, 239 | 448, 899, 490, 625 |
| 400 ms | 22, 22, 27, 26 | 185, 154, 305, 292 | 667, 667, 1,287, 802 |

The climb came in neither, so these runs do not show its cause. The kills are alike and the freezes are slower, so 40 ms stays. The second run of 40 ms had a handover for a sequencer that had not failed.

## Python and Rust

Both now follow the same rule, with its second attempt and its free eighth of the spread. A test's nodes gave a spread of 8 s, and the client's node was frozen and lost before it had a spare. These are nine runs each, on a busy machine, in ms.

| Client | The append's wait before | After |
|---|---|---|
| Go | | 1 to 242 |
| Python | Not run; 1,355 for a fleet in virtual time | 60 to 232 |
| Rust | 1,505 to 1,508, in three runs | 84 to 262 |

The rule's own bound is 40 ms plus 1/32 of the 6.9 s that may be left, which is 256. A call that must first dial the frozen node still waits 3 s in Python, since a client makes one attempt at a time.
