# After 60 starts a holder disowns its intact ring

Found by a model testing the core, a stall. **Fixed.**

- **How it showed.** Three nodes and a witness lose power. The witness's process is started and killed 65 times, two replicas return, and the third stays off. The seal says that the witness "has lost its fourth copies", and the log waits for the third replica or for `node vouch`. Nothing is lost. With 10 starts it serves.
- **Cause.** [A ring's label](../ring.md) names its last 60 incarnations, and each start takes a place. The one that the open segment names falls off, and the ring then cannot prove that it has lost nothing of it.
- **Why [the memo's fix](failed-starts-use-up-memo.md) does not carry over.** A segment's first batch never goes to its holder, so an incarnation that has held nothing may still be named. And an entry's place in the label is what ties it to the blocks that it wrote.
- **Fix.** Every thirtieth start holds its place only on trial, and the next start takes that very place. The trial ends, with one write of the label, once the node sees a segment name it as holder or gets a batch.
  So a loop of crashes uses up 30 places at most. The count is in four bytes of the label that were unused. Earlier releases write zero there, which only ends a trial.
- **Rejected.** Putting every start on trial. A node that died just as a segment named it would then be blank after one restart, and each start would cost one more sync.
- **Cost.** One sync in thirty starts. That same short window is open in those starts. The path of an append gains one comparison in the holder for each group.
- **Tests.** `TestARingAnswersForAnIncarnationThroughALoopOfStarts` and `TestAnIncarnationThatIsNeededAfterALoopOfStartsKeepsItsPlace`, in `internal/storage/ring`.
