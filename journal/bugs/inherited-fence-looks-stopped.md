# After the fence 2^64 − 2, the next log of the name looks stopped

Found by models testing the clients and reviewing the design, a wrong answer. **Fixed.**

- **How it showed.** The new log showed the stop and took appends. A database refused to start there.
- **Cause.** Clients are shown one more than an inherited fence, and only the stop itself began a new generation.
- **Fix.** So does the highest fence that an append can reach. A log that has inherited that fence from 94f429be shows it as it is, and needs a reset before it can have a leader.
- **Tests.** `TestWhatTheNextLogOfANameInherits` and `TestNoInheritedFenceIsShownAsAStop`, in `internal/log/dedup`.
- **Cost.** None.
