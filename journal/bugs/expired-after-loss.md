# After an accepted loss, a plain `Append` could get `EXPIRED` at once

SUITE4, a wrong answer. **Fixed.**

- **How it showed.** `TestNewMachinesTakeInTheLogsOfAnArchive` failed once in ten on a stalling machine. An append that began after the loss got `EXPIRED`, beside two false failovers.
- **Cause.** The loss makes the log forget every writer. A client takes a new one only if it knows that its batch has not landed, which nobody can say of a batch that was sent twice.
- **Fix.** The writer no longer waits to be told. If nothing that it sent in the last 2 s has been answered, which is the shortest outage that ends in a loss, it sends no new batch until it has asked whether the log knows it.
  The question is a batch that is out of sequence, on the writer's own stream, and cannot land. On `EXPIRED` the writer takes a new identity. A tail check was tried first: it needs a second connection and has no keepalives, so idle clients left a busy node.
  An append that was under way while the loss was accepted still gets `EXPIRED`, and rightly: it may be among what was lost.
- **Tests.** `TestAnAppendThatBeginsAfterAnAcceptedLossDoesNotExpire`, `TestAnAppendOnAStreamThatOutlivedAnAcceptedLossDoesNotExpire` and `TestAnAppendDoesNotExpireWithOneThatWasUnderWayInAnAcceptedLoss`, in `client`;
  `python/tests/test_expiry.py`; `TestAnAppendAfterAnAcceptedLossIsKnownNotToHaveLanded...`, in `test/sim`.
- **Attack.** A real loss and then a broken stream, in Go and Python. It held, where the earlier build got `EXPIRED`.
- **Cost.** An append of a writer without a name takes two round trips if it follows 2 s of idleness or of waiting. A writer whose answers all take over 2 s sends in rounds, and its appends take up to three times as long.
