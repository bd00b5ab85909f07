package dedup

import "github.com/switchyard-log/switchyard/internal/storage/batch"

// A writer is looked up once for an append, when that is decided. The draft lists its decisions in
// order, each with the way back to its writer, so a commit neither hashes nor searches.
//
// The draft changes nothing in the table but [writer.pending], which no checkpoint reads. So another
// thread may encode the table meanwhile, and a handover has nothing to undo.

// A pending is one writer's uncommitted decisions.
type pending struct {
	id batch.WriterID
	// writer points back to this. It is nil while the table lacks the writer, and [Draft.strangers] has this instead.
	writer *writer
	history
	stoppedBelow uint64
	nextSpare    *pending
}

// nothingPending stands in for a writer that has no uncommitted decisions, and never changes.
var nothingPending pending

// idleWriters is for how many pending writers a draft keeps room once a burst has committed.
const idleWriters = 1024

// find returns the table's writer and its uncommitted decisions. Either may be nil.
func (d *Draft) find(id batch.WriterID) (*writer, *pending) {
	if w := d.table.writers.get(id); w != nil {
		return w, w.pending
	}
	return nil, d.strangers[id]
}

// addPending is for a writer that has no uncommitted decisions yet. If the table lacks it, w is nil.
func (d *Draft) addPending(id batch.WriterID, w *writer) *pending {
	p := d.spare
	if p == nil {
		p, d.made = new(pending), d.made+1
	}
	d.spare, p.nextSpare, p.id = p.nextSpare, nil, id
	d.attach(p, w)
	return p
}

func (d *Draft) attach(p *pending, w *writer) {
	if p.writer = w; w != nil {
		w.pending = p
	} else {
		d.strangers[p.id] = p
	}
}

func (d *Draft) detach(p *pending) {
	if p.writer != nil {
		p.writer.pending = nil
	} else {
		delete(d.strangers, p.id)
	}
}

// Commit moves the oldest batch of decisions into the table.
func (d *Draft) Commit(b batch.Heads) {
	d.table.apply(b, d.prefetchOldest, d.commitOldest)
	if d.uncommitted.Len() == 0 {
		if d.reserved = nil; d.made > idleWriters {
			d.strangers, d.spare, d.made = map[batch.WriterID]*pending{}, nil, 0
		}
	}
}

func (d *Draft) commitOldest(r *batch.Record) {
	p := d.uncommitted.Pop()
	if p.id != r.Writer {
		panic("dedup: a record has committed that is not the oldest decision")
	}
	d.reserve(r.Writer, -1)
	w := d.table.remember(p.writer, r)
	if d.detach(p); p.len() > 1 {
		p.keep(p.len() - 1)
		d.attach(p, w)
	} else {
		*p, d.spare = pending{nextSpare: d.spare}, p
	}
}

// endDraft throws away the decisions that have not committed. Their draft can do no more than tell its state.
func (t *Table) endDraft() {
	if d := t.draft; d != nil {
		for _, p := range d.uncommitted.Items() {
			d.detach(p)
		}
		*d, t.draft = Draft{state: d.state}, nil
	}
}

// reservedFor is how many of a principal's records are uncommitted. Only a table that is
// short of room asks, so they are counted from the first question until all have committed.
func (d *Draft) reservedFor(principal batch.PrincipalID) int {
	if d.reserved == nil {
		d.reserved = map[batch.PrincipalID]int{}
		for _, p := range d.uncommitted.Items() {
			d.reserve(p.id, +1)
		}
	}
	return d.reserved[principal]
}

func (d *Draft) reserve(id batch.WriterID, records int) {
	if d.reserved == nil {
		return
	}
	if d.reserved[id.Principal()] += records; d.reserved[id.Principal()] == 0 {
		delete(d.reserved, id.Principal())
	}
}
