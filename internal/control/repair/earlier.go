package repair

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A segment may have been repaired or moved before it was lost. Its earlier copies are then garbage that no record of the loss names, yet
// one on a node that was away, or in an archive that has given notice, may be the only one that is intact. Not all garbage says which
// segment it was, so the collector reads a batch of it, if it is stale or if there are any records. An earlier copy of a segment with a
// record is set aside. A stale copy of any other segment stays in its bin until all of the segment can be read where it is now,
// and is used to repair it meanwhile: see mend.go.

// staleAfter is how long garbage is deleted on the word of the move that replaced it, which has just written or checked the new copies.
const staleAfter = 30 * time.Second

var (
	errSetAside    = errors.New("the copy may have entries that were given up")
	errStillNeeded = errors.New("an earlier copy stays until its segment can be read")
)

// checkCopy returns nil if one of this node's copies that no chain names may be deleted, and otherwise errSetAside or errStillNeeded.
// The copy is a member of the placement p.
func (k *Repairer) checkCopy(t *loop.Task, kept metastore.AllKept, p loglet.Placement, id uint64, stale bool) error {
	if kept.HasCopy(id) {
		return errSetAside
	} else if len(kept) == 0 && !stale {
		return nil
	}
	switch segment, err := k.segmentOfCopy(t, id); {
	case errors.Is(err, disk.ErrDeleted): // The sweep and the collector may both come to a copy.
	case err != nil || segment != 0 && len(kept.Of(segment)) > 0:
		return errSetAside
	case segment != 0 && stale:
		return k.checkReplaced(t, segment, p)
	}
	return nil
}

// segmentOfCopy returns the ID of the segment that one of this node's copies holds, or zero if the copy is empty or gone.
func (k *Repairer) segmentOfCopy(t *loop.Task, id uint64) (uint64, error) {
	for ; k.disk.Has(id); t.Sleep(maxRest) {
		contents, err := loop.Await(t, func(done func(disk.Contents, error)) { k.disk.Inspect(id, done) })
		if err != nil || len(contents.Stored) == 0 {
			return 0, err
		}
		at := contents.Stored[0].From
		raw, err := loop.Await(t, func(done func([][]byte, error)) {
			k.disk.Read(id, at, at+1, 1, loglet.Priority{Class: loglet.Repair}, done)
		})
		if !errors.Is(err, loglet.ErrOverloaded) {
			return segmentOf(raw, err)
		}
	}
	return 0, nil
}

// checkReplaced returns errStillNeeded if a log still needs the sealed segment with an ID, and some batch of that cannot be read,
// even after a repair from an earlier placement.
func (k *Repairer) checkReplaced(t *loop.Task, id uint64, earlier loglet.Placement) error {
	for c, s := range k.segments(t, func(c *chain.Chain, s *chain.Segment) bool {
		return s.ID == id && (s.End != nil && s.End.Position > c.Trim || s.End == nil && s.Restored != nil)
	}) {
		if s.End == nil {
			return fmt.Errorf("%w: restored log %q has yet to seal segment %d", errStillNeeded, c.Name, s.Number)
		}
		if k.checkReadable(t, c, s) == nil {
			continue
		}
		k.mend(t, c, s, earlier)
		if now := k.logs.Store.Chain(c.Name); now != nil && now.ID == c.ID && now.Segment(s.Number) != nil && now.Segment(s.Number).ID == id {
			c, s = now, now.Segment(s.Number)
		}
		if err := k.checkReadable(t, c, s); err != nil {
			return err
		}
	}
	delete(k.unreadable, id)
	// The segment also reads well if its loss has been accepted since the caller listed the records, which may be hours ago.
	kept, err := k.logs.Store.Kept(t)
	if err == nil && len(kept.Of(id)) > 0 {
		return errStillNeeded
	}
	return err
}

// checkReadable returns errStillNeeded if some batch of a sealed segment cannot be read from a disk or an archive.
func (k *Repairer) checkReadable(t *loop.Task, c *chain.Chain, s *chain.Segment) error {
	if _, failedBefore := k.unreadable[s.ID]; !failedBefore {
		k.readingBack++
		defer func() { k.readingBack-- }()
	}
	stored := *s
	stored.Placement = k.evicted(t, s.Placement)
	// The batch that failed last time comes first, so that a retry which fails again is cheap.
	for _, span := range []loglet.Span{{From: k.unreadable[s.ID], To: s.End.Offset}, {To: min(k.unreadable[s.ID], s.End.Offset)}} {
		for at := span.From; at < span.To; {
			batches, err := k.read(t, &stored, loglet.Range{From: at, To: span.To, Limit: chunkBytes}, c.ID)
			if err != nil {
				k.unreadable[s.ID] = at
				return fmt.Errorf("%w: segment %d of log %q: %v", errStillNeeded, s.Number, c.Name, err)
			}
			at += loglet.Offset(len(batches))
			t.Sleep(k.spend(uint64(batch.Size(batches))))
		}
	}
	delete(k.unreadable, s.ID)
	return nil
}

// checkShared is [Repairer.checkCopy] for one location of garbage that is on no node. If that holds
// a segment with a record, the garbage gets a record too, and the error is errNotDue.
func (k *Repairer) checkShared(t *loop.Task, kept metastore.AllKept, p, site loglet.Placement, stale bool) error {
	if len(kept) == 0 && !stale || slices.ContainsFunc(kept, func(r metastore.Kept) bool { return slices.Contains(r.Earlier, p.ID) }) {
		return nil
	}
	segment, err := k.segmentIn(t, site)
	records := kept.Of(segment)
	switch {
	case errors.Is(err, errUnreadable):
		return nil
	case err == nil && len(records) == 0 && stale:
		return k.checkReplaced(t, segment, site)
	case err != nil || len(records) == 0:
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
