package chain

import (
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/loglet"
)

// MaxRevised is how many segments one change may revise.
const MaxRevised = 16

// Revised returns the next version of a sealed segment, for [Chain.Revise].
func (s *Segment) Revised(edit func(*Segment)) *Segment {
	revised := *s
	revised.Version, revised.Salvager = s.Version+1, nil
	edit(&revised)
	return &revised
}

// Revise changes where sealed segments live, and condemns whatever that leaves
// unnamed. It skips a segment that has been dropped, or revised by someone else:
// what was decided about one version says nothing of the next.
//
// It also skips one that is open or shorter here. The reviser then saw it sealed by a handover that the store
// never recorded, and that an operator has since given up.
func (c *Chain) Revise(versions []*Segment) *Change {
	change := &Change{Head: c.Head}
	for _, next := range versions {
		old := c.Segment(next.Number)
		if old == nil || old.Version+1 != next.Version || old.ID != next.ID || old.End == nil || old.End.Offset < next.End.Offset {
			continue
		}
		revised := *next
		revised.Origin, revised.Date, revised.Stamp, revised.NextCheckpoint = old.Origin, old.Date, old.Stamp, old.NextCheckpoint
		change.Segments = append(change.Segments, &revised)
		for _, p := range old.Placements() {
			if rest, ok := revised.Leftover(p); ok {
				change.Garbage = append(change.Garbage, rest)
			}
		}
	}
	if len(change.Segments) == 0 {
		return nil
	}
	return change
}

// usualCopies is how many copies a segment gets at least, unless an operator has confirmed fewer.
const usualCopies = 3

// CopiesOwed is how many copies a move must give the segment, for it to lose none.
func (s *Segment) CopiesOwed() int { return max(s.Copies, widestGroup(s.Placement)) }

// NoteCopies sets [Segment.Copies] in a segment that has a new placement, given how it was before.
func (s *Segment) NoteCopies(before *Segment) {
	owed := before.CopiesOwed()
	if s.Copies = 0; owed > usualCopies && widestGroup(s.Placement) == 0 && s.Placement.Protocol != api.ArchiveProtocol {
		s.Copies = owed
	}
}

func widestGroup(p loglet.Placement) int {
	widest := len(p.Members)
	for _, child := range p.Children {
		widest = max(widest, widestGroup(child))
	}
	return widest
}

// Leftover returns the part of one of the segment's earlier placements that it no
// longer names, if there is one. A nil segment has been dropped, and names nothing.
func (s *Segment) Leftover(p loglet.Placement) (loglet.Placement, bool) {
	if s == nil {
		return p, true
	}
	for _, kept := range s.Placements() {
		if kept.ID != p.ID {
			continue
		}
		p = p.Filter(func(m loglet.Member) bool { return !kept.Has(m) })
		if len(p.AllMembers()) == 0 {
			return p, false
		}
	}
	return p, true
}

// Nodes names the nodes that the segment needs, each once.
func (s *Segment) Nodes() []string {
	var nodes []string
	if s.End == nil {
		nodes = append(nodes, s.Sequencer)
	}
	for _, p := range s.Placements() {
		nodes = append(nodes, p.Nodes()...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// A Destination is a protocol, and the operator's choice of a place in it.
type Destination struct {
	Protocol string `json:"protocol"`
	Location string `json:"location,omitempty"`
	// Mirror is a second location, for another copy.
	Mirror string `json:"mirror,omitempty"`
}

// Holds reports whether p is at the destination. A destination without a mirror does not take
// away one that p has, so that a forgotten flag costs no copy.
func (d Destination) Holds(p loglet.Placement) bool {
	return p.Protocol == d.Protocol && (d.Location == "" || p.Location == d.Location) && (d.Mirror == "" || ArchivedOf(p).Mirror == d.Mirror)
}

// A MigrationTarget sends the segments whose numbers are below some number to a destination.
// The zero migration target sends none.
type MigrationTarget struct {
	Destination
	Below uint64 `json:"below"`
}

// SetMigration replaces the migration target.
func (c *Chain) SetMigration(g MigrationTarget) *Change {
	if c.Migration == g {
		return nil
	}
	change := &Change{Head: c.Head}
	change.Head.Migration = g
	return change
}
