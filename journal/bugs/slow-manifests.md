# When every disk is slow, no node is admitted and no archived segment is deleted

Found later, a hang. **Fixed.**

- **How it showed.** In the simulator, with 1.5 s for each fsync and a log being written, a new node took no copies, and trimmed segments stayed in the archive and in the `etcd` protocol.
- **Cause.** Both wait for other nodes to save their manifests, for a fixed second. Under load each manifest differs from the last, so no attempt found one saved already.
- **Fix.** A deletion falls back on the wait that grows, as a trim's does. An admission's later attempts overlap, and each may take 10 s.
- **Tests.** `TestANodeIsAdmittedAndASharedSegmentDeletedThoughEveryManifestIsSlowToSave`, in `test/sim`.
- **Attack.** A cursor, a trim or a policy still got `UNKNOWN` from one slow second, of the disks or of the store, as a test of `httpapi` did on a busy machine.
  They now begin new rounds for 2.5 s: `TestTheFirstAttemptAtACursorOutlastsASlowMoment`.
- **Cost.** While two nodes cannot save, those calls take 3 s or more to say so.
