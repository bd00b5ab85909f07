package repair

import (
	"cmp"
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A segment may have been repaired or moved before it was lost. Its earlier copies are then garbage that no record of the loss names, yet
// one on a node that was away, or in an archive that has given notice, may be the only one that is intact. Garbage does not say
// which segment it was, so while there are any records, the collector reads a batch of whatever it is about to delete.

// mayBeGivenUp reports whether one of this node's copies is of a segment with a record, or cannot be shown not to be.
func (k *Repairer) mayBeGivenUp(t *loop.Task, kept metastore.AllKept, id uint64) bool {
	if kept.HasCopy(id) {
		return true
	}
	for ; len(kept) > 0 && k.disk.Has(id); t.Sleep(maxRest) {
		contents, err := loop.Await(t, func(done func(disk.Contents, error)) { k.disk.Inspect(id, done) })
		if err != nil || len(contents.Stored) == 0 {
			return err != nil
		}
		at := contents.Stored[0].From
		raw, err := loop.Await(t, func(done func([][]byte, error)) {
			k.disk.Read(id, at, at+1, 1, loglet.Priority{Class: loglet.Repair}, done)
		})
		if !errors.Is(err, loglet.ErrOverloaded) {
			segment, err := segmentOf(raw, err)
			return err != nil || len(kept.Of(segment)) > 0
		}
	}
	return false
}

// keepIfGivenUp returns errNotDue if one location of some archived garbage holds a segment with a record. The garbage then has a record too.
func (k *Repairer) keepIfGivenUp(t *loop.Task, kept metastore.AllKept, p, site loglet.Placement) error {
	if len(kept) == 0 || slices.ContainsFunc(kept, func(r metastore.Kept) bool { return slices.Contains(r.Earlier, p.ID) }) {
		return nil
	}
	segment, err := k.segmentIn(t, site)
	records := kept.Of(segment)
	if errors.Is(err, errUnreadable) {
		return nil
	} else if err != nil || len(records) == 0 {
		return err
	}
	own := records[0]
	own.Placement = p
	for i, r := range records {
		records[i].Earlier = append(slices.Clip(r.Earlier), p.ID)
	}
	if err := k.logs.Store.Keep(t, append(metastore.AllKept{own}, records...)...); err != nil {
		return err
	}
	return errNotDue
}

// segmentIn returns the ID of the segment that a placement holds, or errUnreadable if it has no intact batch.
func (k *Repairer) segmentIn(t *loop.Task, p loglet.Placement) (uint64, error) {
	store, err := k.logs.Protocols.Store(p.Protocol)
	if err != nil {
		return 0, err
	}
	read := func(at loglet.Offset) (uint64, error) {
		return segmentOf(store.Read(t, p, loglet.Range{From: at, To: at + 1, Limit: 1, Priority: loglet.Priority{Class: loglet.Repair}}))
	}
	if segment, err := read(0); err == nil { // To say what it holds, an archive reads all of it.
		return segment, nil
	}
	held, err := loglet.Held(t, store, p, 0)
	if len(held) == 0 {
		return 0, cmp.Or(err, errUnreadable)
	}
	return read(held[0].From)
}

// segmentOf returns the ID of the segment from which a read has got its first batch.
func segmentOf(raw [][]byte, err error) (uint64, error) {
	if len(raw) == 0 {
		return 0, cmp.Or(err, errUnreadable)
	}
	first, err := batch.Intact(raw[0])
	if err != nil {
		return 0, err
	}
	return first.Segment(), nil
}
