# The log after a promoted standby takes a leader that had been shut out

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** A standby was promoted, deleted and made again as a plain log. That began in generation 0, so the source's old leader wrote to it, and deposed its leader.
- **Cause.** A deleted copy handed on only what it had itself inherited, and neither its source's fences nor its promotion's generation.
- **Fix.** It hands on a generation beyond its own, its source's, and a promotion that may have followed either. That needs no read of the log.
- **Tests.** `TestTheLogAfterACopyIsBeyondItsPromotion`, in `internal/log/dedup`, and `TestTheLogAfterAPromotedStandbyShutsOutTheLeadersOfBoth`, in `test/e2e`.
- **Cost.** The log after any copy begins at generation 20,000 or more, so a leader that picks its own fences must name the generation that a tail check gives.
