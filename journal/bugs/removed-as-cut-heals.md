# A sound member is removed in the moment after a cut heals

Found by a tester's reading, a loss of margin. **Fixed.**

- **How it showed.** Three nodes were cut apart for longer than `--repair-after`. Two were joined again half a second before the third, and had removed it by then, which left two voters.
- **Cause.** A new leader counts a node's absence from when its own link to that node went down, even if it was cut off itself.
- **Fix.** A leader removes nobody for staying away in the first 3 s after its election, or after a pause of its own.
- **Tests.** `TestNoMemberIsRemovedInTheMomentAfterACutHeals`, in `test/e2e`.
- **Cost.** After an election a dead member is replaced up to 3 s later.
