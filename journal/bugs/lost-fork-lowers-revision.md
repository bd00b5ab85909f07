# A forked database that loses its `db fork` falls to a thousandth of its revision

Found by models testing the clients and the copies, a wrong answer. **Fixed.** No release had it.

- **How it showed.** The segment with the fork's entry was lost. The revision fell from 1.8 × 10^18 to 2 × 10^15, and a resumed watch got neither a cancellation nor any event.
- **Cause.** A correction [goes by the fork's scale](fork-after-loss-lowers-revision.md) only if the state says that the database was forked, and only that entry said so.
- **Fix.** The log knows that it is a copy. If the state shows no fork of its own at a correction, the replicas wait for `db bump-revision`, which forks it again and moves every key.
- **Rejected.** A mark in the correction, which a replica of 0.2.0 would pass over, and so diverge. And to fork again unasked, which would shut 0.2.0 out of a database that it had forked.
- **Tests.** `TestTheRevisionRisesThoughTheEntryOfAForkIsLeftOut`, in `test/e2e`.
- **Cost.** One more command for the operator. A database that 0.2.0 forked asks too, at its next skip or loss.
