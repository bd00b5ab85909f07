# Followers stay seconds behind while the sequencer is cut from the stripe servers

Found by a model that ran heavy loads under faults, a stall. **Fixed.**

- **How it showed.** On five nodes, the sequencer lost its links to the two that held no copy. Appends stayed prompt, but heavy followers kept falling over 3 s behind. One cut link did no harm.
- **Cause.** Both nodes were up, so every node went on naming them as the only stripe servers. They heard of no commit. A reader gave up on them, read by one stream, and was sent back at once.
- **Fix.** [A node that says that it cannot reach the sequencer is not named](../../internal/log/gateway/stripes.go), so the replicas take its place. That does not apply to a sequencer that is lost, or every failover would move the readers.
- **Gain.** Three runs each by turns with `fcf9d654`, on 32 quiet cores, at 20,000 appends a second with three readers. From 10 s after the cut, the worst lag fell from 3.8, 3.0 and 3.7 s to under 0.05 s in each. The cut itself still costs about 0.5 s, once.
- **Test.** `TestReadersTurnToTheReplicasWhileTheSequencerIsCutFromTheOtherNodes`, in `test/sim`.
