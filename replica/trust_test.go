package replica_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// fullAt returns a tally that counts no further than n and says nothing of it, as
// a database does that swallows its errors once its disk is full.
func fullAt(n uint64) *tally {
	m := new(tally)
	m.onApply = func() { m.count = min(m.count, n-1) }
	return m
}

func (db *database) snapshotCount() int {
	db.Helper()
	objects, err := db.config.Snapshots.List(db.ctx, "snapshot-")
	require.NoError(db, err)
	return len(objects)
}

func (m member) awaitOutvoted() {
	m.db.Helper()
	m.db.await("the replica is outvoted", func() bool { return errors.Is(context.Cause(m.Trust()), replica.ErrDiverged) })
}

// awaitRounds has m add commands until it has taken part in two more checks.
func (m member) awaitRounds() {
	m.db.Helper()
	for range 2 {
		before := m.db.tail()
		m.add(1)
		m.db.await("a check", func() bool { return m.db.tail() > before+2 })
	}
}

func TestAnOutvotedReplicaSaysNothing(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true})
		a, b, wrong := db.startAs("a", new(tally)), db.startAs("b", new(tally)), db.startAs("wrong", fullAt(5))
		a.add(20)
		wrong.awaitOutvoted()

		requireSilent := func(m member) {
			t.Helper()
			ran := func() { t.Error("a read ran") }
			require.ErrorIs(t, m.Read(db.ctx, ran), replica.ErrDiverged)
			require.ErrorIs(t, m.ReadStale(ran), replica.ErrDiverged)
			_, err := m.Propose(db.ctx, nil)
			require.ErrorIs(t, err, client.ErrRefused)
			_, err = m.Snapshot(db.ctx)
			require.ErrorIs(t, err, replica.ErrDiverged)
		}
		requireSilent(wrong)
		require.Zero(t, db.snapshotCount())

		// Neither a restart with the same fault nor the absence of the others clears it.
		wrong.Close()
		a.Close()
		b.Close()
		wrong = db.startAs("wrong", fullAt(5))
		requireSilent(wrong)

		// It is known to be wrong, and so cannot silence a replica that is right.
		patient := *db
		patient.config.ReportInterval = replica.DefaultReportInterval
		a = patient.startAs("a", new(tally))
		trust := a.Trust()
		a.awaitRounds()
		require.Equal(t, 22, a.count())
		require.NoError(t, trust.Err())

		// A twin with the same fault has not been outvoted. Its report ties each check until b's lands, and a snapshot waits only a ReportInterval for that.
		require.Error(t, db.startAs("twin", fullAt(5)).ReadStale(func() {}))
		db.startAs("b", new(tally))
		db.await("a is in the majority", func() bool { return !a.Status().Disputed })
		a.snapshot()
		for range 12 {
			fresh := db.start(new(tally))
			require.Equal(t, 22, fresh.count())
			require.Equal(t, 1, fresh.Status().Restores)
		}
	})
}

func TestTwoOutvotedReplicasCannotSilenceARightOne(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{ReportInterval: time.Hour})
		a, b, c := db.start(new(tally)), db.start(new(tally)), db.start(new(tally))
		twins := []member{db.start(fullAt(5)), db.start(fullAt(5))}
		check := func() {
			a.add(10)
			position, err := db.config.Log.Append(db.ctx, replica.CheckEntry())
			require.NoError(t, err)
			for _, m := range twins {
				db.await("the twins have reported", func() bool { return m.Status().Position > position && m.Supporters() == 2 })
				m.awaitOutvoted()
			}
		}
		check()
		b.Close()
		c.Close()
		check()
		require.Equal(t, 20, a.count())
	})
}

func TestAWrongReplicaThatNobodyHasNoticedWritesNoSnapshot(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), ReportInterval: time.Hour})
		a, _, wrong := db.start(new(tally)), db.start(new(tally)), db.start(fullAt(5))
		a.add(20)
		_, err := wrong.Snapshot(db.ctx)
		require.True(t, errors.Is(err, replica.ErrDiverged) || errors.Is(err, replica.ErrUnconfirmed), "%v", err)
		require.Zero(t, db.snapshotCount())
	})
}

func TestInATieNobodyAnswersOrSnapshotsUntilAnotherReplicaBreaksIt(t *testing.T) {
	for side := 1; side <= 2; side++ {
		t.Run(fmt.Sprint(side, " against ", side), func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), ReportInterval: time.Hour})
				var right, wrong []member
				for range side {
					right, wrong = append(right, db.start(new(tally))), append(wrong, db.start(fullAt(5)))
				}
				right[0].add(1)
				right[0].snapshot()
				for _, m := range []member{right[0], wrong[0]} {
					db.await("all have reported on one check", func() bool { return m.Supporters() == 2*side })
				}
				confirmed := db.snapshotCount()
				right[0].add(19)

				for _, m := range []member{wrong[0], right[0]} {
					_, err := m.Snapshot(db.ctx)
					require.Error(t, err)
					db.await("a tie", func() bool { return m.Status().Disputed && context.Cause(m.Trust()) == replica.ErrTied })
				}
				// Reports land one by one, and a replica that has heard two opponents and not yet its ally must be silent.
				db.await("its ally has reported", func() bool { return right[0].Supporters() == side })
				for _, m := range []member{wrong[0], right[0]} {
					ran := func() { t.Error("a tied replica has run a read") }
					db.await("it has counted all reports", func() bool { return m.Supporters() == side && errors.Is(m.Sync(db.ctx), replica.ErrTied) })
					require.ErrorIs(t, m.Read(db.ctx, ran), replica.ErrTied)
					require.ErrorIs(t, m.ReadStale(ran), replica.ErrTied)
					_, err := m.Propose(db.ctx, []byte("add"))
					require.ErrorIs(t, err, client.ErrRefused)
				}
				for _, m := range wrong {
					m.Close()
				}
				_, err := right[0].Snapshot(db.ctx)
				require.ErrorIs(t, err, replica.ErrUnconfirmed, "silence does not settle it")
				require.Equal(t, confirmed, db.snapshotCount())

				db.start(new(tally))
				db.await("the tie is broken", func() bool { return !right[0].Status().Disputed })
				require.Equal(t, 20, right[0].count())
				db.await("a snapshot", func() bool {
					soon, cancel := context.WithTimeout(db.ctx, time.Second)
					defer cancel()
					_, err := right[0].Snapshot(soon)
					return err == nil
				})
			})
		})
	}
}

func TestALoneReplicaSnapshotsOnlyIfSetTo(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true})
		m := db.startAs("alone", new(tally))
		m.add(3)
		soon, cancel := context.WithTimeout(db.ctx, 10*db.config.ReportInterval)
		defer cancel()
		_, err := m.Snapshot(soon)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Zero(t, db.snapshotCount())
		require.Zero(t, db.trimAll())
		m.Close()

		db.config.SingleReplica = true
		require.Equal(t, db.startAs("alone", new(tally)).snapshot(), db.trimAll())
	})
}

// An operator has added replicas to a single one, and has not changed its setting.
func TestASingleReplicaThatHasHeardOthersWaitsForTheirReports(t *testing.T) {
	t.Parallel()
	db := newDatabase(t, switchyardtest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), ReportInterval: time.Hour})
	gate := make(chan struct{})
	defer close(gate)
	for range 2 {
		db.start(&tally{onApply: func() { <-gate }})
	}
	db.config.SingleReplica = true
	wrong := db.start(fullAt(5))
	wrong.snapshot()
	db.await("all have reported on one check", func() bool { return wrong.Supporters() == 3 })

	wrong.add(20)
	soon, cancel := context.WithTimeout(db.ctx, time.Second)
	defer cancel()
	_, err := wrong.Snapshot(soon)
	require.Error(t, err)
	require.Equal(t, 1, db.snapshotCount())
}

func TestADigestOfAnotherVersionIsNotCompared(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir())})
		old, _ := db.start(new(tally)), db.start(new(tally))
		old.add(3)
		old.snapshot()
		upgraded := db.start(&tally{version: 1})
		upgraded.awaitRounds()
		require.Equal(t, 5, upgraded.count())
		require.Equal(t, 1, upgraded.Status().Restores)
		require.Empty(t, upgraded.Status().Diverged)
		require.Empty(t, old.Status().Diverged)
	})
}

func TestAReplicaWhoseApplyFailsSaysNothing(t *testing.T) {
	full := errors.New("the disk is full")
	for name, fail := range map[string]func() error{"error": func() error { return full }, "panic": func() error { panic(full) }} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir())})
				good, bad := db.start(new(tally)), db.start(&tally{refuse: func(string) error { return fail() }})
				_, err := bad.Propose(db.ctx, nil)
				require.ErrorIs(t, err, replica.ErrStopped)
				require.ErrorAs(t, err, new(*replica.EntryError))
				require.ErrorContains(t, bad.Read(db.ctx, func() { t.Error("a read ran") }), full.Error())
				require.ErrorContains(t, bad.ReadStale(func() { t.Error("a stale read ran") }), full.Error())
				_, err = bad.Snapshot(db.ctx)
				require.Error(t, err)
				require.Zero(t, db.snapshotCount())
				require.Equal(t, 1, good.count())
			})
		})
	}
}

func TestASnapshotThatRestoresToAnotherDigestIsPassedOver(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true, SingleReplica: true})
		m := db.start(new(tally))
		m.add(3)
		m.snapshot()
		m.add(3)
		m.tally.forgetful = true
		m.snapshot()
		require.Equal(t, 6, db.start(new(tally)).count())
	})
}

func TestCallsOutlastATieThatTheNextReportBreaks(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{ReportInterval: time.Hour})
		m := db.start(new(tally))
		position, checksum := db.append(replica.CheckEntry())+1, m.Status().Checksum
		db.reportAs(fmt.Sprintf(`{"Name": "wrong", "Position": %d, "Checksum": %d}`, position, checksum+1))
		db.await("a tie", func() bool { return errors.Is(m.ReadStale(func() {}), replica.ErrTied) })

		var calls errgroup.Group
		calls.Go(func() error { return m.Read(db.ctx, func() {}) })
		calls.Go(func() error {
			_, err := m.Propose(db.ctx, []byte("add"))
			return err
		})
		db.reportAs(fmt.Sprintf(`{"Name": "right", "Position": %d, "Checksum": %d}`, position, checksum))
		require.NoError(t, calls.Wait())
		require.Equal(t, 1, m.count())
	})
}
