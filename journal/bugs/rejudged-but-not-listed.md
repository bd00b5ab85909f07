# Some commands are judged again without being listed

Found by a tester, a wrong answer. **Fixed.**

- **How it showed.** By reading, and then in tests. A skip that took back an earlier one, which the replicas had obeyed, listed nothing from before that earlier correction. And a command that had landed behind a lost end was left off every later list too, although it had been applied since. No release had these lists.
- **Cause.** The list began at the first entry that was newly left out, and ignored those that were brought back. The exemption behind a lost end had no end.
- **Fix.** The list begins at the first entry that is left out or brought back. The exemption holds only while one correction follows the command.
- **Tests.** `TestTakingBackASkipThatWasObeyedListsTheCommandsBehindItsEntry` and `TestACommandBehindALostEndIsListedForALaterCorrection`, in `replica`.
