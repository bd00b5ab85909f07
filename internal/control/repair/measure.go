package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// The chain's estimate of a segment's space has padding for every batch. But batches that wait for one sync share a write, and so
// do those that repair copies. A limit on size would then keep a fraction of what it says. So padding counts only once a replica has shown it.

// measureTimeout bounds the questions of one application of a policy. The next goes on from there.
const measureTimeout = time.Second

var spaceMethod = rpc.Method[uint64, uint64]{Name: "repair.space"}

func (k *Repairer) serveSpace(t *loop.Task, _ string, id *uint64) (*uint64, error) {
	space, err := loop.Await(t, func(done func(uint64, error)) { k.disk.Space(*id, done) })
	return &space, err
}

// A measurement is the space that a copy of a segment took, up to some offset.
type measurement struct {
	id    uint64
	to    loglet.Offset
	space uint64
}

// measured is the space that a segment is known to take.
func (w *logState) measured(s *chain.Segment, to batch.Boundary) uint64 {
	if m := w.measurements[s.Number]; m.id == s.ID && m.to <= to.Offset {
		return max(to.Bytes, min(m.space, s.Footprint(to)))
	}
	return to.Bytes
}

// checkpoint is the size of a segment's checkpoint of the deduplication table, if that is large.
// Until the chain has it, the nearest that are known stand in for it.
func (k *Repairer) checkpoint(w *logState, number uint64) (bytes uint64) {
	undated := w.Chain.Undated()
	if before := w.Chain.Segment(min(number, undated) - 1); before != nil {
		bytes = before.NextCheckpoint
	}
	if own := k.sequencers.Sequencer(w.Log); own != nil && number > undated {
		if own.Segment.Number == number && own.CommitPoint().Checkpointed() {
			return own.LargeCheckpoint()
		}
		return max(bytes, own.LargeCheckpoint())
	}
	return bytes
}

// counted is the space that counts towards a limit on size. Checkpoints do not, or a few handovers would push every entry out of a quiet log.
func (k *Repairer) counted(w *logState) chain.Space {
	return func(s *chain.Segment, to batch.Boundary) uint64 {
		return lessCheckpoint(w.measured(s, to), to, k.checkpoint(w, s.Number))
	}
}

// lessCheckpoint takes a checkpoint off a segment's space, with the most padding that its parts can have. The other batches' bytes are always left.
func lessCheckpoint(space uint64, to batch.Boundary, checkpoint uint64) uint64 {
	return max(space-min(space, checkpoint+checkpoint/16), to.Bytes-min(to.Bytes, checkpoint))
}

// measure asks about the segments whose padding decides how far the policy trims, and reports whether it has all the answers.
func (k *Repairer) measure(t *loop.Task, w *logState) (complete bool) {
	c, began, now, commitPoint := w.Chain, t.Now(), k.Elapsed(w.Chain), w.CommitPoint()
	if c.Policy.Retain.Bytes == 0 && c.Policy.Cursors.Bytes == 0 {
		return true
	}
	counted := k.counted(w)
	most, least := c.Retain(now, commitPoint, (*chain.Segment).Footprint), c.Retain(now, commitPoint, counted)
	if most == nil || least != nil && least.Head.TrimTarget == most.Head.TrimTarget && least.Head.Overrule == most.Head.Overrule {
		return true
	}
	if len(w.measurements) > 2*c.Segments.Len() {
		maps.DeleteFunc(w.measurements, func(number uint64, _ measurement) bool { return number < c.First })
	}
	complete = true
	c.Retain(now, commitPoint, func(s *chain.Segment, to batch.Boundary) uint64 {
		if m := w.measurements[s.Number]; (m.id != s.ID || m.to != to.Offset) && s.Footprint(to) > to.Bytes {
			if t.Since(began) >= measureTimeout {
				complete = false
			} else if space, answered := k.spaceOf(t, s.Placement); answered {
				w.measurements[s.Number] = measurement{s.ID, to.Offset, space}
			} else {
				complete = false
			}
		}
		return counted(s, to)
	})
	return complete
}

// spaceOf adds up the largest copy of each stripe, of those whose nodes answer.
func (k *Repairer) spaceOf(t *loop.Task, p loglet.Placement) (total uint64, answered bool) {
	spaces := map[uint64]uint64{}
	up := slices.DeleteFunc(slices.Clone(p.AllMembers()), func(m loglet.Member) bool { return !k.peers.Get(m.Node).Up })
	_ = loop.Each(t, up, func(t *loop.Task, _ int, m loglet.Member) error {
		space, err := spaceMethod.Call(t, k.Endpoint, m.Node, &m.Copy, measureTimeout)
		if err == nil {
			spaces[m.Copy] = *space
		}
		return err
	})
	answered = true
	anyGroup(p, func(group []loglet.Member) bool {
		var largest uint64
		for _, m := range group {
			largest = max(largest, spaces[m.Copy])
		}
		total += largest
		answered = answered && slices.ContainsFunc(group, func(m loglet.Member) bool { _, ok := spaces[m.Copy]; return ok })
		return false
	})
	return total, answered
}
