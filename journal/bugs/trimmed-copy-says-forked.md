# A trimmed copy tells a reader of its source of a fork that never was

Found by a model testing standbys, a wrong answer. **Fixed.**

- **How it showed.** A reader of the source resumed at a standby, below its trim point. It got `FORKED` until the copy had dropped that segment, and `TRIMMED` afterwards.
- **Cause.** Below the trim point, the reader's ID was compared only with those of the copy's own segments.
- **Fix.** [The node reads the copied entry](../../internal/log/gateway/fork.go), which names the source's segment, as it does above the trim point.
- **Cost.** Such a reader waits for that read.
- **Test.** `TestAReaderOfTheSourceIsNotBeyondAForkInATrimmedStandby`, in `test/sim`.
