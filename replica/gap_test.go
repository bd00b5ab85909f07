package replica_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// A fragile database can have its log put on some nodes, which are then lost.
type fragile struct {
	*database
	nodes operated
	// The log has a replica on each node that is safe, or on each that is doomed.
	safe, doomed []string
	// segmentBytes is the size at which secure segments roll.
	segmentBytes uint64
}

// An operated cluster has an operator, who vouches for the disks that it restarts. A log's only replica waits for that while a node is down.
type operated struct {
	*switchyardtest.Cluster
	t *testing.T
}

func (c operated) Restart(names ...string) {
	c.Cluster.Restart(names...)
	for _, name := range names {
		require.Eventually(c.t, func() bool { return c.Client().VouchNode(c.t.Context(), name) == nil }, time.Minute, 10*time.Millisecond)
	}
}

// newFragile makes a log with one replica, so that a loss takes only one node.
func newFragile(t *testing.T, config replica.Config) *fragile {
	return newFragileOn(t, config, []string{"n1"}, []string{"n4"})
}

// newFragileOn starts the three initial members, which keep the metadata store's majority, and the doomed nodes after them.
func newFragileOn(t *testing.T, config replica.Config, safe, doomed []string, options ...switchyardtest.Option) *fragile {
	nodes := switchyardtest.Start(t, append(options, switchyardtest.Nodes(3+len(doomed)))...)
	if config.RecoveryDelay == 0 {
		config.RecoveryDelay = 200 * time.Millisecond
	}
	layout := &api.Layout{Replicas: uint32(len(safe)), Nodes: safe}
	return &fragile{database: newDatabaseWith(t, nodes.Client(), config, layout), nodes: operated{nodes, t}, safe: safe, doomed: doomed}
}

func isOn(segment *api.Segment, nodes []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(segment.GetNodes())), nodes)
}

func (db *fragile) swap(layout *api.Layout) {
	db.await("a swap", func() bool {
		segment, _ := db.config.Log.Swap(db.ctx, layout, client.Confirmed)
		return isOn(segment, layout.Nodes)
	})
}

// expose sends what is appended from now on to the doomed nodes alone, until secure.
func (db *fragile) expose() {
	db.swap(&api.Layout{Protocol: "quorum", SegmentBytes: 1 << 30, Nodes: db.doomed, Pin: new(true)})
}

// secure seals what is on the doomed nodes, and leaves it there.
func (db *fragile) secure() {
	db.swap(&api.Layout{SegmentBytes: db.segmentBytes, Nodes: db.safe, Pin: new(false)})
}

// lose kills the doomed nodes, and accepts the loss of each segment that was there alone. There may
// be several, since a segment can roll while it is exposed.
func (db *fragile) lose() (lost [][2]uint64) {
	db.nodes.Kill(db.doomed...)
	chain, err := db.config.Log.Chain(db.ctx)
	require.NoError(db, err)
	for _, segment := range chain.Segments {
		if !isOn(segment, db.doomed) || segment.End != nil && *segment.End <= chain.TrimPoint {
			continue
		}
		db.await("the loss is accepted", func() bool {
			answer, err := db.config.Log.AcceptLoss(db.ctx, segment.Number, 0)
			if err == nil {
				lost = append(lost, [2]uint64{answer.From, answer.To})
			}
			return err == nil
		})
	}
	return lost
}

// awaitServing waits out the recovery of replicas that ran through a loss.
func (db *database) awaitServing(members ...member) {
	for _, m := range members {
		db.await("the replica serves", func() bool { return m.Sync(db.ctx) == nil })
	}
}

func TestWithNoSnapshotsReplicasGoOnFromWhatTheLogStillHas(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{})
	d := &disk{tally: new(tally)}
	live, early := db.start(new(tally)), db.startDisk("d", d)
	live.add(3)
	db.expose()
	early.add(2)
	early.Close()
	live.add(2)
	db.lose()

	fresh := db.startVouchedFor()
	db.awaitServing(live)
	fresh.add(1)
	db.requireAlike(4, live, fresh, db.startDisk("d", d))
	require.Equal(t, 1, fresh.tally.corrections)
}

func TestReplicasApplyWhatIsLeftBetweenTheHolesOfASegment(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{})
	first := db.startAs("first", new(tally))
	both := []string{"n1", "n4"}
	db.swap(&api.Layout{Protocol: "striped", Stripes: 2, Nodes: both, Pin: new(true)})
	first.add(40)
	first.Close()
	db.swap(&api.Layout{Protocol: "quorum", Nodes: db.safe, Pin: new(false)})
	db.nodes.Kill(db.doomed...)
	chain, err := db.config.Log.Chain(db.ctx)
	require.NoError(t, err)
	for _, segment := range chain.Segments {
		db.await("the loss is accepted", func() bool {
			if segment.End != nil {
				_, err = db.config.Log.AcceptLoss(db.ctx, segment.Number, 0)
			}
			return err == nil
		})
	}

	a, b := db.startVouchedFor(), db.start(new(tally))
	require.Greater(t, a.count(), 2, "only the commands before the first hole are left")
	require.Less(t, a.count(), 40)
	db.requireAlike(a.count(), a, b)
}

func TestReplicasSaveWhatTheLogHasLost(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true, RecoveryDelay: 2 * time.Second})
	d := &disk{tally: new(tally)}
	slow := func() *tally { return &tally{onWriting: func() { time.Sleep(db.config.RecoveryDelay) }} }
	a, b, early := db.start(slow()), db.start(slow()), db.startDisk("d", d)
	a.add(3)
	db.expose()
	early.add(2)
	early.Close()
	a.add(2)
	require.Equal(t, 7, b.count())
	db.lose()
	db.await("both have come to the gap", func() bool { return a.Trust().Err() != nil && b.Trust().Err() != nil })

	db.vouchOnceAlike(4)
	restarted, fresh := db.startLater("d", d), db.start(new(tally))
	db.awaitServing(a, b)
	db.requireAlike(7, a, b, fresh, restarted())
	// Any one of them may restore a snapshot from after the correction, in place of applying that.
	require.Equal(t, 1, max(a.tally.corrections, b.tally.corrections, fresh.tally.corrections))
	for _, m := range []member{a, b} {
		require.True(t, m.tally.corrections == 1 || m.tally.restored == 7, "%d corrections, and a snapshot of %d", m.tally.corrections, m.tally.restored)
	}
}

func TestAStateThatNobodyConfirmsIsNotChosen(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir())})
	a, b := db.start(new(tally)), db.start(new(tally))
	a.add(3)
	db.expose()
	a.add(2)
	chosen := a.snapshot()
	b.Close()
	a.add(2)
	db.lose()
	db.awaitWaiting("")
	require.Equal(t, 1, db.snapshotCount())
	a.Close()
	started := db.startLater("next", &disk{tally: new(tally)})
	db.vouchFor("next")
	next := started()
	db.requireAlike(5, next)
	next.Close()

	// A replica that lacks the chosen snapshot says so, and does not choose again.
	shared := db.config.Snapshots.(blob.Directory)
	own := t.TempDir()
	db.config.Snapshots, db.config.Cursor = blob.Directory(own), "own"
	_, err := replica.Start(db.ctx, new(tally), db.config)
	require.ErrorIs(t, err, replica.ErrNoSnapshot)
	paths, _ := filepath.Glob(filepath.Join(string(shared), "snapshot-*"))
	require.ErrorContains(t, err, filepath.Base(paths[0]), "the snapshot at %d", chosen)
	require.NoError(t, os.CopyFS(own, os.DirFS(string(shared))))
	db.requireAlike(5, db.start(new(tally)))
}

func TestASingleReplicaKeepsWhatTheLogHasLost(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true, SingleReplica: true, RecoveryDelay: time.Second})
	d := &disk{tally: new(tally)}
	m := db.startDisk("d", d)
	db.expose()
	m.add(3)
	m.Close()
	db.lose()
	db.vouchOnceAlike(1)
	m = db.startDisk("d", d)
	m.add(1)
	m.Close()
	require.Equal(t, 4, db.startAs("d", new(tally)).count())
}

func TestALossThatTheReplicasHavePassedCostsNothing(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir()), RecoveryDelay: 5 * time.Second})
	a, b := db.start(new(tally)), db.start(new(tally))
	a.add(3)
	db.expose()
	a.add(2)
	db.secure()
	b.add(2)
	require.Equal(t, 7, a.count())
	require.NotEmpty(t, db.lose())
	db.nodes.Restart("n1", "n2", "n3") // No node has the lost entries in memory any longer.

	trust := a.Trust()
	db.requireAlike(7, db.start(new(tally)), a, b)
	require.NoError(t, trust.Err())
}

func TestWhatFollowsALossIsKept(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir())})
	m := db.start(new(tally))
	m.add(3)
	db.expose()
	m.add(2)
	db.secure()
	m.add(4)
	m.Close()
	require.NotEmpty(t, db.lose())
	db.nodes.Restart("n1", "n2", "n3")
	db.vouchOnceAlike(1)
	db.requireAlike(7, db.start(new(tally)), db.start(new(tally)))
}

func TestALogThatIsTrimmedIntoItsLostEndGoesOn(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true, SingleReplica: true})
	m := db.start(new(tally))
	db.expose()
	m.add(3)
	trimPoint := m.snapshot()
	m.add(3)
	m.snapshot()
	db.awaitTrim(trimPoint)
	m.Close()
	db.lose()
	db.vouchOnceAlike(1)
	m = db.start(new(tally))
	m.add(1)
	require.Equal(t, 7, m.count())
}

// The replay of a long log is spread over several connections. A replica that heard of the gap while intact
// entries were still on their way would leave those out too, for every replica and for good.
func TestALossOfOneCommandCostsADatabaseOnlyThatCommand(t *testing.T) {
	const intact = 40_000
	db := newFragile(t, replica.Config{})
	first := db.start(new(tally))
	var proposers errgroup.Group
	for range 200 {
		proposers.Go(func() (err error) {
			for i := 0; i < intact/200 && err == nil; i++ {
				_, err = first.Propose(db.ctx, make([]byte, 1000))
			}
			return err
		})
	}
	require.NoError(t, proposers.Wait())
	db.expose()
	first.add(1)
	first.Close()
	db.lose()

	for which, m := range map[string]member{"the replica that comes to the gap first": db.startVouchedFor(), "a later one": db.start(new(tally))} {
		db.awaitServing(m)
		if count := m.count(); count != intact {
			t.Errorf("%s has %d of the %d commands that the log still holds", which, count, intact)
		}
	}
}
