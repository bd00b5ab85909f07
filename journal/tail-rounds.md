# Tail checks share overlapping rounds

- **Question.** Why did a tail check through a gateway take 4.8 round trips, when its messages need three?
- **Answer.** It waited for the round in progress at each of three places. Now up to 32 rounds are out, a sixteenth of a round apart.
- **Status.** It stands.
- **Commits.** `a8802c4`. Its parent has one round at a time.

A check may share only a round that starts after it arrived, or it could miss an append. The gateway had one question out, which takes two round trips, and the sequencer
one round, which takes one. The Go client had two. Under load a check therefore waited, on average, for half of a round at each.

| Option | Mean wait for a round | Messages |
|---|---|---|
| One round at a time | Half a round | Fewest |
| A round for each check | None | Grow with the load, without bound |
| A fixed number of rounds, started as soon as one is free | Nearly half a round, since they start in a bunch and end in a bunch | Bounded |
| **Rounds spaced by a sixteenth of the last one's time, and at least 500 µs** | A thirty-second of a round | At most 2,000 rounds a second |

The table is arithmetic; only the first and the last were built. One [pacer](../internal/flow/rounds/pipeline.go) serves the client, the gateway and the sequencer. A round
always starts at once when none is out, so on one machine, where a round takes less than the gap, nothing changes.

In the simulator, with a round trip of 40 ms and 770 checks a second over three gateways, a check takes 3.07 to 3.09 round trips, counting one for the client's own.
The client's pacing adds up to 0.1, which the simulator does not see. The Python client makes a call for each check, and waits for none.

## Why there is no one type for all shared rounds

Several places let a caller join only a round that starts after it arrived. The largest, which gathered cursors' calls, has gone with the [admission gate](admission.md), and `status`, `/healthz` and the metrics now share one survey.
The rest differ in the one thing that such a type would decide, which is when the next round may start. A tail check overlaps up to 32 rounds, and its pacer also runs in the client, off the loop. A read's confirmation starts at once
unless another is out, and then gathers for 3 ms. `Log.Refresh` and the survey never overlap, since a silent store would pile them up. Each is under 30 lines, and one type with three policies would be no shorter.
