# A deleted log's leader leads the next log of that name too

Found by two models testing the clients, a loss and a wrong answer. **Fixed.**

- **How it showed.** A log was deleted and made again while its leader lived. With Python's `log.append(a, fence=term.fence, generation=term.generation)`, both leaders then wrote for ever. The leader example issued invoices twice, and a SQLite leader overwrote a row that the new database had committed.
- **Cause.** A term did not name its log, and every new log begins at fence 0 in generation 0. [An earlier fix](pipeline-enters-next-log.md) covered only a pipeline that had already sent something.
- **Fix.** A client remembers, for each generation, the highest fence that it has won and in which log. It sends any other log such a batch with a generation that no log reaches, so the answer is `FENCED`. If it leads the next log too, it begins above those fences, which keeps its own terms apart.
  Go's `Lead` now honours `Only`. Rust has `Log::only`, which keeps the SQLite example's reads, trims and terms to one log.
- **Attack.** At first the batch kept that generation when its writer moved on to the next log, so that log's rightful leader was `FENCED`. It is now decided for each log: see the case `fence/term-of-next-log`.
- **Rejected.** A log's ID in `Term`, which programs that copy the two numbers would not pass on. And a random first generation, which would fence every program that names none.
- **Scope.** The fix is in the client that called `Lead`. A program that makes its own fences, or hands a term to another process, must keep to one log by its ID.
- **Tests.** The conformance case `fence/term-of-deleted-log`, `TestTheLeaderOfADeletedLedgerLeavesTheNextAlone` and `a_handle_on_only_one_log_spares_the_next`.
- **Cost.** A client that has led a deleted log cannot use fences of its own choosing in the next one unless they are above its old terms.
