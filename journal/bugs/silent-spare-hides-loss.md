# An idle writer whose spare had lost power got `EXPIRED` after an accepted loss

Found in a review, a broken promise. **Partly fixed.**

- **How it showed.** The machines of both of a client's connections lose power, and an operator accepts the loss of a log's end. The client's next `Append` goes to a dead node, is sent again elsewhere,
  and fails with `EXPIRED`. Nothing lands twice, but a plain `Append` is promised not to expire so soon, and in `110b5a70` it landed.
- **Cause.** An idle writer [skipped its question](../client-append-path.md#the-idle-writers-question) for as long as its spare's watch was open and had told of no loss. A watch on a machine without power
  stays open for minutes, and one on a frozen process for ever. Losses are accepted just when several machines have failed.
- **Fix.** The watch stands in for the question only until 4 s after the log last knew the writer. After that the writer asks, as it did in `110b5a70`.
- **The gap.** At first the limit was 5 s, and a script could have a loss accepted within that. A node watches a log fail for 2 s before it shows its loss, and again before it accepts it, so `switchyard accept-loss` takes 4 s, in any release.
  The Go client's `AcceptLoss` takes as long by waiting before it returns. A node that waited would outlast its callers' timeout. Only a program that calls the API by itself, and skips the preview, can still be quicker.
  An append that begins *during* the outage, within 4 s of its writer's last answer, may expire like a busy writer's.
- **Two runs.** Such an append is sent to a node that never answers. In one run the machines had already lost power. In the other they commit it, a reader gets it, and they lose power before any other node hears of it.
  The client and the surviving nodes see the same in both. To send it again as new would show that reader the entry twice, so `EXPIRED` is the true answer. A question before every append would only make the time for this shorter.
- **What is left.** A model checking those runs found that they cover only an append that was sent before the machines died. One that begins later could be kept back by a question, at a round trip for every append.
  That was not tried, nor was a wait at the node for a loss that a program accepts through the bare API. `TestAnAppendThatBeginsInTheOutageBeforeALossDoesNotExpire`, in `client`, is marked.
- **Options.** To keep the spare fresh with a request every 1.5 s would cost an idle fleet of 60,000 clients 40,000 messages a second. To ask after 2 s, as before, gave 3.4% of the headline's appends a second round trip.
  If that load's gaps are exponential, about 0.3% of them are over 4 s. That is an estimate, and was not measured.
- **Test.** `TestAnAppendAfterALossDoesNotExpireThoughTheSpareIsSilentlyDead` and `TestAnAppendJustAfterTheQuickestLossDoesNotExpire`, in `client`.
