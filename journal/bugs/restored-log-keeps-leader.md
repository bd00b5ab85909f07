# At cluster version 2, a restored log keeps its generation through an accepted loss

Found by a model testing the copies, a wrong answer. **Open.**

- **How it showed.** A log was restored from a backup whose source had lost its end. When the restored log lost its own end, a deposed leader's append landed. 0.2.0 does the same, and cluster version 3 does not.
- **Cause, by reading.** The restored log's generation is already as high as its own gap would make it, and `catchUp` compares it with the tail after that gap.
- **Left to try.** Compare it with the tail before the gap. No fix has been tried. At that version, the restore of a fork that was taken before a gap is refused for the same reason, which 0.2.0 allowed.
- **Test.** `TestALogThatIsRestoredAcrossAGapBeginsAGenerationAtItsOwnLoss`, which is marked.
