# An idle writer's question, answered by its gateway

- **Question.** A writer that has had no answer for 2 s [asks whether the log knows it](bugs/expired-after-loss.md) before it sends. The question went to the sequencer, so 3.4% of the headline's appends waited in every queue twice, and set the p99. How can they wait once?
- **Answer.** [A busy gateway answers by itself](../internal/log/gateway/question.go), as soon as another writer's recent append gets its position.
- **Status.** It stands. **Its gain at full size has not been measured**, and [a question that meets a pause still costs up to 60 ms](kills-at-peak.md#the-least-that-a-pause-can-cost). With 6,000 clients, three nodes and data in memory, where a commit takes next to no time, it gained nothing: the p99 was 4.4, 4.3 and 5.7 ms with it, and 4.4, 4.3 and 5.5 without.

## What the question promises

An accepted loss makes a log forget its writers. A batch that has been sent twice then gets `EXPIRED`, since nobody can say whether its first attempt was among what was lost. The question keeps an idle writer's batch unsent while the log is down, and tells
the writer of a loss before it sends. So an append that begins after a loss, or in the outage before it, lands under a new name.

## Options

| Option | Verdict |
|---|---|
| Do not ask | A review by a model tried it, within one run: the p99 fell from 25–34 ms to 21–25. It drops the promise |
| Send the question with the append | [It proves nothing](client-append-path.md#the-idle-writers-question), since both go unanswered together |
| Nodes tell idle writers unasked | An idle fleet would cost 30,000 packets a second for ever |
| The gateway answers at once if the log has committed lately | An append that begins just after the replicas have died would be sent, and be caught in the loss |
| **The gateway answers when the next append commits** | Chosen. The proof reaches the gateway after the question, as the sequencer's answer did |

So the round trip to the node stays, as it must, and the trip through the sequencer and the disks goes. At 17,000 appends a second a gateway has an answer about every half millisecond. In a backlog the question passes up to a second of the queue.

The proof must be recent too, or a gateway that was frozen through a loss would wake to an old answer in its socket. So it counts only if its append arrived at most a second before the question, and the writer counts its next 2 s from that much earlier.
An idle gateway and a named writer go to the sequencer as before.

The gateway does not look into the deduplication table, so it needs another proof that the writer is still there. The first version took an epoch beyond the log's last gap for that, and a test by a model found two holes.
A writer that a shortened window had forgotten was told that it was known. So was any writer after a loss in a log that had been promoted twice, since each promotion adds 10¹² to the epochs. An append that was then sent twice got `EXPIRED`.
Now a writer lets the gateway answer only if it was in use within the last minute. The gateway does so only if the window is at least 90 s, and it has seen no new loss, promotion or window for as long.
It would still miss a window that was shortened and put back between two of its looks at the chain, or just before it first served the log. That can cost an `EXPIRED`, and never a second landing.

A client asks for this with `only_asks`, beside the old question. A node of 0.2.1 ignores the field. A client of 0.2.1 gets the sequencer's answer, because that has the writer's next number, which a gateway does not know and a program may use.

## The round trip of `bind`

By gRPC a stream [waits for its ID](bugs/proxy-repeats-an-append.md) before it sends, so that a batch which counts as having had one attempt has had no other. A batch that an earlier stream has left unresolved never counts so again, whatever a proxy does with it.
So the first request's worth of those goes with `bind`, and a writer that moves in a failover saves a round trip. A new batch still waits. The gain was not timed, and the Go client's direct streams never had that trip.
