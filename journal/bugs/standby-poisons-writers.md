# Appends that a standby refused make later ones fail with UNKNOWN

Found by a model reviewing the code, a wrong refusal. **Fixed.**

- **How it showed.** Twenty appends without tokens were sent to a standby, which refused them. After the promotion, the first 13 appends failed with `UNKNOWN`.
- **Cause.** A node keeps writers of its own for such appends. It took the standby's refusal to have used a token, and kept the writer, which the promotion then expired. An accepted loss expires the kept writers too.
- **Fix.** The node keeps a writer only if the answer has used its token. If a writer has expired and the append has certainly not landed, the node sends it again under another.
- **Cost.** A tail check for each append that a standby refuses.
- **Tests.** `TestAppendsThatAStandbyRefusedFailNoneAfterItsPromotion` in `test/e2e`.
