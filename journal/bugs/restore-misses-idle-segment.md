# A restore asks for an accepted loss because a segment with no entries is gone

Found by [the stories of restores](../restore-stories.md), a false refusal. **Fixed.**

- **How it showed.** Story 18 failed about one run in twelve. Its last restore had every entry, but left an idle log read-only, "because no copy was found of some entries from position 1 on".
- **Cause.** An idle log gets a segment with no entries at each failover. An earlier restore had lacked the machines of two such segments, and had rightly gone on without them.
  The last restore was given a backup from before that, which still named the first. The walk found no copy of it, and called it missing. Whether any copy was left depended on where the segments had been placed.
- **Fix.** A segment with no entries is never missing. The chain does without it, and the walk goes on from its link.
- **A first fix that was wrong.** It crossed the segment like a stretch of which nothing is known. That throws away the link, which may be the only proof of the last entries of the segment before.
- **Tests.** Those of `internal/recovery/entryless_test.go`.
