# A late retry with a token landed a second time

LIM4, a wrong answer. **Fixed.**

- **How it showed.** An `Idempotency-Key`, or a rerun of `append --writer`, landed again once the log had forgotten it: after ten minutes and some 48,000 other keys,
  or at once after `accept-loss`. A first attempt that lay in a paused node did that to a client whose own retry was prompt.
- **Cause.** The table took a name that it had dropped for a new one, unless it came with an old epoch. A key could carry none, and the clients gave a named writer a fresh one in each process.
- **Fix.** The table keeps a 64-bit fingerprint of each name that it forgets, for each principal, and in its checkpoint. A stranger without an epoch is `EXPIRED` if it is among them.
  Beyond a million a principal's are given up, and so are everyone's across an accepted loss, since a name may have been used in what was lost. A new name then needs an epoch, which
  a key may now carry. The clients give a named writer an epoch of their own only once it is past every token that an earlier run used. A set was chosen over a Bloom filter, which would refuse fresh keys by chance.
- **Tests.** The five of `test/e2e/late_retry_test.go`; `fingerprints_test.go` and the model in `internal/log/dedup`; `python/tests/test_expiry.py`. The simulator's writers now go without an epoch under short windows too.
- **Cost.** Up to 52 MiB of memory for a log, and 9 bytes in each checkpoint for each name. A checkpoint that has fingerprints cannot be read by an older node.
  A program that restarts after its name is forgotten gets `EXPIRED` even for tokens that it has never sent, until it gives an epoch. Names that were forgotten before the upgrade have no fingerprint.
- **Attack.** The table and both clients' epochs were traced, and the model's writers now renew theirs. That found [a token that landed twice](renewed-epoch-replays.md), and [fresh keys refused for good](idle-keys-fill-memory.md).
