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

func TestAForkPassesAnEarlierOneThatHasHadACorrection(t *testing.T) {
	const position, entriesSince = 1 << 40, 1000
	earlier := mvcc.New()
	forked := applyFork(t, earlier, opFork, position, forkTime)
	earlier.Leap(forkTime.UnixMicro(), beyondPosition(position+entriesSince+1))
	corrected := earlier.Stats().Revision
	require.Greater(t, corrected, forked+entriesSince*maxExpiries, "the correction passes what those entries can have taken")
	require.Greater(t, applyFork(t, mvcc.New(), opFork, 7, forkTime.Add(time.Millisecond)), corrected)
}

// The source may have gone on from the first fork for as long as the time stood still.
func TestAForkLeavesRoomThoughTheLogsTimeStandsStill(t *testing.T) {
	store := mvcc.New()
	first := applyFork(t, store, opFork, 7, forkTime)
	require.GreaterOrEqual(t, applyFork(t, store, opFork, 8, forkTime), first+1_000_000_000_000)
}
