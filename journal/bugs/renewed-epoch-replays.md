# A named writer that renewed its epoch repeated a token of its earlier run

Found later, a wrong answer. **Fixed.**

- **How it showed.** A program restarted, and went on from token 0. Token 1 of its earlier run then arrived from a paused node, and landed. The program was idle until the log had
  forgotten it, and its own token 1 landed again. So did a key that was first sent without an epoch, and then with one from before that.
- **Cause.** A client takes a fresh epoch for an idle writer that is past all the tokens which were used when it began. The table believed any fresh epoch, and judged an old one only by the epochs that the writer had given.
- **Fix.** A fingerprint goes with the writer's next sequence number, and a lower one is `EXPIRED` whatever its epoch. A forgotten name expires every epoch from before its last append.
  Where a principal's fingerprints have been given up, the log cannot check an epoch. So a client takes its epoch first, then asks the log how far the name has gone, and keeps the epoch only if the log knows the name
  and has not had the next token. A token that lands later still expires that epoch. Otherwise the writer goes without one, and is `EXPIRED` unless its name is new. No clock has a part in that.
  To fence earlier runs, as a Kafka producer does, would have let more writers go on, for a new kind of record and a write at every start.
- **Tests.** `TestARestartedWriterDoesNotRenewItsWayPastALateToken` and `TestAFreshEpochDoesNotMakeAForgottenTokenNewWhereNoFingerprintsAreKept`, in `test/e2e`; `fingerprints_test.go` and the model in `internal/log/dedup`; `python/tests/test_expiry.py`.
  The second was a test of the table alone, which cannot tell a client's own epoch from a caller's word. It now runs the client, against a log that has had a loss accepted.
- **Attack.** Late tokens in Python, with and without fingerprints, and across an upgrade. The new client held. That of 0.1.0 still has the bug, since a node cannot tell its epoch from a caller's: upgrade it before you accept a loss.
- **Cost.** A byte or so in a checkpoint for each name. A forgotten name cannot count from 0 again. On a log that needs epochs, a running named writer that the log has forgotten, as it does all at an accepted loss,
  gets `EXPIRED` until its program reads the log and makes a writer with an epoch. A restart of that program needed one already.
