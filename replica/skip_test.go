package replica_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// allergic returns a tally that cannot apply the command "poison".
func allergic() *tally {
	return &tally{refuse: func(command string) error {
		if command == "poison" {
			return errors.New("this is poison")
		}
		return nil
	}}
}

// command wraps data in the documented envelope, as a client in another language would.
func command(data string) []byte {
	return append(append([]byte("\xffSR\x01"), make([]byte, 16)...), data...)
}

func (db *database) append(entries ...[]byte) uint64 {
	db.Helper()
	position, err := db.config.Log.Append(db.ctx, entries...)
	require.NoError(db, err)
	return position
}

func (db *database) skip(from, to uint64) uint64 {
	db.Helper()
	position, err := replica.Skip(db.ctx, db.config.Log, from, to, db.config.Snapshots)
	require.NoError(db, err)
	return position
}

func (db *database) requireAlike(count int, members ...member) {
	db.Helper()
	for _, m := range members {
		require.Equal(db, count, m.count())
		require.Equal(db, members[0].Status().Checksum, m.Status().Checksum)
		require.False(db, m.Status().Disputed)
	}
}

func requireStopsAt(t *testing.T, position uint64, err error) {
	t.Helper()
	failure, ok := errors.AsType[*replica.EntryError](err)
	require.True(t, ok, "%v", err)
	require.Equal(t, [2]uint64{position, position + 1}, [2]uint64{failure.From, failure.To})
}

func TestAllReplicasSkipAlike(t *testing.T) {
	for name, poison := range map[string][]byte{"a command": command("poison"), "an unknown kind": []byte("\xffSR\x63")} {
		for _, withStore := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", snapshots ", withStore), func(t *testing.T) {
				bubbletest.Run(t, func(t *testing.T) {
					db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
					if withStore {
						db.config.Snapshots, db.config.Trim = blob.Directory(t.TempDir()), true
					}
					d := &disk{tally: allergic()}
					inMemory, onDisk := db.start(allergic()), db.startDisk("d", d)
					inMemory.add(3)
					if withStore {
						inMemory.snapshot()
						db.awaitTrim(min(inMemory.snapshot(), 1))
					}
					position := db.append(command("before"), poison, command("after")) + 1
					for _, m := range []member{inMemory, onDisk} {
						<-m.Done()
						requireStopsAt(t, position, m.Err())
						m.Close()
					}
					_, err := replica.Start(db.ctx, allergic(), db.config)
					requireStopsAt(t, position, err)
					names, err := replica.AppliedBy(db.ctx, db.config.Log, position)
					require.NoError(t, err)
					require.Empty(t, names)

					db.skip(position, position+1)
					// A later version, which could apply the command, must leave it out too.
					members := []member{db.start(new(tally)), db.start(allergic()), db.startDisk("d", d)}
					members[0].add(1)
					db.requireAlike(6, members...)
					require.Equal(t, 1, d.corrections)
					require.Zero(t, members[2].Status().Restores)
				})
			})
		}
	}
}

func TestAReplicaThatHasAppliedASkippedEntryTakesItBack(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir())})
		a, b := db.startAs("a", new(tally)), db.startDisk("b", &disk{tally: new(tally)})
		a.add(3)
		a.snapshot()
		position := db.append(command("poison"))
		a.add(3)
		a.snapshot() // which nobody may go on from
		names, err := replica.AppliedBy(db.ctx, db.config.Log, position)
		require.NoError(t, err)
		require.Contains(t, names, "b")

		trust := a.Trust()
		db.skip(position, position+1)
		db.requireAlike(6, a, b, db.start(allergic()))
		require.ErrorIs(t, trust.Err(), context.Canceled)
	})
}

func TestNoForgedMessageEndsADatabase(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true, SingleReplica: true})
		m := db.start(new(tally))
		m.add(3)
		m.snapshot()
		m.add(3)
		db.awaitTrim(min(m.snapshot(), 1))
		_, err := replica.Skip(db.ctx, db.config.Log, 0, 1)
		require.ErrorContains(t, err, "trimmed")

		// This correction would need a state from before the trim point.
		position := db.append(fmt.Appendf(nil, "\xffSR\x05"+`{"Omit":[{"From":0,"To":1}],"MadeAt":%d}`, db.tail()))
		<-m.Done()
		requireStopsAt(t, position, m.Err())
		db.skip(position, position+1)
		m = db.start(new(tally))
		require.Equal(t, 6, m.count())

		// These reports outvote every replica that there will ever be.
		m.snapshot()
		position = db.append([]byte("\xffSR\x02{}"))
		for range 20 {
			db.append(fmt.Appendf(nil, "\xffSR\x03"+`{"Position":%d}`, position+1))
		}
		m.awaitOutvoted()
		db.skip(position, db.tail())
		require.Equal(t, 6, m.count())
	})
}

// An entry that makes Apply hang gives no error, so the operator kills the replicas and skips it.
// The skip comes after the replica has looked ahead, and before it fails.
func TestAReplicaThatFailsOnAnEntryFindsASkipThatHasJustCome(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		reached, skipped := make(chan struct{}, 1), make(chan struct{})
		m := db.start(&tally{refuse: func(command string) error {
			if command != "poison" {
				return nil
			}
			reached <- struct{}{}
			select {
			case <-skipped:
			case <-db.ctx.Done():
			}
			return errors.New("this is poison")
		}})
		poison := db.append(command("add"), command("poison"), command("add")) + 1
		<-reached
		db.skip(poison, poison+1)
		close(skipped)
		db.requireAlike(2, m)
	})
}

func TestAReplicaThatStartsAfterASkipNeverTriesTheEntry(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		endless := db.append(command("add"), command("endless"), command("add")) + 1
		db.skip(endless, endless+1)
		db.requireAlike(2, db.start(&tally{refuse: func(command string) error {
			if command == "endless" {
				t.Error("the replica has tried the entry")
			}
			return nil
		}}))
	})
}
