# An idle writer whose spare had lost power got `EXPIRED` after an accepted loss

Found in a review, a broken promise. **Partly fixed.**

- **How it showed.** The machines of both of a Go client's connections lose power, and an operator accepts the loss of a log's end. The client's next `Append` goes to a dead node, is sent again elsewhere,
  and fails with `EXPIRED`. Nothing lands twice, but a plain `Append` is promised not to expire so soon, and in `110b5a70` it landed.
- **Cause.** An idle writer [skipped its question](../client-append-path.md#the-idle-writers-question) for as long as its spare's watch was open and had told of no loss. A watch on a machine without power
  stays open for minutes, and one on a frozen process for ever. Losses are accepted just when several machines have failed.
- **The first fix** believed the watch for only 4 s, and made the command and the Go client take that long over a loss. A model that checked it found two gaps. A program that calls the API by itself needs only 2 s.
  And an append that began 2 to 4 s into the outage was sent to the dead node, where a question would have kept it back.
- **Fix.** The short cut is gone. A writer asks after 2 s without an answer, as the Rust and Python clients always did, and no node accepts a loss sooner. Nodes send a `loss_mark` of zero, so a client of 0.2.0 asks too.
- **What is left has no fix.** An append that is in flight as the log's end is lost still gets `EXPIRED`, as [the guarantees](../../docs/guarantees.md#2-there-is-one-log) say: the log forgets its writers. That includes one sent within 2 s of the writer's last answer.
  In one run the machines lose power just before it arrives. In the other they commit it, a reader gets it, and they lose power before any other node hears of it. The client and the surviving nodes see the same in both,
  and to send it again as new would show that reader the entry twice. A question before every append would not help, since the machines can fail just after they answer it.
- **Cost.** When last measured, 3.4% of the headline load's appends took a second round trip.
- **Tests.** `TestAnIdleWritersAppendDoesNotExpireInALossThatNoNodeCanTellOf` and `TestAnAppendAfterALossDoesNotExpireThoughTheSpareIsSilentlyDead`, in `client`. The two tests of `loss_mark` went with it.
  `TestABusyWritersAppendDoesNotExpireInTheOutageBeforeALoss` is marked.
