# When every disk is slow, handovers go round for ever and the log serves nothing

CORE6, a hang. **Fixed.**

- **How it showed.** Five nodes whose fsyncs all took 800 ms served until the first handover. Then no append was answered, and
  45 successors were tried in a minute. Three nodes stopped at 1.6 s. With three fsyncs in series it began at once.
- **Cause.** A begin and an open segment were both given up after a fixed 1.5 s, for a segment that was no faster. Behind that stood
  other fixed limits: a replica's write, a witness's receipt, a lagging replica, a gateway's patience, and a disk's own verdict that it had hung.
- **Fix.** Each node already reports its fsyncs. While most are slower than 187 ms, `health.Table.Stretch` lengthens all those limits in proportion, which keeps
  their order. A minority of slow disks stretches nothing. For a loglet that is slow for another reason, each begin that times out gives the next 1.5 s more, up to 4.5 s, and the segment
  keeps that until a commit is quick again.
- **Tests.** `TestALogFailsOverWhileEveryDiskIsSlow`, in `test/e2e`. `TestALogServesOnStorageThatIsSlowForEveryNode`, which now also loses the sequencer and goes up to 2 s,
  and `TestALogServesThoughEveryCommitOutlastsAStall`, in `test/sim`.
- **Cost.** While most disks are slow, a hung one is noticed later, in the same proportion. It takes three fsyncs to measure a slowdown, in which handovers may still fail.
  The metadata store's own timeouts [came later](store-on-slow-disks.md).
- **Attack.** Read for a hung minority, or one long pause, that stretches the timeouts. Neither does: only the median of finished fsyncs counts.
