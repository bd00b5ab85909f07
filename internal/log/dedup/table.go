// Package dedup is a log's deduplication table. It decides what becomes of each
// append: whether it lands, fails its condition, or repeats an earlier one.
//
// A [Table] is a function of the log's committed prefix and of nothing else, so
// every node that replays that prefix holds the same one. A [Draft] lays a
// sequencer's uncommitted decisions over it, and is thrown away at a handover.
//
// The table is bounded, but never by evicting an answer that a client may still
// need. A writer leaves only after it has been idle for the whole window. When
// the table is short of room, appends that would enlarge it are refused instead.
// A writer that has left is known by its epoch or its fingerprint, and is expired.
package dedup

import (
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// Limits bound a table's memory. They are part of the log's format: a checkpoint
// carries them, and a tick changes them, so that every node forgets the same writers.
type Limits struct {
	// Window is the least time for which an idle writer is remembered.
	Window time.Duration
	// Bytes bounds the writers and their unsettled answers. See [Draft.hasRoom].
	Bytes int
	// Answers bounds the answers of one writer.
	Answers int
	// Settled bounds the answers that named writers have settled, all together.
	// Those are kept only so that a program can replay its input after a restart.
	Settled int
}

// DefaultLimits are the ones that the API documents.
var DefaultLimits = Limits{Window: 10 * time.Minute, Bytes: api.MaxDedupBytes, Answers: api.MaxUnanswered, Settled: maxSettled}

const maxSettled = 1 << 20

// A Table is the writers and the fence, as of some tail.
type Table struct {
	State

	limits Limits
	room   Room // of the batch that is being applied
	// horizon is above the epoch of every forgotten writer, and never above Age.
	// It is zero until a writer has been forgotten.
	horizon uint64
	// forgotten has the named writers that have left, for those that come back without an epoch.
	forgotten fingerprints
	// clock is the sum of all ticks, so no machine's time of day has a part in it.
	clock   time.Duration
	commits recentMax

	writers roster
	// Writers outstay the window while there is room: named ones may come back after a restart, and others after a long cut.
	named, unnamed lru
	// used is what each account holds of limits.Bytes. It has no zeros.
	used map[account]int
	// depth is how many settled answers a named writer may keep. See [Table.shed].
	depth int

	draft *Draft         // if there is one
	group []batch.Record // scratch; see [prefetchGroup]
}

// State is what an append's conditions are checked against.
type State struct {
	Tail batch.Position
	// Fence starts again from the value of the record that begins a Generation.
	Fence, Generation uint64
	// Age is what a new writer takes as its epoch. It is the tail, plus one for
	// each record without entries, so it moves even while the tail stands still.
	Age uint64
	// Copy is zero unless the log was made as a copy of another.
	Copy Copy
}

// advance moves the state past a record, and returns the record's answer.
func (s *State) advance(r *batch.Record) remembered {
	answer := newRemembered(uint64(s.Tail), r.Digest, r.Verdict, false)
	s.Age += uint64(max(r.Count, 1))
	switch r.Verdict {
	case batch.Landed:
		s.Tail += batch.Position(r.Count)
		s.Fence = r.Fence
		if r.EndsGeneration {
			s.Generation++
		}
	case batch.Fenced, batch.Forbidden:
		answer.value = s.Fence
	}
	return answer
}

// NewTable returns the table of an empty log.
func NewTable(limits Limits) *Table {
	return &Table{limits: limits, depth: limits.Answers, writers: newRoster(), used: map[account]int{}}
}

// Len is how many writers the table holds.
func (t *Table) Len() int { return t.writers.count }

// Bytes is how much of its limit the table uses.
func (t *Table) Bytes() int { return t.named.bytes + t.unnamed.bytes }

// FingerprintBytes is the memory that the names of forgotten writers take, beside [Table.Bytes].
func (t *Table) FingerprintBytes() int { return t.forgotten.bytes }

// Settled is how many settled answers the table keeps, beside [Table.Bytes].
func (t *Table) Settled() int { return t.named.settled }

// Limits returns the limits that are in force.
func (t *Table) Limits() Limits { return t.limits }

// Apply moves the table past the next committed batch, and ends any draft. A batch without records changes nothing.
func (t *Table) Apply(b batch.Heads) {
	t.endDraft()
	t.apply(b, t.prefetchChanges, func(r *batch.Record) { t.remember(t.writers.get(r.Writer), r) })
}

// apply gives each group of the batch's records to prefetch, and then each that is an append to remember.
func (t *Table) apply(b batch.Heads, prefetch func([]batch.Record), remember func(*batch.Record)) {
	if len(b) == 0 {
		return
	}
	for len(b) > 0 {
		n := 0
		for ; len(b) > 0 && n < prefetchGroup; n++ {
			if n == len(t.group) {
				t.group = append(t.group, batch.Record{})
			}
			b = b.Next(&t.group[n])
		}
		prefetch(t.group[:n])
		for i := range n {
			if r := &t.group[i]; r.Verdict == batch.Tick {
				t.tick(r)
			} else if r.FromCopier() {
				t.applyCopied(r)
			} else if r.BareReset() {
				t.advance(r)
			} else {
				remember(r)
			}
		}
	}
	t.forget()
	t.shed()
	t.room = Room{}
}

// remember adds an append to its writer, which is nil if the table lacks it, and returns the writer.
func (t *Table) remember(w *writer, r *batch.Record) *writer {
	charged := 0
	if w == nil {
		// This may be a writer that was forgotten while the record was in flight. Its
		// earlier pipelines then stay stopped, because they began before this one.
		w = t.writers.add(r.Writer)
		w.named, w.first, w.settled, w.stoppedBelow = r.Named, r.Sequence, r.Sequence, min(r.PipelineStart, r.Sequence)
	} else {
		charged = w.bytes()
		t.unlink(w)
	}
	if r.Named && !w.named { // It may repeat this token without an epoch, whatever it gave before.
		t.charge(w, -charged)
		w.named, charged = true, 0
	}
	// The token may be repeated with any epoch from before now, whichever this attempt gave.
	past := t.Age
	if r.HasEpoch {
		past = max(past, r.Epoch)
	}
	w.pastEpoch = max(w.pastEpoch, past+1)
	if r.Verdict != batch.Landed {
		w.stoppedBelow = r.Sequence + 1
	}
	w.lastUsed, w.settled = t.clock, max(w.settled, min(r.Settled, r.Sequence))
	w.push(r.Sequence, t.advance(r))
	w.markStart(r.PipelineStart &^ batch.Independent)
	t.trim(w)
	t.link(w)
	t.charge(w, w.bytes()-charged)
	return w
}

// trim drops the answers that a writer need not keep. It must not be linked.
func (t *Table) trim(w *writer) {
	keep := w.unsettled()
	if w.named {
		keep += t.depth
	}
	w.retain(min(keep, t.limits.Answers))
}

// A table of up to tinyTable bytes needs all its room, and keeps no unnamed writer beyond the window.
const tinyTable = 64 << 10

// forget drops the writers that have been idle for the whole window. A writer's last use
// is stamped up to a tick and a commit early, so the window is that much longer.
//
// An unnamed one may only be cut off, so it stays until the table is half full. Up to there, [Draft.hasRoom] refuses nobody for it.
func (t *Table) forget() {
	idle := func(w *writer) bool {
		return w != nil && t.clock-w.lastUsed > t.limits.Window+TickEvery+t.commits.get()
	}
	for idle(t.unnamed.oldest) && (t.unnamed.bytes > within((t.limits.Bytes-tinyTable)/2, t.room.Unnamed) || t.Bytes() > t.limits.Bytes/2) {
		t.drop(t.unnamed.oldest)
	}
	for idle(t.named.oldest) && t.named.bytes > within(t.limits.Bytes/8, t.room.Named) {
		t.drop(t.named.oldest)
	}
}

// shed keeps the settled answers within their limit by halving the depth, so the
// writers that keep the most lose first, and one that keeps few loses nothing.
func (t *Table) shed() {
	if t.named.settled <= t.limits.Settled/4 {
		t.depth = min(max(2*t.depth, 1), t.limits.Answers)
	}
	for t.named.settled > t.limits.Settled {
		t.depth /= 2
		for _, block := range t.writers.blocks { // In order of address, which is far faster than the list's.
			for i := range block {
				if w, before := &block[i], block[i].len(); w.named && before > t.depth {
					t.trim(w)
					t.named.settled -= before - w.len()
				}
			}
		}
	}
}

// Skip moves the table past positions whose batches are lost. Any writer may have
// appended there, so all are forgotten, and no name is known to be new. The fence is the last one known.
func (t *Table) Skip(to batch.Position) {
	state := State{Tail: to, Fence: t.Fence, Generation: t.Generation, Age: t.Age + uint64(to-t.Tail), Copy: t.Copy.skipped(to)}
	t.endDraft()
	*t = *NewTable(t.limits)
	t.State, t.horizon, t.forgotten.lost = state, state.Age, true
}
