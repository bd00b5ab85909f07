# An idle writer whose spare had lost power got `EXPIRED` after an accepted loss

Found in a review, a broken promise. **Fixed.** A gap of five seconds remains, as below. No release had the bug.

- **How it showed.** The machines of both of a client's connections lose power, and an operator accepts the loss of a log's end. The client's next `Append` goes to a dead node, is sent again elsewhere,
  and fails with `EXPIRED`. Nothing lands twice, but a plain `Append` is promised not to expire so soon, and in `110b5a70` it landed.
- **Cause.** An idle writer [skipped its question](../client-append-path.md#the-idle-writers-question) for as long as its spare's watch was open and had told of no loss. A watch on a machine without power
  stays open for minutes, and one on a frozen process for ever. Losses are accepted just when several machines have failed.
- **Fix.** The watch stands in for the question only until 5 s after the log last knew the writer. After that the writer asks, as it did in `110b5a70`.
- **What is left.** The outage, the operator's acceptance and the append would all have to fall within those 5 s, with both nodes silent. A script that asked for the acceptance at once after a kill took about 5 s, in two runs,
  but no rule of the nodes sets that time. To close the gap, the nodes would have to hold an acceptance back until the outage is that old.
- **Options.** To keep the spare fresh with a request every 1.5 s would cost an idle fleet of 60,000 clients 40,000 messages a second. To ask after 2 s, as before, gave 3.4% of the headline's appends a second round trip.
  If that load's gaps are exponential, about 0.1% of them are over 5 s. That is an estimate, and was not measured.
- **Test.** `TestAnAppendAfterALossDoesNotExpireThoughTheSpareIsSilentlyDead`, in `client`.
