# One clock that is behind has archived segments deleted at once

Found by a model testing the core, a broken promise. **Fixed.**

- **How it showed.** One of three nodes had a date a month behind, and another was down during a trim. The notices in the archive were dated a month ago, and the objects went as soon as the third node returned.
- **Cause.** While no majority of the clocks agreed, a notice was dated by the node's own. It was later compared with the majority's time.
- **Fix.** [No notice is given or looked at](../../internal/control/repair/notice.go) until a majority agrees on the time. A purge does not wait for that.
- **Cost.** Deletions from archives wait while the clocks disagree.
- **Test.** `TestAClockThatIsBehindShortensNoNotice` in `internal/control/repair`.
