package dedup

import (
	"cmp"
	"math"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// TickEvery is the resolution of a table's clock. It must be far shorter than the life of
// a segment, since the time after a segment's last tick is not counted.
const TickEvery = time.Millisecond

// Tick returns the record by which a sequencer tells every table how much time has
// passed, by its monotonic clock, and which window and size the log's policy asks for.
//
// Only intervals on one machine are ever added up. A sequencer whose time of day is
// wrong therefore neither shortens the window nor stops writers from leaving.
//
// A writer's last use is stamped when its batch is cut, and its window starts only when that
// commits. So a tick also gives the longest that a batch has waited since the last one.
func Tick(elapsed, longestCommit time.Duration, limits Limits) batch.Record {
	return batch.Record{
		Verdict: batch.Tick, Sequence: uint64(elapsed), Fence: uint64(longestCommit), Epoch: uint64(limits.Window), Settled: uint64(limits.Bytes),
		Named: true, // See [Table.tick].
	}
}

// Room is what the sequencer's node has memory for, of the things that a table keeps beyond the window and would
// otherwise never give up. It holds for one batch. A zero is no bound.
type Room struct {
	Named, Unnamed, Fingerprints int
	// Settled replaces that of the [Limits], and so lasts beyond the batch. It needs cluster version 5.
	Settled int
	// AfterLapse has a table keep fingerprints after a lapse too. It needs cluster version 5.
	AfterLapse bool
}

// Tell adds the room to a tick.
func (room Room) Tell(tick batch.Record) batch.Record {
	tick.PipelineStart, tick.ExpectTail = uint64(room.Named), batch.Position(room.Fingerprints)
	tick.Digest = batch.Digest(min(room.Unnamed, math.MaxInt32))
	tick.MayNotRaise, tick.Generation = room.AfterLapse, uint64(room.Settled)
	return tick
}

// NeedsTick reports whether a batch without a tick could make the table forget a name without the
// fingerprint that the room asks for.
func (t *Table) NeedsTick(room Room) bool {
	return room.AfterLapse && t.forgotten.lost && t.named.count > 0
}

// within is the lesser of a limit and a part of a [Room].
func within(limit, room int) int { return min(limit, cmp.Or(room, limit)) }

func (t *Table) tick(r *batch.Record) {
	t.room = Room{Named: int(r.PipelineStart), Unnamed: int(r.Digest), Fingerprints: int(r.ExpectTail), AfterLapse: r.MayNotRaise}
	elapsed := time.Duration(r.Sequence).Truncate(TickEvery) // as a checkpoint keeps it
	t.clock += elapsed
	t.limits.Window, t.limits.Bytes = time.Duration(r.Epoch), int(r.Settled)
	t.limits.Settled = cmp.Or(int(r.Generation), t.limits.Settled)
	period := t.limits.Window
	if !r.Named { // A stored tick of cluster version 1 keeps its rule, since every node must forget the same writers.
		period += t.commits.get()
	}
	t.commits.observe(time.Duration(r.Fence), elapsed, period)
}

// A recentMax is the longest commit among the batches whose writers may still be within the window. Those
// windows began when their batches committed, so a commit is remembered for at least one window after it was last reported.
type recentMax struct {
	current, previous time.Duration
	age               time.Duration // of current
}

func (m *recentMax) observe(d, elapsed, period time.Duration) {
	m.age += elapsed
	if m.age > period+TickEvery {
		m.previous, m.current, m.age = m.current, 0, 0
	}
	m.current = max(m.current, d)
}

func (m *recentMax) get() time.Duration { return max(m.current, m.previous) }
