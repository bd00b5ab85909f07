# A long `append --writer` with a condition could not be run again

CLT10, a broken promise. **Fixed.**

- **How it showed.** With `--fence` or `--expect-tail`, once more than 4,096 lines had landed, every later run failed at line 1 with "its position is forgotten".
  The rest of the input was never appended. Nothing landed twice.
- **Cause.** The command took a forgotten answer for a failure, since it might have been a refusal.
- **Fix.** At the first forgotten answer it asks the log whether any condition of this writer has failed, which the log remembers for as long as the writer.
  If none has, it prints the dash and goes on. It asks without conditions too, since such a line may have been fenced.
- **Tests.** `TestALongConditionalImportCanBeRunAgain` and `TestARerunDoesNotTakeAForgottenRefusalForALineThatLanded`, in `test/e2e`.
- **Cost.** One more call in such a run.
