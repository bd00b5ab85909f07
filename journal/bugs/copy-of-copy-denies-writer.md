# A copy of a copy tells the first log's writers NO_SUCH_LOG

Found by a model checking the documents' claims, a wrong answer. **Fixed.**

- **How it showed.** A copy of a copy took the first log's name. A writer of the first log got `NO_SUCH_LOG`, which says that its append is not in the log, though it had been copied there. An entry that was sent again could appear twice.
- **Cause.** A copy knows only the ID of the log that it was made from. The node and the clients took every other ID for that of an unrelated log.
- **Fix.** In a copy, a writer that began in any other log gets `EXPIRED`, which leaves open whether its append is there. The node and the Go, Rust and Python clients have the same rule.
- **Cost.** A writer of an unrelated log whose name a copy has taken may get `EXPIRED` too. A node says `NO_SUCH_LOG` only if its cluster still has every log that the copy descends from. A client that notices the change by itself cannot tell.
- **Rejected.** A list of ancestors in each copy. The copies and backups that exist have none, so they would have kept the wrong answer.
- **Tests.** `expiry/copy-of-copy` in `test/conformance`, and `TestACopyDeniesDescentOnlyIfItsWholeLineIsKnown` in `test/sim`.
