package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/fifo"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A dedupState keeps the heads of its latest batches for this long, up to this
	// size. A node that is further behind fetches the whole table instead.
	recentFor   = time.Second
	recentBytes = 4 << 20
	// A table of up to smallTable bytes is encoded on the loop, and fits in a segment's first batch.
	smallTable = 32 << 10
)

// A dedupState is the deduplication table as of a place in the log. It is cold, with no
// table, until it has read a checkpoint or fetched a table from a sequencer.
type dedupState struct {
	table *dedup.Table
	at    virtuallog.ReadPosition
	// stowed takes the table's place while its log is dormant, and stowing is the task that puts it there. See spill.go.
	stowed  *stowedTable
	stowing *loop.Task
	// counted is the table's part in total, which is one of [Host.tables] while a role has this state.
	counted tableSize
	total   *tableSize
	// draft is set while a sequencer lays its uncommitted decisions over the table.
	draft *dedup.Draft
	// undecided is set while the deduplication state includes batches that a seal has found, and
	// that belong to the log only if this node's successor commits its begin.
	undecided bool

	// recent has every batch of records from recentFrom to at, for the nodes that follow this one.
	recent      fifo.Queue[keptUpdate]
	recentFrom  virtuallog.ReadPosition
	recentBytes int

	// While another thread encodes the table, it stays as it was at frozenAt, and the batches wait in backlog.
	encoders int
	frozenAt virtuallog.ReadPosition
	backlog  fifo.Queue[*buffer.Buffer] // of heads
	thawed   loop.Signal
}

// An update is one batch of records, and the place after it.
type update struct {
	heads batch.Heads
	end   virtuallog.ReadPosition
	time  time.Time
}

// A keptUpdate is an update that has its heads in a buffer of its own.
type keptUpdate struct {
	heads *buffer.Buffer
	end   virtuallog.ReadPosition
	time  time.Time
}

func newDedupState(table *dedup.Table, at virtuallog.ReadPosition) *dedupState {
	return &dedupState{table: table, at: at, recentFrom: at}
}

// advance moves the deduplication state past the next batch. It copies the heads.
func (l *dedupState) advance(u update) {
	l.at = u.end
	if len(u.heads) == 0 {
		return
	}
	heads := buffer.Copy(u.heads)
	l.backlog.Push(heads.Retain())
	if l.encoders == 0 {
		l.applyOldest()
	}
	l.recent.Push(keptUpdate{heads, u.end, u.time})
	l.recentBytes += len(u.heads)
	for l.recent.Len() > 1 && (l.recentBytes > recentBytes || u.time.Sub(l.recent.Items()[0].time) > recentFor) {
		oldest := l.recent.Pop()
		l.recentFrom, l.recentBytes = oldest.end, l.recentBytes-len(oldest.heads.B)
		oldest.heads.Release()
	}
}

func (l *dedupState) applyOldest() {
	heads := l.backlog.Pop()
	if l.draft != nil {
		l.draft.Commit(heads.B)
	} else {
		l.table.Apply(heads.B)
	}
	heads.Release()
	l.countIn(l.total)
}

// applyBacklog brings a table that is not being encoded up to date.
func (l *dedupState) applyBacklog() {
	for l.backlog.Len() > 0 {
		l.applyOldest()
	}
}

// thaw is applyBacklog one batch at a time, between the loop's other work. Thousands of appends
// commit while a large table is encoded, and to apply them all at once would stop those behind for milliseconds.
func (l *dedupState) thaw(on *loop.Loop) {
	if l.encoders == 0 && l.backlog.Len() > 0 {
		l.applyOldest()
		on.Soon(func() { l.thaw(on) })
	}
}

// since returns the batches after a place, if the deduplication state still has them all.
func (l *dedupState) since(place virtuallog.ReadPosition) (_ []keptUpdate, ok bool) {
	if l.cold() || l.undecided || place.Compare(l.recentFrom) < 0 || place.Compare(l.at) > 0 {
		return nil, false
	}
	i, found := slices.BinarySearchFunc(l.recent.Items(), place, func(u keptUpdate, b virtuallog.ReadPosition) int { return u.end.Compare(b) })
	if found {
		i++
	}
	return l.recent.Items()[i:], true
}

// encode calls done, now or later, with a checkpoint of the table and the place that it is of.
//
// Encoding 60,000 writers takes milliseconds, for which appends must not wait. So another
// thread does it, while the table is only read: a sequencer's draft goes on deciding, and
// keeps the decisions that have committed meanwhile as if they had not.
func (l *dedupState) encode(on *loop.Loop, done func(checkpoint []byte, at virtuallog.ReadPosition)) {
	if l.encoders == 0 {
		l.applyBacklog()
		l.frozenAt = l.at
		if l.table.CheckpointSize() <= smallTable {
			done(l.table.Checkpoint(), l.at)
			return
		}
	}
	var checkpoint []byte
	table, at := l.table, l.frozenAt
	l.encoders++
	on.Offload(func(context.Context) { checkpoint = table.Checkpoint() }, func() {
		l.encoders--
		if l.encoders == 0 {
			l.thaw(on)
			l.thawed.Broadcast()
		}
		done(checkpoint, at)
	})
}

// catchUp returns a deduplication state at the end of the last sealed segment: l itself, unless that is cold or of no use.
func (l *dedupState) catchUp(t *loop.Task, log *virtuallog.Log, h *Host) (*dedupState, error) {
	l.awaitTable(t, h)
	for l.encoders > 0 {
		l.thawed.Wait(t)
	}
	l.applyBacklog()
	l.draft = nil
	c := log.Chain
	open, end := c.Open(), virtuallog.ReadPosition{Segment: c.Open().Number}
	last := c.Segment(open.Number - 1)
	if last != nil {
		end = virtuallog.ReadPosition{Segment: last.Number, Offset: last.End.Offset}
	}
	if base, _ := c.LastCheckpoint(); l.table == nil || l.at.Compare(end) > 0 || l.at.Segment < max(base, c.First) {
		var err error
		if l, err = fromCheckpoint(t, log, h.limits); err != nil {
			return nil, err
		}
	}

	if last != nil && c.LostTo <= last.Start {
		h.fetchHeads(t, l, last)
	}
	var filled batch.Position
	crossesLoss := l.table.Tail <= c.LostTo
	for page, err := range log.ReadUrgently(t, l.at, open.Number) {
		if err != nil {
			return nil, err
		}
		for _, b := range page.Batches {
			u := update{end: virtuallog.ReadPosition{Segment: page.Next.Segment, Offset: b.End().Offset}, time: t.Now()}
			switch {
			case b.Kind() == batch.Filler:
				filled = b.End().Position
				l.skip(log.Chain, filled)
			case b.Start().Position >= filled: // Or else it is from the hole, and a restore has found an old copy.
				l.reach(log, b.Start().Position)
				u.heads = b.Heads()
			}
			if l.advance(u); filled > 0 { // A generation may have ended in the hole.
				for r := range u.heads.Records() {
					if r.Verdict == batch.Landed {
						l.table.Generation = r.GenerationAfter()
					}
				}
			}
		}
	}
	l.at = end
	sawPromotion := l.table.Copy.Promoted && filled == 0
	l.reach(log, open.Start)
	if filled > 0 || crossesLoss { // A batch without entries may have raised the fence, and its loss leaves no gap.
		l.restoreFence(c, open.Start)
	}
	if left := c.Left(); left != nil && !l.table.Copy.Promoted { // Its record was lost with no entry, so no gap stands for it.
		l.table.Copy.Promoted, l.table.Copy.At = true, *left
	}
	if last != nil && last.End.Position < open.Start { // The open segment records the generation, for every later replay.
		l.table.EndLost()
		if l.table.Copy.Promoted {
			if !sawPromotion {
				l.table.PassBranches()
			}
			l.table.BranchOff(c.ID)
		}
	}
	return l, nil
}

// reach checks that the table ends at a position, and takes it there across a gap that an operator has accepted.
func (l *dedupState) reach(log *virtuallog.Log, p batch.Position) {
	if p <= log.Chain.LostTo || p <= log.Chain.FirstPosition() {
		l.skip(log.Chain, p)
	}
	if l.table.Tail != p {
		panic(fmt.Sprintf("sequencer: the deduplication table of log %q ends at %d, and the log goes on at %d", log.Name(), l.table.Tail, p))
	}
}

// skip takes the table across any lost positions up to p, and across a promotion that lies among them.
func (l *dedupState) skip(c *chain.Chain, p batch.Position) {
	if l.table.Tail < p {
		if left := c.Left(); left != nil && *left < p && !l.table.Copy.Promoted {
			l.table.RecallPromotion(*left, c.SourceCounts.Report())
		}
		l.table.Skip(p)
		l.countIn(l.total)
		l.restoreFence(c, p)
		l.recent, l.recentBytes, l.recentFrom = fifo.Queue[keptUpdate]{}, 0, virtuallog.ReadPosition{Segment: l.at.Segment + 1}
	}
}

// restoreFence raises the table's fence to the last that the chain has recorded up to a position. The batch
// that raised it may have been trimmed long ago, and the only checkpoint that had it lost with its segment.
func (l *dedupState) restoreFence(c *chain.Chain, p batch.Position) {
	for s := range c.Segments.All() {
		if s.Start <= p && cmp.Or(cmp.Compare(s.Generation, l.table.Generation), cmp.Compare(s.Fence, l.table.Fence)) > 0 {
			l.table.Fence, l.table.Generation = s.Fence, s.Generation
		}
	}
}

// fromCheckpoint returns the state at the start of the last sealed segment whose checkpoint is whole, or else an empty one before the first.
func fromCheckpoint(t *loop.Task, log *virtuallog.Log, limits dedup.Limits) (*dedupState, error) {
	c := log.Chain
	for s := c.Segment(c.Open().Number - 1); s != nil; s = c.Segment(s.Number - 1) {
		if !s.ReplayEnd().Checkpointed() {
			continue
		}
		if table, err := readCheckpoint(t, log, s.Number); err != nil {
			return nil, err
		} else if table != nil {
			return newDedupState(table, virtuallog.ReadPosition{Segment: s.Number}), nil
		}
	}
	table := dedup.NewTable(limits)
	table.Generation = c.FenceInForce().Generation
	return newDedupState(table, virtuallog.ReadPosition{Segment: c.First}), nil
}

// readCheckpoint returns the table as of the start of a sealed segment, among whose first batches its parts are. It is nil if one may be lost.
func readCheckpoint(t *loop.Task, log *virtuallog.Log, segment uint64) (*dedup.Table, error) {
	var checkpoint []byte
	for page, err := range log.ReadUrgently(t, virtuallog.ReadPosition{Segment: segment}, segment+1) {
		if err != nil {
			return nil, err
		}
		for _, b := range page.Batches {
			if b.Kind() == batch.Filler {
				return nil, nil
			} else if b.Kind() != batch.Records {
				checkpoint = append(checkpoint, b.Body()...)
			}
			if b.Kind() == batch.CheckpointEnd {
				return decode(t, checkpoint)
			}
		}
	}
	return nil, fmt.Errorf("segment %d of log %q has no whole checkpoint", segment, log.Name())
}

// decode is [dedup.Restore], away from the loop if the table is large.
func decode(t *loop.Task, checkpoint []byte) (*dedup.Table, error) {
	if len(checkpoint) <= smallTable {
		return dedup.Restore(checkpoint)
	}
	return loop.Block(t, time.Minute, func(context.Context) (*dedup.Table, error) { return dedup.Restore(checkpoint) })
}
