# While replicas restart in turn, trims come late or not at all

Found later, a broken promise. **Fixed.**

- **How it showed.** `TestChaos` failed on a swamped machine: a trim did not come within a minute, though snapshots were written and the cursor had moved.
- **Cause.** A snapshot's writer moved the cursor first, which can take seconds, and only then asked for the trim. If it stopped in between, nobody asked.
  Also, a replica had the others put their snapshots off if it caught up for one `ReportInterval`, where the documents say five seconds. At 100 ms on a busy
  machine every start did, so each snapshot took four times the commands. And every start set the cursor again, which waits until the nodes have recorded it.
- **Fix.** The writer asks for the trim without waiting for the cursor. The log carries it out once the cursor moves, and every replica that starts moves it. A replica asks for time
  after five seconds, whatever the interval. A start leaves a cursor alone that is in place.
- **Tests.** `TestATrimOutlivesTheWriterOfItsSnapshot` and `TestAReplicaThatCatchesUpInUnderFiveSecondsPutsNoSnapshotOff`, in `replica`.
- **Cost.** One more call to the log for each snapshot.
