# A missing segment that is found undoes the accepted loss before it

Found in a review, and shown on real processes by a model testing the operator's tools. A wrong answer. **Fixed.**

- **How it showed.** A restored log lacked a segment, and the one before that had lost its end. The operator accepted the earlier loss, and not yet the later. Then the copies of both returned.
  A position that had answered `LOST` had its entry again. If the nodes had set those copies aside meanwhile, a read there waited for ever.
- **Cause.** The segment that is found says where the one before it ended, and `walk.previous` follows that link. The manifests had no relink for it, since it was a stand-in at the time of the cut.
- **Why the end is not simply kept.** The link may lie beyond the commit point at which the stand-in began. Keeping the cut would then give up entries whose loss nobody has accepted.
- **Fix.** Nothing of a segment is given up while a stand-in follows it, as was already so for holes. `log accept-loss` shows the two losses as one range, and gives up the stand-in first.
  Every cut is then followed by a segment that has a relink, so [the code that carried a cut from round to round](rebuild-undoes-entryless-cut.md) is gone.
- **Cost.** The operator cannot give up the earlier positions and wait for the later. That would only have moved the point at which readers wait.
- **Tests.** `internal/recovery/cut_test.go`, and `TestAcceptLossGivesUpAMissingStretchAheadOfTheSegmentBeforeIt` in `cli`.
