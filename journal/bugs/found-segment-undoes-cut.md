# A missing segment that is found undoes the accepted loss before it

Found in a review, a wrong answer. **Open.**

- **How it shows.** A restored log lacks a segment, and the one before that has lost its end. The operator accepts the earlier loss, and not yet the later. Then the copies of both return, while the log is still recovering.
  A position that answered `LOST` now has its entry again. That is the entry which was appended there, and nothing is lost. But a reader that went past the gap has missed what a later reader gets.
- **Cause.** The segment that is found says where the one before it ended, and `walk.previous` follows that link. The manifests have no relink for it, since it was a stand-in at the time of the cut.
- **Why the end is not simply kept.** The link may lie beyond the commit point at which the stand-in began. Keeping the cut would then give up entries whose loss nobody has accepted.
  Refusing the cut until the later loss is accepted, as `endSettled` does for holes, would close it. But `log accept-loss` goes in the log's order, and would have to change.
- **The way out.** Accept both losses before any missing machine or archive returns.
- **Not tried.** Whether the log can stall if only the later segment returns, and whether a second restore without a backup keeps such a cut.
- **Test.** `TestACutStaysWhenTheMissingStretchBehindItIsFound`, in `internal/recovery`.
