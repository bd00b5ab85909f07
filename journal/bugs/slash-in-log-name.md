# A log's name with a slash leaves a node unable to read the metadata store

SEC2, a hang. **Fixed.**

- **How it showed.** A token with `read:orders*` called with the name `orders/ID` while a node was paused now and then. That node then served no tail
  check of the log and made no log, until it was restarted.
- **Cause.** The name went to the store unchecked, and read the log's segments without their head. The mirror kept them for the next head, which they
  did not fit. One failure to apply a change left the watch deaf for good, and the stray segments made every later read fail too.
- **Fix.** `Logs.Latest` and `Store.Refresh`, through which every call reaches the store, refuse a bad name as `INVALID`. A failure to apply a change
  ends the watch, and the mirror starts again. If a head does not fit what was staged for it, the mirror drops that and reads everything.
- **Tests.** `TestANameWithASlashLeavesTheMirrorSound`, `TestAMirrorThatFailsToApplyAChangeStartsAgain` and
  `TestAMirrorDropsWhatIsStagedIfAHeadDoesNotFitIt`, in `internal/meta/metastore`. `TestALogNameWithASlashDoesNotWedgeANodeThatWasPaused`, in
  `test/e2e`.
- **Cost.** A name that no log can have gets `INVALID` from every call, where some said `NO_SUCH_LOG`.
