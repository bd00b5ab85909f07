# While the spares are short of room, a damaged copy is not mended from an intact one

Found by a model testing the core, a loss. **Fixed.**

- **How it showed.** One of a segment's three nodes was dead, and the spares had room for appends but not for repairs. The second copy was damaged, and twelve scrubs later the third. Four of six entries could then not be read.
- **Cause.** A segment that needs a new copy is mended as part of that move, which gave up at its check of room before it had filled anything.
- **Fix.** If that check fails and the segment is not whole, the copies that it has are filled all the same.
- **Tests.** `TestDamageIsMendedThoughTheSpareIsShortOfRoom`.
