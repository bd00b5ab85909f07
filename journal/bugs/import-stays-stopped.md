# An import that has met a stop says "the log is stopped" for good

Found by a model testing the clients, a wrong message. **Fixed.**

- **How it showed.** `append --writer` ran while its log was stopped. After `log reset-fence`, each rerun failed at the same line, and said that the log was stopped.
- **Cause.** A failed condition uses up its token, and the command showed that old answer as the log's present state.
- **Fix.** The command checks the tail. If the log has gone on, it says so, and gives the line and the `--sequence` from which to go on.
- **Tests.** `TestAnImportThatMetAStopIsToldHowToGoOnAfterIt`, in `test/e2e`.
- **Cost.** The same command still fails, and the operator must run the one that it describes.
- **What was weighed.** A stop could use no token. But a delayed copy of the refused append would then land after the reset, though its caller had been told `FENCED`, which is final.
