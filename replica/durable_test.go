package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// A disk is a tally that outlives its replica, and applies each batch as one transaction.
type disk struct {
	*tally
	appliedPosition []byte
}

func (d *disk) Apply(batch *replica.Batch[uint64]) error {
	before := d.count
	if err := d.tally.Apply(batch); err != nil {
		d.count = before
		return err
	}
	d.appliedPosition = batch.AppliedPosition()
	return nil
}

func (d *disk) Reset() error {
	d.appliedPosition = nil
	return d.tally.Reset()
}

func (d *disk) AppliedPosition() ([]byte, error) { return d.appliedPosition, nil }

func (db *database) tryDisk(name string, d *disk) (member, error) {
	config := db.config
	config.Name = name
	r, err := replica.Start(db.ctx, d, config)
	if err == nil {
		db.Cleanup(func() { r.Close() })
	}
	return member{r, db, d.tally}, err
}

func (db *database) startDisk(name string, d *disk) member {
	db.Helper()
	m, err := db.tryDisk(name, d)
	require.NoError(db, err)
	return m
}

func TestADurableMachineResumesWhereItStopped(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		cluster := bubbletest.Start(t).Client()
		db := newDatabase(t, cluster, replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true})
		applied := 0
		d := &disk{tally: &tally{onApply: func() { applied++ }}}
		other, m := db.start(new(tally)), db.startDisk("d", d)
		db.start(new(tally))
		other.add(5)
		other.snapshot()
		m.add(5)
		m.Close()
		other.add(5)

		m = db.startDisk("d", d)
		require.Equal(t, 15, m.count())
		require.Equal(t, 15, applied)
		require.Zero(t, m.Status().Restores)
		require.Equal(t, other.Status().Checksum, m.Status().Checksum)

		// Once the log is trimmed past its state, it restores, but only that once.
		m.Close()
		other.add(5)
		trimPoint := other.snapshot()
		other.snapshot()
		db.awaitTrim(trimPoint)
		for _, restores := range []int{1, 0} {
			m = db.startDisk("d", d)
			require.Equal(t, 20, m.count())
			require.Equal(t, restores, m.Status().Restores)
			m.Close()
		}

		_, err := newDatabase(t, cluster, replica.Config{}).tryDisk("d", d)
		require.ErrorIs(t, err, replica.ErrWrongState)
	})
}

func TestARestartDoesNotClearADurableReplicaThatWasOutvoted(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		d := &disk{tally: fullAt(5)}
		a, b, wrong := db.start(new(tally)), db.start(new(tally)), db.startDisk("d", d)
		a.add(10)
		wrong.awaitOutvoted()
		a.add(1) // The applied position is now beyond the reports.
		a.Close()
		b.Close()
		require.ErrorIs(t, wrong.Sync(db.ctx), replica.ErrDiverged)
		wrong.Close()
		require.ErrorIs(t, db.startDisk("d", d).Sync(db.ctx), replica.ErrDiverged)
	})
}
