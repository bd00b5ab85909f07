package replica_test

// A replica that comes to a gap must get past it although the snapshot beyond is damaged, wherever the damage
// lies, and although the replicas that wrote that snapshot or started from it take it for intact.

import (
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/replica"
)

// A paddedTally has snapshots of three frames, as any real database has.
type paddedTally struct{ *tally }

const tallyPadding = 5 << 19

func (m paddedTally) Snapshot() (replica.Image, error) {
	image, err := m.tally.Snapshot()
	return replica.Image{Write: func(w io.Writer) error {
		if _, err := w.Write(make([]byte, tallyPadding)); err != nil {
			return err
		}
		return image.Write(w)
	}}, err
}

func (m paddedTally) Restore(s *replica.Source) error {
	if _, err := io.CopyN(io.Discard, s, tallyPadding); err != nil {
		return err
	}
	return m.tally.Restore(s)
}

func TestADamagedSnapshotBeyondAGapKeepsNoReplicaFromStarting(t *testing.T) {
	for name, test := range map[string]struct {
		damageAt  int64
		othersRun bool
		want      int
	}{
		"in the first frame":        {100, false, 5},
		"in a later frame":          {2 << 20, false, 5},
		"while two replicas are on": {100, true, 7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			db := newFragile(t, replica.Config{Snapshots: blob.Directory(dir), Trim: true, RecoveryDelay: 2 * time.Second})
			db.config.Logger = slog.New(slog.DiscardHandler)
			start := func(ctx context.Context) (member, error) {
				m := new(tally)
				r, err := replica.Start(ctx, paddedTally{m}, db.config)
				if err == nil {
					t.Cleanup(func() { r.Close() })
				}
				return member{r, db.database, m}, err
			}
			a, err := start(db.ctx)
			require.NoError(t, err)
			b, err := start(db.ctx)
			require.NoError(t, err)
			a.add(3)
			a.snapshot()
			db.expose()
			a.add(2)
			db.secure()
			a.add(2)
			a.snapshot()
			b.Close()
			if test.othersRun { // One has written the snapshot, and the other has started from it.
				_, err = start(db.ctx)
				require.NoError(t, err)
			} else {
				a.Close()
			}
			require.NotEmpty(t, db.lose())
			db.nodes.Restart("n1", "n2", "n3")

			paths, _ := filepath.Glob(filepath.Join(dir, "snapshot-*"))
			newest, err := os.OpenFile(slices.Max(paths), os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = newest.WriteAt([]byte("damage"), test.damageAt)
			require.NoError(t, err)
			require.NoError(t, newest.Close())

			if !test.othersRun {
				db.vouchOnceAlike(1)
			}
			patient, cancel := context.WithTimeout(db.ctx, 10*db.config.RecoveryDelay)
			defer cancel()
			fresh, err := start(patient)
			require.NoError(t, err, "a new replica has not started within ten times the RecoveryDelay")
			require.Equal(t, test.want, fresh.count())
		})
	}
}
