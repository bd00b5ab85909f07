package configdb

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/configdb/internal/mvcc"
	"github.com/switchyard-log/switchyard/replica"
)

var forkTime = time.UnixMicro(1_800_000_000_000_000)

func applyFork(t *testing.T, store *mvcc.Store, operation op, position uint64, at time.Time) (revision int64) {
	m := &machine{store: store, writes: store.NewRun()}
	store.RaiseVersion(Version)
	store.Applying(position)
	require.NoError(t, m.apply(&replica.Command[result]{Position: position, Time: at, Data: appendNumbers([]byte{byte(operation)}, position)}).err)
	return store.Stats().Revision
}

// Release 0.2.0 wrote operation 20, and its replicas may run beside this build's. The numbers are those that it computes.
func TestTheForkOfAnEarlierReleaseGivesTheStateThatItGaveThen(t *testing.T) {
	store := mvcc.New()
	store.AddMember(mvcc.Member{ID: 1, Name: "live", URL: "http://live"})
	require.EqualValues(t, 1_801_000_000_000_801, applyFork(t, store, 20, 7, forkTime))
	require.EqualValues(t, uint64(0xbad47f1665c876f1), store.Digest())
}

// correct applies a correction that leaves out the entries before it.
func correct(t *testing.T, store *mvcc.Store, position uint64, at time.Time) (revision int64) {
	m := &machine{store: store, writes: store.NewRun()}
	require.NoError(t, m.Apply(&replica.Batch[result]{Correction: position, CorrectionTime: at}))
	return store.Stats().Revision
}

// A lost end moves the source's positions on by 2 × 10^12, and the copy is from before that.
func TestAForkPassesASourceThatHasSinceLostItsEnd(t *testing.T) {
	for name, forked := range map[string]bool{"the source was forked": true, "it never was": false} {
		source, before := mvcc.New(), int64(0)
		if forked {
			before = applyFork(t, source, opFork, 7, forkTime)
		}
		corrected := correct(t, source, 2_000_000_000_000, forkTime.Add(time.Second))
		require.Greater(t, corrected, before+100_000_000, "%s: the correction passes what a second's entries can have taken", name)
		require.Greater(t, applyFork(t, mvcc.New(), opFork, 7, forkTime.Add(time.Second+time.Millisecond)), corrected, name)
	}
}

func TestACorrectionInAForkGoesByPositionsWhileTheLogsTimeStandsStill(t *testing.T) {
	store, later := mvcc.New(), forkTime.Add(time.Hour)
	applyFork(t, store, opFork, 7, forkTime)
	first := correct(t, store, 1000, later)
	require.Greater(t, correct(t, store, 2000, later), first+1000*maxExpiries)
}

// The source may have gone on from the first fork for as long as the time stood still.
func TestAForkLeavesRoomThoughTheLogsTimeStandsStill(t *testing.T) {
	store := mvcc.New()
	first := applyFork(t, store, opFork, 7, forkTime)
	require.GreaterOrEqual(t, applyFork(t, store, opFork, 8, forkTime), first+1_000_000_000_000)
}
