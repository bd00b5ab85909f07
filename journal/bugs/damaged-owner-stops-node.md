# A damaged `segments/owner` stops its node at every start

Found by a model testing the core, a crash. **Fixed.**

- **How it showed.** With that file zeroed, the node said that its segments were another node's, and exited.
- **Cause.** The file was believed, though it has no checksum.
- **Fix.** If the label beside it has this disk's random identity, the file is written again. Otherwise the segments may well be another node's, and are refused.
- **Test.** `TestADamagedOwnersFileIsMendedOnlyIfTheLabelIsThisDisks` in `node`.
