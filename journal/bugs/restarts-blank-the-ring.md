# After 60 starts a holder disowns its intact ring

Found by a model testing the core, a stall. **Open.**

- **How it shows.** Three nodes and a witness lose power. The witness's process is started and killed 65 times, two replicas return, and the third stays off. The seal says that the witness "has lost its fourth copies", and the log waits for the third replica or for `node vouch`. Nothing is lost. With 10 starts it serves.
- **Cause.** [A ring's label](../ring.md) names its last 60 incarnations, and each start takes a place. The one that the open segment names falls off, and the ring then cannot prove that it has lost nothing of it.
- **Why [the memo's fix](failed-starts-use-up-memo.md) does not carry over.** A segment's first batch never goes to its holder, so an incarnation that has held nothing may still be named. And an entry's place in the label is what ties it to the blocks that it wrote.
- **Not tried.** Give each entry its boot's number, and let a start take the place of one that never joined the cluster. That needs one more write of the label after each join.
- **Test.** `TestARingAnswersForAnIncarnationThroughALoopOfStarts`, in `internal/storage/ring`.
