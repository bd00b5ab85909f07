package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/blob"
)

// readBack checks every byte of a snapshot and of its pieces. Its error matches errDamaged only if some byte is wrong or missing.
func (s snapshotStore) readBack(ctx context.Context, position uint64) error {
	name := fmt.Sprintf(snapshotName, position)
	if err := s.readThrough(ctx, name); err != nil {
		return fmt.Errorf("read %s back: %w", name, err)
	}
	return nil
}

func (s snapshotStore) readThrough(ctx context.Context, name string) error {
	_, source, err := s.open(ctx, name)
	if err != nil {
		return err
	}
	defer source.body.Close()
	if _, err := io.Copy(io.Discard, source); err != nil {
		return err
	}
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(transfers)
	for _, f := range source.files {
		for i := 0; i < len(f.Pieces) && reading.Err() == nil; i++ {
			group.Go(func() error {
				return retryPiece(reading, func() error { return source.copyPiece(reading, io.Discard, f.Pieces[i]) })
			})
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// findIntact reads the cluster's snapshots back, newest first, until it has found as many as are kept that are intact
// and have no piece in common. It takes the one at justRead for intact, and reports those that are not.
func (r *Replica[R]) findIntact(ctx context.Context, held holdings, justRead uint64) (intact []uint64, _ error) {
	var (
		store   = r.store()
		newer   map[string]piece
		damaged []uint64
	)
	for _, position := range held.own {
		pieces, err := store.piecesOf(ctx, position)
		if err == nil && shareAny(pieces, newer) { // That happens if the snapshot between the two is damaged.
			r.afresh.Store(true)
			continue
		}
		if err == nil && position != justRead {
			err = store.readBack(ctx, position)
		}
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err == nil:
			intact, newer = append(intact, position), pieces
		case errors.Is(err, errDamaged):
			damaged = append(damaged, position)
			r.config.Logger.Error("a snapshot is damaged, so it does not count among those kept; check the store", "position", position, "error", err)
		case !errors.Is(err, blob.ErrNotFound): // Otherwise newer ones have just replaced it.
			r.config.Logger.Warn("a snapshot cannot be read back, so it does not count among those kept", "position", position, "error", err)
		}
		if len(intact) == kept {
			break
		}
	}
	// A damaged one beyond the snapshot that has just been written is another cluster's, and no new one would get past it.
	if len(damaged) > 0 && (len(intact) < kept || justRead == 0 && damaged[0] > intact[0]) {
		r.replaceDamaged()
	}
	return intact, nil
}

func shareAny(a, b map[string]piece) bool {
	for name := range a {
		if _, shared := b[name]; shared {
			return true
		}
	}
	return false
}

// replaceDamaged calls for a snapshot at once. That one reuses no pieces, since the damage may be in one of them.
func (r *Replica[R]) replaceDamaged() {
	r.afresh.Store(true)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.turn.urgent = true
}
