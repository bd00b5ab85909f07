package replica_test

// No correction takes a command from a replica that may still have it, unless the operator says so.

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/replica"
)

func newFragileWithStore(t *testing.T) *fragile {
	return newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir()), RecoveryDelay: time.Second})
}

// startLater starts a replica that will wait at a gap. The function that it returns waits until that serves.
func (db *database) startLater(name string, d *disk) func() member {
	var m member
	var err error
	var starting sync.WaitGroup
	starting.Go(func() { m, err = db.tryDisk(name, d) })
	db.Cleanup(starting.Wait)
	return func() member {
		starting.Wait()
		require.NoError(db, err)
		db.awaitServing(m)
		return m
	}
}

// awaitWaiting follows the log until a replica, or any if the name is empty, says that it waits for the operator.
func (db *fragile) awaitWaiting(name string) {
	db.Helper()
	db.awaitWaitingWith(fmt.Sprintf(`"Name":"%s`, name))
}

// awaitWaitingAt is awaitWaiting for a replica at a position.
func (db *fragile) awaitWaitingAt(position uint64) {
	db.Helper()
	db.awaitWaitingWith(fmt.Sprintf(`"Position":%d,`, position))
}

func (db *fragile) awaitWaitingWith(field string) {
	db.Helper()
	for e, err := range db.config.Log.Read(db.ctx, client.From(db.tail()), client.Follow()) {
		require.NoError(db, err)
		require.False(db, bytes.HasPrefix(e.Data, []byte("\xffSR\x05")), "a replica has given commands up: %s", e.Data)
		if bytes.Contains(e.Data, []byte(`"Waits":true`)) && bytes.Contains(e.Data, []byte(field)) {
			return
		}
	}
}

func (db *fragile) vouchFor(name string) {
	db.Helper()
	db.await("it can be vouched for", func() bool { return replica.Vouch(db.ctx, db.config.Log, name) == nil })
}

// startVouchedFor starts a replica that must wait at a gap, and has the operator choose it.
func (db *fragile) startVouchedFor() member {
	db.Helper()
	config, machine := db.config, new(tally)
	config.Name = "chosen"
	m := member{db: db.database, tally: machine}
	var err error
	var starting sync.WaitGroup
	starting.Go(func() { m.Replica, err = replica.Start(db.ctx, machine, config) })
	db.Cleanup(starting.Wait)
	db.awaitWaiting("chosen")
	db.vouchFor("chosen")
	starting.Wait()
	require.NoError(db, err)
	db.Cleanup(func() { m.Close() })
	return m
}

// addLarge proposes a command that is too large to be kept through a restart.
func (m member) addLarge() {
	_, err := m.Propose(m.db.ctx, make([]byte, 64<<10))
	require.NoError(m.db, err)
}

func TestALoneReplicaBeyondAGapPassesOnWhatOnlyItHolds(t *testing.T) {
	t.Parallel()
	db := newFragileWithStore(t)
	lone := db.startAs("lone", new(tally))
	passALoss(db, lone)
	fresh := db.start(new(tally))
	db.awaitServing(lone, fresh)
	db.requireAlike(7, lone, fresh)
}

func TestTheOperatorCanChooseALoneReplicaBeyondAGap(t *testing.T) {
	t.Parallel()
	db, d := newFragileWithStore(t), &disk{tally: new(tally)}
	lone := db.startDisk("lone", d)
	db.expose()
	lone.addLarge()
	db.secure()
	lone.add(1)
	lone.Close()
	db.lose()
	db.nodes.Restart("n1", "n2", "n3")

	fresh := db.startLater("fresh", &disk{tally: new(tally)})
	db.awaitWaiting("fresh") // while the other is down
	lone = db.startDisk("lone", d)
	db.awaitWaiting("lone")
	require.Zero(t, db.snapshotCount(), "nobody has confirmed its state")
	_, err := db.config.Log.Append(db.ctx, make([][]byte, 1000)...) // It serves, and so its last word is soon buried.
	require.NoError(t, err)
	db.vouchFor("lone")
	db.requireAlike(2, fresh(), lone)
}

func TestALoneReplicaInsideAGapWaits(t *testing.T) {
	t.Parallel()
	for way, goOn := range map[string]func(*fragile){
		"for the operator":    func(db *fragile) { db.vouchFor("lone") },
		"for another replica": func(db *fragile) { db.vouchOnceAlike(2); db.start(new(tally)) },
	} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			db := newFragileWithStore(t)
			lone := db.startAs("lone", new(tally))
			db.expose()
			lone.add(3)
			db.lose()
			db.awaitWaiting("lone")
			goOn(db)
			db.awaitServing(lone)
			db.requireAlike(3, lone, db.start(new(tally)))
		})
	}
}

func TestReplicasThatAgreeWaitForAFurtherOneHoweverLate(t *testing.T) {
	t.Parallel()
	for name, tooFar := range map[string]bool{"it passes its commands on": false, "it is vouched for": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db := newFragileWithStore(t)
			disks := map[string]*disk{"a": {tally: new(tally)}, "b": {tally: new(tally)}, "late": {tally: new(tally)}}
			a, b, late := db.startDisk("a", disks["a"]), db.startDisk("b", disks["b"]), db.startDisk("late", disks["late"])
			db.expose()
			db.await("they know of each other", func() bool { a.add(1); return a.Supporters() == 3 })
			a.add(1)
			count := b.count()
			a.Close()
			b.Close()
			if tooFar {
				late.addLarge()
			} else {
				late.add(1)
			}
			late.Close()
			db.lose()

			first, second := db.startLater("a", disks["a"]), db.startLater("b", disks["b"])
			db.awaitWaiting("a")
			third := db.startLater("late", disks["late"])
			if tooFar {
				db.vouchFor("late")
			} else {
				db.vouchOnceAlike(3)
			}
			db.requireAlike(count+1, first(), second(), third())
		})
	}
}

func TestTheOperatorCanGoOnWithoutAReplicaThatIsGone(t *testing.T) {
	t.Parallel()
	db := newFragileWithStore(t)
	a, b, gone := db.startAs("a", new(tally)), db.startAs("b", new(tally)), db.startAs("gone", new(tally))
	db.expose()
	db.await("they know of each other", func() bool { a.add(1); return a.Supporters() == 3 })
	count := b.count()
	gone.Close()
	db.lose()
	db.awaitWaiting("a")
	require.ErrorContains(t, replica.Vouch(db.ctx, db.config.Log, "gone"), "no replica")
	db.vouchFor("b")
	db.awaitServing(a, b)
	db.requireAlike(count, a, b)
	require.ErrorContains(t, replica.Vouch(db.ctx, db.config.Log, "a"), "no replica", "it has waited, but no longer does")
}

func TestTheOperatorCannotChooseAReplicaThatStillListensForOthers(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(t.TempDir()), RecoveryDelay: time.Hour})
	lone := db.startAs("lone", new(tally))
	db.expose()
	lone.add(3)
	db.lose()
	db.await("it has said that it is stuck", func() bool {
		for e, err := range db.config.Log.Read(db.ctx, client.From(db.tail()-2)) {
			if err == nil && bytes.HasPrefix(e.Data, []byte("\xffSR\x06")) {
				return true
			}
		}
		return false
	})
	tail := db.tail()
	require.ErrorContains(t, replica.Vouch(db.ctx, db.config.Log, "lone"), "no replica")
	require.Equal(t, tail, db.tail())
}

func TestReplicasThatWereTiedBeforeALossCanBeVouchedFor(t *testing.T) {
	t.Parallel()
	for where, beyond := range map[string]bool{"inside the gap": false, "beyond it": true} {
		t.Run(where, func(t *testing.T) {
			t.Parallel()
			db := newFragileWithStore(t)
			d := &disk{tally: new(tally)}
			right, wrong := db.startDisk("right", d), db.startAs("wrong", fullAt(2))
			db.expose()
			count := 0
			add := func(n int, data string) { // A tied replica takes no proposals.
				for range n {
					position := db.append(command(data))
					db.await("it is applied", func() bool { return right.Status().Position > position })
					count++
				}
			}
			add(1, string(make([]byte, 64<<10)))
			add(2, "add")
			db.await("they are tied", func() bool { return right.Status().Disputed && wrong.Status().Disputed })
			add(1, "add")
			if beyond {
				db.secure()
				add(1, "add")
				wrong.Close()
			}
			right.Close()
			db.lose()
			db.nodes.Restart("n1", "n2", "n3")

			restarted, fresh := db.startLater("right", d), db.startLater("fresh", &disk{tally: new(tally)})
			db.awaitWaiting("right")
			db.vouchFor("right")
			require.Equal(t, count, restarted().count())
			require.Equal(t, count, fresh().count())
		})
	}
}

func TestAReplicaThatStartsFromASnapshotInsideTheGapWaitsForThoseThatWroteIt(t *testing.T) {
	t.Parallel()
	db, d := newFragileWithStore(t), &disk{tally: new(tally)}
	a, late := db.startAs("a", new(tally)), db.startDisk("late", d)
	db.expose()
	db.await("they know of each other", func() bool { a.add(1); return a.Supporters() == 2 })
	a.snapshot()
	a.Close()
	late.add(2)
	count := late.count()
	late.Close()
	db.lose()

	first := db.startLater("a", &disk{tally: new(tally)})
	db.awaitWaiting("a")
	second := db.startLater("late", d)
	db.vouchOnceAlike(2)
	db.requireAlike(count, first(), second())
}

// The replicas have saved what the log has lost, and have stopped.
func TestAReplicaThatLacksTheOthersSnapshotsGivesNothingUp(t *testing.T) {
	t.Parallel()
	for name, store := range map[string]blob.Store{"it has no store": nil, "it has one of its own": blob.Directory(t.TempDir())} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db := newFragileWithStore(t)
			a, b := db.start(new(tally)), db.start(new(tally))
			passALoss(db, a, b)
			a.snapshot()
			a.snapshot() // Its claim follows the word that the first is written.
			a.Close()
			b.Close()

			config, from := db.config, db.tail()
			config.Snapshots, config.Cursor = store, "snapshots.own"
			ctx, stop := context.WithCancel(db.ctx)
			var starting sync.WaitGroup
			defer starting.Wait()
			defer stop()
			starting.Go(func() {
				if r, err := replica.Start(ctx, new(tally), config); err == nil {
					r.Close()
				}
			})
			rounds := 0
			for e, err := range db.config.Log.Read(db.ctx, client.From(from), client.Follow()) {
				require.NoError(t, err)
				require.False(t, bytes.HasPrefix(e.Data, []byte("\xffSR\x05")), "it has given commands up: %s", e.Data)
				if rounds += bytes.Count(e.Data, []byte("\xffSR\x06")); rounds > 15 { // It would decide after ten.
					break
				}
			}
			require.Equal(t, 7, db.start(new(tally)).count())
		})
	}
}

// The word that the newer snapshot was written is lost too, and the cursor stands at the older one, before the gap.
func TestAReplicaWhoseStoreIsNotMountedGivesNothingUp(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "store")
	require.NoError(t, os.Mkdir(dir, 0o700))
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(dir), RecoveryDelay: time.Second, SingleReplica: true})
	a := db.start(new(tally))
	a.add(3)
	a.snapshot()
	db.expose()
	a.add(2)
	newest := a.snapshot()
	a.Close()
	db.lose()
	db.nodes.Restart("n1", "n2", "n3") // No node has the lost entries in memory any longer.

	require.NoError(t, os.Rename(dir, dir+".away"))
	require.NoError(t, os.Mkdir(dir, 0o700))
	started := db.startLater("single", &disk{tally: new(tally)})
	db.awaitWaiting("single")
	require.NoError(t, syscall.Rename(dir+".away", dir)) // Unlike os.Rename, it replaces an empty directory.
	db.awaitWaitingAt(newest)
	db.vouchFor("single")
	require.Equal(t, 5, started().count())
}

func TestAReplicaGivesUpNothingThatAnotherOfItsNameHolds(t *testing.T) {
	t.Parallel()
	db := newFragileWithStore(t)
	holder := &disk{tally: new(tally)}
	first := db.startDisk("twin", holder)
	db.expose()
	first.add(2)
	first.Close()
	db.lose()
	db.nodes.Restart("n1", "n2", "n3") // No node has the lost entries in memory any longer.

	db.startLater("twin", holder)
	db.awaitWaiting("twin")
	db.startLater("twin", &disk{tally: new(tally)})
	db.awaitTwins()
	other := db.startLater("other", &disk{tally: new(tally)})
	// It is given the lost commands, comes to the gap again, and waits like the others.
	db.await("a snapshot holds them", func() bool {
		objects, _ := db.config.Snapshots.List(db.ctx, "snapshot-")
		return len(objects) > 0
	})
	db.vouchFor("other")
	require.Equal(t, 2, other().count())
}

// The holder was away when the snapshot was taken, and all that it has said since is lost.
func TestAReplicaThatHasSeenACheckSinceItsSnapshotStillWaits(t *testing.T) {
	t.Parallel()
	db, d := newFragileWithStore(t), &disk{tally: new(tally)}
	a, unnamed, late := db.startAs("a", new(tally)), db.start(new(tally)), db.startDisk("late", d)
	db.await("they know of each other", func() bool { a.add(1); return a.Supporters() == 3 })
	late.Close()
	a.add(1)
	a.snapshot()
	a.Close()
	unnamed.Close()
	_, err := db.config.Log.Append(db.ctx, replica.CheckEntry())
	require.NoError(t, err)
	db.expose()
	late = db.startDisk("late", d)
	late.add(2)
	count := late.count()
	late.Close()
	db.lose()
	db.nodes.Restart("n1", "n2", "n3") // No node has the lost entries in memory any longer.

	first := db.startLater("a", &disk{tally: new(tally)})
	db.awaitWaiting("a")
	second := db.startLater("late", d)
	db.vouchOnceAlike(2)
	db.requireAlike(count, first(), second())
}

func TestAReplicaWaitsForASilentOneOfItsName(t *testing.T) {
	t.Parallel()
	db, behind := newFragileWithStore(t), &disk{tally: new(tally)}
	first, second := db.startDisk("twin", behind), db.startAs("twin", new(tally))
	db.await("they know of each other", func() bool { first.add(1); return first.Supporters() == 2 })
	first.add(1)
	first.Close()
	db.expose()
	second.add(2)
	second.Close()
	db.lose()
	db.nodes.Restart("n1", "n2", "n3") // No node has the lost entries in memory any longer.

	started := db.startLater("twin", behind)
	db.awaitWaiting("twin")
	db.vouchFor("twin")
	started()
}

// A restore has lost the cursor, so only the log before the gap tells that the store has snapshots.
func TestAReplicaWithNeitherItsStoreNorItsCursorGivesNothingUp(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "store")
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(dir), RecoveryDelay: time.Second, SingleReplica: true})
	a := db.start(new(tally))
	a.add(3)
	a.snapshot()
	a.snapshot() // Its claim follows the word that the first is written.
	db.expose()
	a.add(2)
	newest := a.snapshot()
	a.Close()
	db.lose()
	db.nodes.Restart("n1", "n2", "n3")
	require.NoError(t, db.config.Log.DeleteCursor(db.ctx, "snapshots"))

	require.NoError(t, os.Rename(dir, dir+".away"))
	started := db.startLater("single", &disk{tally: new(tally)})
	db.awaitWaiting("single")
	require.NoError(t, os.Rename(dir+".away", dir))
	db.awaitWaitingAt(newest)
	db.vouchFor("single")
	require.Equal(t, 5, started().count())
}

func TestALossTakesNothingUnaskedFromAReplicaWithoutANameOrAStore(t *testing.T) {
	t.Parallel()
	for lack, store := range map[string]blob.Store{"no name": blob.Directory(t.TempDir()), "no store": nil} {
		t.Run(lack, func(t *testing.T) {
			db := newFragile(t, replica.Config{Snapshots: store})
			holder := db.startAs(map[string]string{"no store": "holder"}[lack], new(tally))
			other := db.startAs("other", new(tally))
			db.await("they know of each other", func() bool { other.add(1); return other.Supporters() == 2 })
			other.Close()
			db.expose()
			holder.add(2)
			holder.Close()
			db.lose()
			db.nodes.Restart("n1", "n2", "n3")

			started := db.startLater("other", &disk{tally: new(tally)})
			db.awaitWaiting("other")
			db.vouchFor("other")
			started()
		})
	}
}

func TestAReplicaWaitsForANewOneWhoseEveryWordIsLost(t *testing.T) {
	t.Parallel()
	const mistaken, copied = "it takes another store for theirs", "it has a copy of the store"
	for _, name := range []string{"it shares the store", "it has no store", "it has a store of its own", "it cannot write to the store", mistaken, copied} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db, d := newFragileWithStore(t), &disk{tally: new(tally)}
			old, store := db.startAs("old", new(tally)), db.config.Snapshots
			old.add(1)
			if name == mistaken || name == copied {
				db.await("it has reported", func() bool { names, _ := replica.AppliedBy(db.ctx, db.config.Log, 0); return len(names) > 0 })
			}
			old.Close()
			db.expose()
			switch name {
			case "it has no store":
				db.config.Snapshots = nil
			case "it has a store of its own":
				db.config.Snapshots, db.config.Cursor = blob.Directory(t.TempDir()), "snapshots.new"
			case copied:
				dir := t.TempDir()
				require.NoError(t, os.CopyFS(dir, os.DirFS(string(store.(blob.Directory)))))
				db.config.Snapshots = blob.Directory(dir)
			case mistaken:
				db.config.Snapshots = blob.Directory(t.TempDir())
			case "it cannot write to the store":
				db.config.Snapshots = unwritableStore{store}
			}
			newcomer := db.startDisk("new", d)
			newcomer.add(2)
			newcomer.Close()
			db.lose()
			db.nodes.Restart("n1", "n2", "n3")
			cursors, err := db.config.Log.Cursors(db.ctx, "")
			require.NoError(t, err)
			for cursor := range cursors { // A restore can lose them.
				require.NoError(t, db.config.Log.DeleteCursor(db.ctx, cursor))
			}

			own := *db.database
			db.config.Snapshots, db.config.Cursor = store, ""
			if name != "it has a store of its own" {
				own.config = db.config
			}
			first := db.startLater("old", &disk{tally: new(tally)})
			db.awaitWaiting("old")
			second := own.startLater("new", d)
			db.vouchOnceAlike(2)
			db.requireAlike(3, first(), second())
		})
	}
}

type unwritableStore struct{ blob.Store }

func (unwritableStore) Put(context.Context, string, io.Reader) error { return syscall.EROFS }

func TestAReplicaWithAStoreKeepsWhatOneWithoutHolds(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{RecoveryDelay: time.Second})
	holder := db.startAs("holder", new(tally))
	db.expose()
	holder.add(3)
	db.lose()
	db.nodes.Restart("n1", "n2", "n3")
	db.awaitWaiting("holder")

	db.config.Snapshots = blob.Directory(t.TempDir())
	started := db.startLater("keeper", &disk{tally: new(tally)})
	db.await("a snapshot holds the commands", func() bool { return db.snapshotCount() > 0 })
	db.vouchFor("keeper")
	require.Equal(t, 3, started().count())
}

func TestAReplicaWaitsThoughAllOthersHaveLeftForGood(t *testing.T) {
	t.Parallel()
	db := newFragileWithStore(t)
	before, inside := db.start(new(tally)), db.start(new(tally))
	before.add(1)
	before.snapshot()
	before.Close()
	db.expose()
	inside.add(2)
	inside.Close()
	db.lose()
	db.nodes.Restart("n1", "n2", "n3")
	db.vouchOnceAlike(1)
	require.Equal(t, 1, db.startLater("next", &disk{tally: new(tally)})().count())
}

// A restore has lost the cursor, and all that the log said of the only snapshot is in the gap.
func TestAReplicaOnABareMountPointGivesUpNothingOfAFirstSnapshot(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "store")
	db := newFragile(t, replica.Config{Snapshots: blob.Directory(dir), RecoveryDelay: time.Second, SingleReplica: true})
	a := db.start(new(tally))
	a.add(3)
	db.expose()
	a.add(2)
	newest := a.snapshot()
	a.Close()
	db.lose()
	db.nodes.Restart("n1", "n2", "n3")
	require.NoError(t, db.config.Log.DeleteCursor(db.ctx, "snapshots"))

	require.NoError(t, os.Rename(dir, dir+".away"))
	started := db.startLater("single", &disk{tally: new(tally)})
	db.awaitWaiting("single")
	require.NoError(t, os.Rename(dir+".away", dir))
	db.awaitWaitingAt(newest)
	db.vouchFor("single")
	require.Equal(t, 5, started().count())
}

// The log has a cursor, and the store has objects, by which release 0.2.1 found its replicas.
func TestWhatAnEarlierReleaseLeftOfItsReplicasHindersNothing(t *testing.T) {
	t.Parallel()
	db := newFragileWithStore(t)
	for _, object := range []string{"replicas", "replicas-0000000000000001", "started-0000000000000001-0000000000000002"} {
		require.NoError(t, db.config.Snapshots.Put(db.ctx, object, bytes.NewBufferString(`["gone"]`)))
	}
	require.NoError(t, db.config.Log.SetCursor(db.ctx, "replica-0000000000000000", math.MaxInt64))
	db.append([]byte("\xffSR\x03"+`{"Name":"gone","Named":true,"AsksFirst":true}`), []byte("\xffSR\x07"+`{"Position":0,"Left":"gone"}`))
	a, b := db.startAs("a", new(tally)), db.startAs("b", new(tally))
	db.expose()
	a.add(2)
	require.Equal(t, 2, b.count())
	db.lose()
	db.vouchOnceAlike(2)
	db.awaitServing(a, b)
	db.requireAlike(2, a, b, db.start(new(tally)))
}

func TestASurveyTellsWhichReplicasWaitAndWhichIsFurthest(t *testing.T) {
	t.Parallel()
	db, first, second := waitApart(t, time.Second)
	members, err := replica.Survey(db.ctx, db.config.Log)
	require.NoError(t, err)
	require.Len(t, members, 2)
	for i, name := range []string{"far", "near"} {
		require.Equal(t, replica.Member{Name: name, Position: members[i].Position, AtGap: true, Eligible: true}, members[i])
	}
	db.vouchFor("far")
	db.requireAlike(2, first(), second())
	require.False(t, second().Status().AwaitsVouch)
}
