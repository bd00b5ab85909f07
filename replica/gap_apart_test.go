package replica_test

// When a log dies under load, its replicas may each be an entry or two apart.

import (
	"bytes"
	"context"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// docs/restore.md: the replicas "keep the writes that the log has lost if one of them still holds those."
func TestReplicasThatStoppedAnEntryApartKeepWhatAllOfThemHold(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir()), RecoveryDelay: 3 * time.Second})
	names, disks, members := []string{"a", "b", "c"}, map[string]*disk{}, []member(nil)
	for _, name := range names {
		disks[name] = &disk{tally: new(tally)}
		members = append(members, db.startDisk(name, disks[name]))
	}
	db.expose()
	members[0].add(100)
	for i, m := range members { // Each has one command more than the last.
		m.add(1)
		require.Equal(t, 101+i, m.count())
		m.Close()
	}
	db.lose()

	db.vouchOnceAlike(3)
	members = db.restartTogether(names, disks)
	require.GreaterOrEqual(t, members[0].count(), 102, "the commands that at least two replicas held")
}

// restartTogether starts replicas that may wait for each other, and returns them in order once they serve.
func (db *fragile) restartTogether(names []string, disks map[string]*disk) []member {
	members := make([]member, len(names))
	var starting sync.WaitGroup
	for i, name := range names {
		starting.Go(func() { members[i], _ = db.tryDisk(name, disks[name]) })
	}
	starting.Wait()
	for _, m := range members {
		require.NotNil(db, m.Replica)
	}
	db.awaitServing(members...)
	return members
}

// A plug takes a running replica off the network. What was on its way is lost.
type plug struct {
	mu    sync.Mutex
	out   bool
	conns []net.Conn
}

func (p *plug) dial(ctx context.Context, endpoint string) (net.Conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.out {
		return nil, net.ErrClosed
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
	if err == nil {
		p.conns = append(p.conns, conn)
	}
	return conn, err
}

func (p *plug) setOut(out bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.out = out; out {
		for _, conn := range p.conns {
			conn.Close()
		}
	}
}

// stopApart has running replicas lose their log after 11, 12 and 13 commands, with no check among those.
func stopApart(t *testing.T, furthest *tally) (first member) {
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir()), RecoveryDelay: 5 * time.Second, ReportInterval: time.Hour})
	var plugs [3]plug
	var members []member
	for i, m := range []*tally{{}, {}, furthest} {
		own := *db.database
		own.config.Log = db.nodes.Client(client.WithDialer(plugs[i].dial)).Log(db.config.Log.Name())
		members = append(members, own.start(m))
	}
	db.await("all have reported on a check", func() bool { return members[2].Supporters() == 3 })
	db.expose()
	members[0].add(10)
	for i := range members {
		members[i].add(1)
		db.awaitServing(members[i:]...)
		plugs[i].setOut(true)
	}
	db.lose()
	for i := range plugs {
		plugs[i].setOut(false)
	}
	db.vouchOnceAlike(3)
	db.awaitServing(members...)
	return members[0]
}

func TestRunningReplicasThatStoppedApartConfirmEachOther(t *testing.T) {
	t.Parallel()
	require.GreaterOrEqual(t, stopApart(t, new(tally)).count(), 12, "the commands that two replicas held")
}

func TestAWrongReplicaThatStoppedFurthestDoesNotSpreadItsState(t *testing.T) {
	t.Parallel()
	require.Contains(t, []int{12, 13}, stopApart(t, fullAt(5)).count(), "the commands that two replicas held, applied rightly")
}

// docs/replica.md: a snapshot is written only once another replica has confirmed it.
func TestAWrongReplicaThatStoppedFurthestAndRestartedDoesNotSpreadItsState(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir()), RecoveryDelay: 3 * time.Second, ReportInterval: time.Hour})
	names, disks := []string{"a", "b", "c"}, map[string]*disk{"a": {tally: new(tally)}, "b": {tally: new(tally)}, "c": {tally: fullAt(5)}}
	var members []member
	for _, name := range names {
		members = append(members, db.startDisk(name, disks[name]))
	}
	db.await("all have reported on a check", func() bool { return members[2].Supporters() == 3 })
	db.expose()
	members[0].add(10)
	for _, m := range members {
		m.add(1)
		m.Close()
	}
	db.lose()
	db.vouchOnceAlike(3)
	require.Contains(t, []int{12, 13}, db.restartTogether(names, disks)[0].count(), "the commands that two replicas held, applied rightly")
}

func TestCommandsLargerThanAMessageArePassedOn(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir()), RecoveryDelay: 3 * time.Second})
	d := &disk{tally: new(tally)}
	behind, ahead := db.startDisk("behind", d), db.start(new(tally))
	db.expose()
	behind.add(1)
	behind.Close()
	for range 3 {
		_, err := ahead.Propose(db.ctx, make([]byte, replica.MaxCommand))
		require.NoError(t, err)
	}
	db.lose()
	db.vouchOnceAlike(2)
	behind = db.startDisk("behind", d)
	db.awaitServing(ahead)
	db.requireAlike(4, behind, ahead)
}

func TestReplicasThatCannotCompareTheirStatesWaitForTheOperator(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir()), RecoveryDelay: 3 * time.Second, ReportInterval: time.Hour})
	names, disks := []string{"right", "wrong", "empty"}, map[string]*disk{"right": {tally: new(tally)}, "wrong": {tally: fullAt(5)}, "empty": {tally: new(tally)}}
	right, wrong := db.startDisk("right", disks["right"]), db.startDisk("wrong", disks["wrong"])
	db.await("both have reported on a check", func() bool { return wrong.Supporters() == 2 })
	require.ErrorContains(t, replica.Vouch(db.ctx, db.config.Log, "right"), "no replica")
	db.expose()
	right.add(10)
	right.Close()
	_, err := wrong.Propose(db.ctx, make([]byte, 64<<10)) // It is too large to be kept through a restart.
	require.NoError(t, err)
	wrong.Close()
	db.lose()

	var vouching sync.WaitGroup
	defer vouching.Wait()
	vouching.Go(func() {
		time.Sleep(2 * db.config.RecoveryDelay)
		for replica.Vouch(db.ctx, db.config.Log, "right") != nil && db.ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
	})
	for _, m := range db.restartTogether(names, disks) {
		require.Equal(t, 10, m.count())
	}
}

// After half of the RecoveryDelay, two that agree have saved their state.
func TestAReplicaThatComesAfterTheOthersHaveSavedTheirStatePassesOnItsCommands(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(store), RecoveryDelay: 10 * time.Second, ReportInterval: time.Hour})
	names, disks := []string{"a", "b"}, map[string]*disk{"a": {tally: new(tally)}, "b": {tally: new(tally)}, "late": {tally: new(tally)}}
	a, b, late := db.startDisk("a", disks["a"]), db.startDisk("b", disks["b"]), db.startDisk("late", disks["late"])
	db.await("all have reported on a check", func() bool { return late.Supporters() == 3 })
	db.expose()
	late.add(10)
	db.awaitServing(a, b)
	a.Close()
	b.Close()
	late.add(3)
	late.Close()
	db.lose()

	snapshots := func() int { found, _ := filepath.Glob(filepath.Join(store, "snapshot-*")); return len(found) }
	before := snapshots()
	var first sync.WaitGroup
	defer first.Wait()
	first.Go(func() { db.restartTogether(names, disks) })
	db.await("two have saved their state", func() bool { return snapshots() > before })
	db.vouchOnceAlike(3)
	require.Equal(t, 13, db.startDisk("late", disks["late"]).count())
}

func TestTheOperatorCanChooseAReplicaInsideTheGapWhenOnlyOneIsBeyondIt(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir()), RecoveryDelay: 3 * time.Second})
	disks := map[string]*disk{"inside": {tally: new(tally)}, "beyond": {tally: new(tally)}}
	inside, beyond := db.startDisk("inside", disks["inside"]), db.startDisk("beyond", disks["beyond"])
	db.expose()
	inside.add(10)
	inside.Close()
	_, err := beyond.Propose(db.ctx, make([]byte, 64<<10)) // It is too large to be kept through a restart.
	require.NoError(t, err)
	db.secure()
	beyond.add(1)
	beyond.Close()
	db.lose()

	beyond = db.startDisk("beyond", disks["beyond"])
	var starting sync.WaitGroup
	starting.Go(func() { inside, _ = db.tryDisk("inside", disks["inside"]) })
	db.await("it waits", func() bool { return replica.Vouch(db.ctx, db.config.Log, "inside") == nil })
	starting.Wait()
	require.NotNil(t, inside.Replica)
	db.awaitServing(inside, beyond)
	db.requireAlike(11, inside, beyond)
}

func TestLostCommandsAreNotPassedOnAtEveryAsk(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		m := db.start(new(tally))
		m.add(3)
		for range 10 {
			db.append([]byte("\xffSR\x06" + `{"Name":"stuck","Asks":true}`))
		}
		db.append([]byte("\xffSR\x06" + `{"Name":"last","Since":12345}`))
		answers := 0
		for e, err := range db.config.Log.Read(db.ctx, client.From(0), client.Follow()) {
			require.NoError(t, err)
			if answers += bytes.Count(e.Data, []byte(`"Part"`)); bytes.HasPrefix(e.Data, []byte("\xffSR\x03")) && bytes.Contains(e.Data, []byte(`"Since":12345`)) {
				break
			}
		}
		require.Equal(t, 2, answers, "one answer, and one in case that was lost")
	})
}
