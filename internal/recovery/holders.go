package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/ring"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A batch that committed without witnesses was synced by the three replicas and the holder. Each may have lost it
// without the witnesses knowing, so the holder's ring may have the only copy. A rebuild therefore reads a segment
// whose end is not known as a seal would: the ring extends its tail, and three of the four copies must be unharmed.
// A replica has gone back if a listener has saved a notice of it beyond that tail.
//
// A ring describes no segment, since a segment's first batch commits only on the witnesses, and it never counts towards
// a majority. But where the replicas' files fall short, it is read like any remnant, even if no replica is left.
// What no chain then has, its node sets aside before it forgets.

// copiesToEnd is how many copies must be unharmed, so that two older disks hide nothing.
const copiesToEnd = 3

// listRing returns what this node's ring has, and examines each copy whose segment is known to have committed something.
// If the ring cannot be read it answers for no incarnation, and is worth asking again.
func (r *Rebuilder) listRing(t *loop.Task) (_ ring.Inventory, held []copyReport, failed bool) {
	if r.Ring == nil {
		return ring.Inventory{}, nil, false
	}
	found, err := loop.Await(t, r.Ring.List)
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(found.Copies)), pageCopies) {
		_ = loop.Each(t, ids, func(t *loop.Task, _ int, id uint64) error {
			if found.Copies[id].Commit == 0 {
				return nil
			}
			if c := examine(t, ringSource{r.Ring}, id); c.Segment != 0 { // A saved notice is no batch.
				held = append(held, c)
			}
			return nil
		})
	}
	slices.SortFunc(held, func(a, b copyReport) int { return cmp.Compare(a.ID, b.ID) })
	return found, held, err != nil
}

// A ringSource is a ring as a [copySource]. It answers for no incarnation, so its copies count as damaged.
type ringSource struct{ ring *ring.Ring }

func (s ringSource) Inspect(id uint64, done func(disk.Contents, error)) { s.ring.Inspect(id, 0, done) }

func (s ringSource) Read(id uint64, from, to loglet.Offset, limit int, _ loglet.Priority, done func([][]byte, error)) {
	s.ring.Read(id, from, to, limit, done)
}

// A heldCopy is what a holder's ring has of one stripe.
type heldCopy struct {
	holder loglet.Member
	disk.Contents
}

// leaves lists the stripes of a placement that has members.
func leaves(p loglet.Placement) []loglet.Placement {
	if len(p.Members) > 0 {
		return []loglet.Placement{p}
	}
	return p.Children
}

// held returns what a stripe's holder has, which counts as damaged unless the holder can answer for it.
func (e *evidence) held(stripe loglet.Placement) heldCopy {
	if stripe.Holder == nil || e.answered[stripe.Holder.Node] == nil {
		return heldCopy{Contents: disk.Contents{Damaged: true}}
	}
	m := *stripe.Holder
	node := e.answered[m.Node]
	c := heldCopy{m, node.ring.Contents(m.Copy, m.Incarnation)}
	c.Damaged = c.Damaged || node.disk != m.Disk
	return c
}

// addRings gives each segment what the holders in its description have, and the copies in any ring that carry its ID.
func (e *evidence) addRings() {
	for _, name := range slices.Sorted(maps.Keys(e.answered)) {
		for _, c := range e.answered[name].held {
			s := e.segment(c.Segment)
			s.rings = append(s.rings, foundCopy{name, c})
		}
	}
	for _, s := range e.segments {
		if s.description != nil && len(s.description.Segment.Placement.AllHolders()) > 0 {
			for _, stripe := range leaves(s.description.Segment.Placement) {
				s.held = append(s.held, e.held(stripe))
			}
		}
	}
}

// heldIn returns what the rings have of each stripe of a segment of some width, or nil.
func (s *traces) heldIn(width loglet.Offset) (held []heldCopy) {
	if s.description != nil && len(s.held) == int(width) {
		return s.held
	} else if s.description != nil {
		return nil
	}
	for _, c := range s.rings {
		if i, fits := c.stripe(width); fits {
			if held == nil {
				held = make([]heldCopy, width)
			}
			if len(held[i].Stored) == 0 || c.Stored[len(c.Stored)-1].To > held[i].Stored[len(held[i].Stored)-1].To { // Two disks may have one ring.
				held[i] = heldCopy{loglet.Member{Node: c.node, Copy: c.ID}, c.Contents}
			}
		}
	}
	return held
}

// withRing returns the copies of a stripe, and its ring as if that were one more.
func (a assembly) withRing(stripe int) []foundCopy {
	if a.held == nil || len(a.held[stripe].Stored) == 0 && a.held[stripe].Commit == 0 {
		return a.stripes[stripe]
	}
	report := copyReport{Contents: a.held[stripe].Contents, Index: loglet.Offset(stripe), Width: loglet.Offset(len(a.stripes))}
	return append(slices.Clip(a.stripes[stripe]), foundCopy{copyReport: report})
}

// holderFor returns a stripe's holder if it has a batch that the copies may lack, so that reads can turn to it.
func (a assembly) holderFor(stripe int) *loglet.Member {
	if a.held == nil {
		return nil
	}
	c, end := a.held[stripe], reach(a.stripes[stripe], 1)
	if !slices.ContainsFunc(c.Stored, func(r disk.Range) bool { return r.To > end }) {
		return nil
	}
	return &c.holder
}

// lacksHeldCommit reports whether some holder has been told of a commit whose batch was not found.
func (a assembly) lacksHeldCommit() bool {
	for i, c := range a.held {
		if c.Commit > reach(a.withRing(i), 1) {
			return true
		}
	}
	return false
}

// soundWithoutWitnesses is [evidence.sound] for the batches that committed on every copy, and without witnesses.
func (e *evidence) soundWithoutWitnesses(p loglet.Placement, a assembly) bool {
	for i, stripe := range leaves(p) {
		if !stripe.CommitsFast() || a.stored != nil || !a.resembles(p) {
			continue
		}
		tail := reach(a.withRing(i), 1)
		_, copies := e.count(stripe.Members)
		if !e.held(stripe).Damaged {
			copies++
		}
		_, unexposed := e.count(stripe.Filter(func(m loglet.Member) bool { return e.noticed(m) <= tail }).Members)
		if copies < copiesToEnd || unexposed <= len(stripe.Members)/2 {
			return false
		}
	}
	return true
}

// noticed is the highest tail of a member of which some node has saved a notice. It is the commit point of a record under the member's ID.
func (e *evidence) noticed(m loglet.Member) (tail loglet.Offset) {
	for _, node := range e.answered {
		tail = max(tail, node.ring.Copies[m.Copy].Commit)
	}
	return tail
}
