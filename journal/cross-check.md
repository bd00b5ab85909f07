# The search for a linearization

- **Question.** Porcupine ran out of time on sound histories, which fails a simulated seed. How can it decide quickly, and be as strict?
- **Answer.** Its model refuses the steps that cannot lead to a linearization.
- **Status.** It stands. The worst case is still exponential, and a search that runs out of time still fails the seed.

**The problem.** Of 2,000 seeds at `e8740f75`, 458 and 1412 were undecided after 30 s on a busy machine, and 1412 after 120 s too. They had only 153 and 588 calls.
But 21 and 42 of those were appends of unknown fate, which the final log could not rule out: one log's end had been given up, and parts of the other were never read.
Such an append fits anywhere after its start. Having placed one too early, the search tried every subset of the others before it went back.

**The two rules** are in `internal/harness/checker/linearize.go`.

1. The tail and the fence only rise, and each answer is right only up to some tail and some fence. So a step that takes either past a call which has no place yet is refused.
   No order that goes on from there could have placed that call.
2. An append of unknown fate is placed only where it changes the log. One that changes nothing has no end in time, so it can be moved behind all other calls without changing any answer.
   An added call marks that point, and whatever comes after it is accepted.

Both rules only take orders away, and each leaves one if there was any. So the verdicts are the same.

| | Before | After |
|---|---|---|
| Seed 458 | Undecided | Linearizable, in 0.2 ms |
| Seed 1412 | Undecided | Linearizable, in 0.7 ms |
| The slowest of those 2,000 seeds | Over 120 s | 33 ms |

The rules were not measured apart. Confining unknown appends to the unread positions was considered and not built: it leaves the subsets beyond the tail, and would lean further on the other checks' reasoning.

**Evidence that it is as strict.** `TestTheSearchAgreesWithAPlainOne` compares the two searches on 5,000 random histories, of which over 1,000 are wrong. They also ran side by side in the simulator, and never disagreed:

| Planted mistake | Seeds | Histories searched | Refused by both |
|---|---|---|---|
| None | 200 | 71 | 0 |
| `tail-from-memory` | 100 | 33 | 1 |
| `gateway-shares-earlier-tail` | 100 | 33 | 0; other checks caught it |
| A fence that is one too low is let through | 60 | 19 | 16 |
