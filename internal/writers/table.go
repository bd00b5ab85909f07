// Package writers decides what becomes of each append: whether it lands, fails
// its condition, or repeats an earlier one.
//
// A [Table] is a function of the log's committed prefix and of nothing else, so
// every node that replays that prefix holds the same one. A [Draft] lays a
// sequencer's uncommitted decisions over it, and is thrown away at a handover.
package writers

import (
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/batch"
)

// Limits bound a table's memory. They are part of the log's format: a checkpoint
// carries them, so that whoever replays it forgets the same writers.
type Limits struct {
	// Born writers are forgotten beyond this many, or after this long idle. That
	// is safe at any time, because their next append is refused as expired.
	Born int
	Idle time.Duration
	// Unborn writers are forgotten only beyond this many: that is their whole guarantee.
	Unborn int
	// Answers bounds one writer's remembered answers, and Spare those of each
	// kind of writer together, not counting each writer's latest.
	Answers, Spare int
}

// DefaultLimits are the ones that the API documents.
var DefaultLimits = Limits{Born: 1 << 17, Idle: 10 * time.Minute, Unborn: 1 << 16, Answers: api.MaxUnanswered, Spare: 1 << 19}

// A Table is the writers and the fence, as of some tail.
type Table struct {
	Tail  batch.Position
	Fence uint64

	limits Limits
	// horizon is above the birth of every forgotten writer, and never above Tail.
	horizon      batch.Position
	clock        int64 // the latest batch's time, in Unix seconds
	writers      map[batch.WriterID]*writer
	born, unborn roll

	// Writers are made in blocks, since visiting 60,000 that are strewn over the heap
	// is one cache miss after another. Those not in use are listed in spare.
	blocks []*[blockWriters]writer
	spare  *writer
}

const blockWriters = 32

type writer struct {
	id    batch.WriterID
	birth batch.Position
	used  int64
	history

	roll       *roll
	prev, next *writer
	room       [2]remembered // for its answers, while they are few
}

// add makes a writer, which is in no roll yet.
func (t *Table) add(id batch.WriterID, birth batch.Position) *writer {
	if t.spare == nil {
		block := new([blockWriters]writer)
		for i := range block {
			block[i].next, t.spare = t.spare, &block[i]
		}
		t.blocks = append(t.blocks, block)
	}
	w := t.spare
	t.spare = w.next
	*w = writer{id: id, birth: birth}
	w.answers, t.writers[id] = w.room[:0], w
	return w
}

// A history is a writer's latest answers. They are consecutive and end just before sequence.
type history struct {
	sequence uint64
	answers  []remembered
}

type remembered struct {
	value   uint64
	digest  uint32
	verdict batch.Verdict
}

func (h *history) find(sequence uint64) (remembered, bool) {
	if back := h.sequence - sequence; sequence < h.sequence && back <= uint64(len(h.answers)) {
		return h.answers[len(h.answers)-int(back)], true
	}
	return remembered{}, false
}

// keep drops all but the latest n answers.
func (h *history) keep(n int) {
	if drop := len(h.answers) - n; drop > 0 && n <= 8 {
		h.answers = h.answers[:copy(h.answers, h.answers[drop:])]
	} else if drop > 0 {
		h.answers = h.answers[drop:]
	}
}

// A roll is one kind of writer, least recently used first.
type roll struct {
	oldest, newest *writer
	count, answers int
}

func (r *roll) push(w *writer) {
	w.roll, w.prev, w.next = r, r.newest, nil
	if r.newest == nil {
		r.oldest = w
	} else {
		r.newest.next = w
	}
	r.newest = w
	r.count++
	r.answers += len(w.answers)
}

func (r *roll) remove(w *writer) {
	if w.prev == nil {
		r.oldest = w.next
	} else {
		w.prev.next = w.next
	}
	if w.next == nil {
		r.newest = w.prev
	} else {
		w.next.prev = w.prev
	}
	r.count--
	r.answers -= len(w.answers)
}

// shed cuts the idlest writers down to their latest answer. It frees a quarter
// of the allowance at once, so that its walk is rare.
func (r *roll) shed(spare int) {
	if r.answers-r.count <= spare {
		return
	}
	for w := r.oldest; w != nil && r.answers-r.count > spare-spare/4; w = w.next {
		if n := len(w.answers); n > 1 {
			r.answers -= n - 1
			w.answers = append(w.room[:0], w.answers[n-1])
		}
	}
}

// NewTable returns the table of an empty log.
func NewTable(limits Limits) *Table {
	return &Table{limits: limits, writers: map[batch.WriterID]*writer{}}
}

// Len is how many writers the table holds.
func (t *Table) Len() int { return len(t.writers) }

// Apply moves the table past the next committed batch.
func (t *Table) Apply(b batch.Batch) {
	if b.Start().Position != t.Tail {
		panic("writers: a batch does not follow the table")
	}
	if b.Kind() != batch.Records {
		return
	}
	t.tick(b.Time().Unix())
	for r := range b.Records() {
		w := t.writers[r.Writer]
		if w == nil {
			w = t.add(r.Writer, r.Birth)
			if w.roll = &t.unborn; r.Born {
				w.roll = &t.born
			}
		} else {
			w.roll.remove(w)
		}
		w.used, w.sequence = t.clock, r.Sequence+1
		w.answers = append(w.answers, advance(r, &t.Tail, &t.Fence))
		w.keep(int(min(uint64(t.limits.Answers), w.sequence-min(r.Settled, r.Sequence))))
		w.roll.push(w)
	}
	t.forget()
}

// tick moves the clock forward. A leap may be only a sequencer whose clock is
// wrong, so it counts for at most half of the time that a writer may be idle.
func (t *Table) tick(now int64) {
	if excess := now - t.clock - int64(t.limits.Idle/time.Second)/2; excess > 0 {
		for w := t.born.oldest; w != nil; w = w.next {
			w.used += excess
		}
	}
	t.clock = max(t.clock, now)
}

// Skip moves the table past positions whose batches are lost. Any writer may have
// appended there, so all are forgotten. The fence is the last one known.
func (t *Table) Skip(to batch.Position) {
	*t = Table{Tail: to, Fence: t.Fence, limits: t.limits, horizon: to, clock: t.clock, writers: map[batch.WriterID]*writer{}}
}

// advance moves a tail and a fence past a record, and returns the record's answer.
func advance(r *batch.Record, tail *batch.Position, fence *uint64) remembered {
	answer := remembered{value: uint64(*tail), digest: r.Digest, verdict: r.Verdict}
	switch r.Verdict {
	case batch.Landed:
		*tail += batch.Position(r.Count)
		*fence = r.Fence
	case batch.Fenced:
		answer.value = *fence
	}
	return answer
}

func (t *Table) forget() {
	idle := t.clock - int64(t.limits.Idle/time.Second)
	// A writer born at the tail must stay, or the horizon would shut out every new one.
	for w := t.born.oldest; w != nil && w.birth < t.Tail; w = t.born.oldest {
		if t.born.count <= t.limits.Born && w.used >= idle {
			break
		}
		t.horizon = max(t.horizon, w.birth+1)
		t.drop(w)
	}
	for t.unborn.count > t.limits.Unborn {
		t.drop(t.unborn.oldest)
	}
	t.born.shed(t.limits.Spare)
	t.unborn.shed(t.limits.Spare)
}

func (t *Table) drop(w *writer) {
	w.roll.remove(w)
	delete(t.writers, w.id)
	*w, t.spare = writer{next: t.spare}, w
}
