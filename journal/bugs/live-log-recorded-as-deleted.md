# A log that goes on as its restore ends is recorded as deleted

Found by the simulator, an outage. **Fixed.**

- **How it showed.** In seed 550000010764 the store was lost twice within a second or so. The second restore disabled a log "because its deletion had been asked for", though nobody had asked.
- **Cause.** A round of the recorder listed the chains, waited for the cursors, and only then asked whether a restore was under way. A log that went on during that wait was still recovering in the list, and so got no record.
  With the restore over, a log without a record counts as deleted. The manifest said so until its next save, which the second loss of the store came before.
- **Fix.** The chains and the state of the restore are read at one moment.
- **A wrong guess.** The seed was first put down to the simulated operator, who neither confirms nor deletes such a log. But that operator never deletes this one.
- **Test.** `TestALogThatGoesOnAsTheRestoreEndsIsNotRecordedAsDeleted`, in `internal/recovery`. It cost nothing.
