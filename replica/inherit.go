package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
)

// inheritedSnapshots is as many as the replicas keep.
const inheritedSnapshots = 2

// Inherit gives the database in a forked, restored or promoted log a snapshot to start from. It copies the newest one
// of the log's source that the log goes on from, into a store of the new database's own, and returns its position.
// That is zero if there is none and the log is whole. It also copies the one before, to which the replicas go back if
// an entry that the newest has applied is skipped. It changes nothing in the source's store, and may be repeated.
func Inherit(ctx context.Context, log *client.Log, from, to blob.Store) (position uint64, _ error) {
	bounds, err := log.Bounds(ctx)
	if err != nil {
		return 0, err
	} else if err := checkPromoted(log, bounds); err != nil {
		return 0, err
	}
	own, held, err := takeStockOf(ctx, log, to)
	if err = cmp.Or(err, held.failure); err != nil || held.settled() && held.newest() > *bounds.Copy.PromotedAt {
		return held.newest(), err
	}
	var copied []uint64
	if held.settled() { // An earlier call may have been cut short.
		copied = held.usable()
	}
	old := snapshotStore{Store: from}
	positions, err := old.snapshots(ctx)
	if err != nil {
		return 0, err
	}
	unfit := fmt.Errorf("%w: the log needs one from between positions %d and %d, and the source's store has %v", ErrNoSnapshot, bounds.TrimPoint, *bounds.Copy.PromotedAt, positions)
	for _, position := range positions {
		if position < bounds.TrimPoint || position > *bounds.Copy.PromotedAt || len(copied) >= inheritedSnapshots || slices.Contains(copied, position) {
			continue
		}
		switch err := own.inherit(ctx, log, bounds, old, position); {
		case err == nil:
			copied = append(copied, position)
		case errors.Is(err, errDamaged), errors.Is(err, ErrWrongSnapshot):
			unfit = fmt.Errorf("%w; at %d, %v", unfit, position, err)
		default:
			return 0, err
		}
	}
	if len(copied) > 0 {
		return slices.Max(copied), nil
	}
	if bounds.TrimPoint == 0 && bounds.LostTo == 0 {
		return 0, nil
	}
	return 0, unfit
}

// inherit copies one snapshot and its pieces from another store, under a header that names this store's log and cluster.
func (s snapshotStore) inherit(ctx context.Context, log *client.Log, bounds *api.TailResponse, old snapshotStore, position uint64) error {
	name := fmt.Sprintf(snapshotName, position)
	h, source, err := old.open(ctx, name)
	if err != nil {
		return err
	}
	defer source.body.Close()
	if err := checkDescent(ctx, log, bounds.Copy.Source, h); err != nil {
		return err
	}
	for _, f := range source.files {
		for _, p := range f.Pieces {
			var data bytes.Buffer
			if err := source.copyPiece(ctx, &data, p); err != nil {
				return err
			} else if err := s.Put(ctx, p.name(), bytes.NewReader(data.Bytes())); err != nil {
				return err
			}
		}
	}
	h.Cluster, h.Point.LogID = s.lineage.own, s.logID
	snapshot := capture{header: h, image: Image{Write: func(w io.Writer) error {
		_, err := io.Copy(w, source)
		return err
	}}}
	r, w := io.Pipe()
	written := make(chan error)
	go func() {
		frames := newFrameWriter(w)
		err := snapshot.writeTo(frames, source.files)
		if err == nil {
			err = frames.Close()
		}
		w.CloseWithError(err)
		written <- err
	}()
	err = s.Put(ctx, name, r)
	r.CloseWithError(err)
	return cmp.Or(<-written, err)
}

// checkDescent refuses a snapshot that is not of the history which a log has copied. A rehearsal of a restore has the
// source's log ID too. The snapshot's last entry tells them apart or, where the copy lacks that entry, its cluster does.
func checkDescent(ctx context.Context, log *client.Log, source *api.Source, h header) error {
	fits := h.Cluster == xxhash.Sum64String(source.ClusterId)
	for e, err := range log.Read(ctx, client.From(max(h.Point.Position, 1)-1), client.To(h.Point.Position)) {
		if err == nil {
			fits = xxhash.Sum64(e.Data) == h.Point.LastEntry
		} else if !errors.Is(err, client.ErrTrimmed) && !errors.Is(err, client.ErrLost) {
			return err
		}
	}
	if fits && h.Point.LogID == source.LogId {
		return nil
	}
	return checkReported(ctx, log, h)
}

// checkReported refuses a snapshot unless a replica has reported its checksum, at its position, in a log.
//
// A copy of a copy knows only the ID of the log in between, while the snapshots have the first log's. But a snapshot is taken at a
// check, and the reports on that are copied with all other entries. Their checksum covers every command so far, so it names one history.
func checkReported(ctx context.Context, log *client.Log, h header) error {
	for e, err := range log.Read(ctx, client.From(h.Point.Position)) {
		if errors.Is(err, client.ErrTrimmed) || errors.Is(err, client.ErrLost) {
			break
		} else if err != nil {
			return err
		} else if k, body := parseEntry(e.Data); k == kindReport {
			r, ok := parseMessage[report](body)
			if ok && r.Position == h.Point.Position && r.Checksum == fold(h.Point.History, h.Digest.Sum) {
				return nil
			} else if ok && r.Position > h.Point.Position { // Each replica reports in order.
				break
			}
		}
	}
	return fmt.Errorf("%w: it is not of the log that was copied", ErrWrongSnapshot)
}
