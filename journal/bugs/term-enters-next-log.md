# A deleted log's leader leads the next log of that name too

Found by two models testing the clients, a loss and a wrong answer. **Fixed.**

- **How it showed.** A log was deleted and made again while its leader lived. With Python's `log.append(a, fence=term.fence, generation=term.generation)`, both leaders then wrote for ever. The leader example issued invoices twice, and a SQLite leader overwrote a row that the new database had committed.
- **Cause.** A term did not name its log, and every new log begins at fence 0 in generation 0. [An earlier fix](pipeline-enters-next-log.md) covered only a pipeline that had already sent something.
- **Fix.** A client remembers, for each generation, the highest fence that it has won and in which log. It sends any other log such a batch with a generation that no log reaches, so the answer is `FENCED`. If it leads the next log too, it begins above those fences, which keeps its own terms apart.
  Go's `Lead` now honours `Only`. Rust has `Log::only`, which keeps the SQLite example's reads, trims and terms to one log.
- **Attack.** At first the batch kept that generation when its writer moved on to the next log, so that log's rightful leader was `FENCED`. It is now decided for each log: see the case `fence/term-of-next-log`.
- **Rejected.** A log's ID in `Term`, which programs that copy the two numbers would not pass on. And a random first generation, which would fence every program that names none.
- **Second fix.** That covered only the client that had called `Lead`. A review by a model showed a writer with a fence of its own choice write to the next log, and depose its leader.
  A deletion now reads the log's last fence from the sealed segment, and leaves it in the name's tombstone. [The next log](../../internal/meta/chain/inherited.go) begins in that generation, and refuses the fences from 1 to that one.
  The clients keep their memory, which covers a cluster below version 4, and a name whose tombstone a restore has lost.
- **Rejected for that.** To ask the sequencer before the seal misses a fence that is raised in between, and after the seal it may be dead. To start the new log at the old fence shuts out every plain append.
  To let "no fence" count as the lowest accepted one keeps a leader with exactly that fence from shutting plain appends out. To report fence 0 leaves the `Lead` of released clients refused for ever.
  To hand on the generation of a lost end would keep the next log's own lost end from raising it.
- **Attack on that.** A model that tested it found two ways in. A log that was deleted before its first record handed on generation 0, since a first segment notes none, and so undid what it had inherited.
  And after a lost end the next log began one generation on, which is where a leader is whose reset was lost with that end. It now skips as many generations as a promotion does.
- **Tests.** `inherited_fence_test.go` in `test/e2e`, the conformance case `fence/term-of-deleted-log`, `TestTheLeaderOfADeletedLedgerLeavesTheNextAlone` and `a_handle_on_only_one_log_spares_the_next`.
- **Cost.** A deletion reads one more batch, or more if the last ones were all refused. Deleting a log no longer cures a fence that was raised too far: `log reset-fence` does.
