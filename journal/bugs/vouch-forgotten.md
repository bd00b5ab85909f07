# A node forgets that an operator has vouched for its disk

Found by the test of the documents, a hang. **Fixed.**

- **How it showed.** After a restore from a lost majority, `node vouch` answered "vouched for c", and yet the log never went on. The nodes asked to be vouched for again.
- **Cause.** Each surviving node inherits witnesses of which most are gone, so it begins a new incarnation inside its process, two seconds after the restored store answers.
  An operator's word held for one incarnation. A script that vouched within those two seconds lost it, and had seen no restart.
- **Fix.** The word [carries over](../../internal/cluster/vouch/byhand.go) to the next incarnation if the last one ended only for want of witnesses. The process has kept the directory open, so the disk is the same.
  A restart of the process still ends the word, and a refutation still outweighs it.
- **Tests.** `TestAnOperatorsWordForADiskOutlastsTheLossOfItsWitnesses`, in `test/e2e`.
- **Cost.** None.
