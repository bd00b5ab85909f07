# A restore deletes the archived segments of another past

Found by [the stories of restores](../restore-stories.md), a loss. **Fixed.**

- **How it showed.** A cluster and its clone had each archived segments of their own. The one that had got further was restored, and after `take-archives` it deleted the other's. Either may be the live one.
- **Cause.** The rebuild took every segment that its chain lacks for one that had been trimmed or sealed as empty.
- **Fix.** Only a segment that has committed is ever archived. So one that the chain lacks is listed under `given-up`, unless it comes before the chain's first and its deletion had been announced.
- **Tests.** `TestAnArchivedSegmentOfAnotherPastIsSetAside`, in `internal/recovery`, and story 28.
