package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
)

// The protocols whose copies are files on the nodes. One file holds every batch of a
// replicated segment, or every so-manyth of a striped one.
const (
	replicated = "quorum"
	striped    = "striped"
)

// endless is the length of a segment whose end is not known.
const endless = loglet.Offset(1 << 56)

// An assembly is one way to read a segment from what was found of it. Repair and moves give copies new
// names, which only the lost store knew, so a placement is put together again from the files themselves.
type assembly struct {
	// stripes are the copies of each stripe, best first and one to a node. A replicated segment has one stripe.
	stripes [][]foundCopy
	// held is nil, or has what each stripe's holder adds to those. See holders.go.
	held []heldCopy
	// stored is set in their place for a protocol without members.
	stored *stored
}

// maxWidth is more stripes than any layout has. A copy that claims more is no part of any assembly.
const maxWidth = 256

// assemblies lists the ways to read a segment of some length.
func (s *traces) assemblies(length loglet.Offset, original loglet.Placement) []assembly {
	var (
		all    []assembly
		widths = []loglet.Offset{1, loglet.Offset(len(original.Children))}
		spread loglet.Offset
	)
	for _, c := range slices.Concat(s.copies, s.rings) {
		if max(c.Width, c.Index) > maxWidth {
			continue
		}
		widths = append(widths, c.Width)
		if c.Width == 0 {
			spread = max(spread, c.Index+1) // A segment with no more batches than stripes fits any width from here on.
		}
	}
	for _, width := range slices.Compact(slices.Sorted(slices.Values(append(widths, spread)))) {
		if width == 0 {
			continue
		}
		a := assembly{stripes: make([][]foundCopy, width)}
		for _, c := range s.copies {
			if i, fits := c.stripe(width); fits {
				a.stripes[i] = append(a.stripes[i], c)
			}
		}
		for i, copies := range a.stripes {
			a.stripes[i] = rank(copies, a.below(i, length), original)
		}
		if a.tail(1) < length {
			a.held = s.heldIn(width)
		}
		if slices.ContainsFunc(a.stripes, func(copies []foundCopy) bool { return len(copies) > 0 }) || s.description == nil && a.held != nil {
			all = append(all, a)
		}
	}
	for i := range s.stored {
		all = append(all, assembly{stored: &s.stored[i]})
	}
	return all
}

// stripe says which stripe a copy is in a segment of some width. A copy with
// one batch may fit several widths, and in each it has the right batch in the right place.
func (c foundCopy) stripe(width loglet.Offset) (index loglet.Offset, fits bool) {
	switch {
	case len(c.Stored) == 0:
		return 0, false
	case c.Lone > 0:
		first := c.Stored[0].From * width
		return c.Lone - first, first <= c.Lone && c.Lone < first+width
	}
	return c.Index, (c.Width == width || c.Width == 0) && c.Index < width
}

// rank puts whole copies first, and then those that took the appends, of which a majority has each batch.
func rank(copies []foundCopy, length loglet.Offset, original loglet.Placement) []foundCopy {
	slices.SortStableFunc(copies, func(a, b foundCopy) int {
		return cmp.Or(compareBools(b.whole(length), a.whole(length)),
			compareBools(original.Has(loglet.Member{Copy: b.ID}), original.Has(loglet.Member{Copy: a.ID})), cmp.Compare(b.size(), a.size()))
	})
	var ranked []foundCopy
	for _, c := range copies {
		if !slices.ContainsFunc(ranked, func(better foundCopy) bool { return better.node == c.node }) {
			ranked = append(ranked, c)
		}
	}
	return ranked
}

func (c foundCopy) whole(length loglet.Offset) bool {
	return !c.Damaged && reach([]foundCopy{c}, 1) >= length
}

func (c foundCopy) size() (batches loglet.Offset) {
	for _, recovering := range c.Stored {
		batches += recovering.To - recovering.From
	}
	return batches
}

// reach returns the first offset that fewer than some number of the copies hold.
func reach(copies []foundCopy, need int) (at loglet.Offset) {
	for {
		var ends []loglet.Offset
		for _, c := range copies {
			if i := slices.IndexFunc(c.Stored, func(recovering disk.Range) bool { return recovering.From <= at && at < recovering.To }); i >= 0 {
				ends = append(ends, c.Stored[i].To)
			}
		}
		if len(ends) < need {
			return at
		}
		at = slices.Min(ends)
	}
}

// below is how many of the segment's first n batches a stripe has.
func (a assembly) below(stripe int, n loglet.Offset) loglet.Offset {
	width := loglet.Offset(len(a.stripes))
	return (n + width - 1 - loglet.Offset(stripe)) / width
}

// firstGap returns the lowest offset of the segment at which a stripe stops, by some measure of where each does.
func (a assembly) firstGap(stops func([]foundCopy) loglet.Offset) loglet.Offset {
	gap := endless
	for i := range a.stripes {
		gap = min(gap, stops(a.withRing(i))*loglet.Offset(len(a.stripes))+loglet.Offset(i))
	}
	return gap
}

// tail is the first offset that fewer than some number of copies hold. A protocol without members keeps its own.
func (a assembly) tail(copies int) loglet.Offset {
	if a.stored != nil {
		return a.stored.Tail
	} else if copies > 1 {
		a.held = nil // A ring forgets, so it is no part of a majority.
	}
	return a.firstGap(func(stripe []foundCopy) loglet.Offset { return reach(stripe, copies) })
}

// extent is the offset after the last batch that any copy holds, even behind a hole.
func (a assembly) extent() loglet.Offset {
	extent := a.tail(1)
	for i := range a.stripes {
		for _, c := range a.withRing(i) {
			if n := len(c.Stored); n > 0 {
				extent = max(extent, (c.Stored[n-1].To-1)*loglet.Offset(len(a.stripes))+loglet.Offset(i)+1)
			}
		}
	}
	return extent
}

// commit is the highest commit point that was recorded with the batches. A stripe may
// commit beyond another's gap, so only the lowest of their commit points is the segment's.
func (a assembly) commit() loglet.Offset {
	if a.stored != nil {
		return a.stored.Commit
	}
	return a.firstGap(func(stripe []foundCopy) (commit loglet.Offset) {
		for _, c := range stripe {
			if c.Width == 0 {
				c.Commit = min(c.Commit, 1) // It may have been meant for another width.
			}
			commit = max(commit, c.Commit)
		}
		return commit
	})
}

// best returns the assembly that reaches furthest towards a length. A move leaves two that
// reach it. The one with a majority of its copies is then the one that the chain had,
// and if both have, the source is: the target may not have been read back yet.
// A rehearsal may have archived the segment too, and its copy is taken only if no other reaches as far.
// The same goes for an archived copy that was about to be deleted, or that lacks its index.
// Two copies that are left of five are no majority, even if the log has had three replicas since.
func best(all []assembly, length loglet.Offset, replicas int, known, original loglet.Placement) (assembly, bool) {
	if len(all) == 0 {
		return assembly{}, false
	}
	all = slices.DeleteFunc(slices.Clone(all), func(a assembly) bool {
		return a.unindexed() && slices.ContainsFunc(all, func(b assembly) bool { return min(b.extent(), length) > a.stored.Tail })
	})
	onMajority := func(a assembly) loglet.Offset {
		size := replicas
		for _, p := range []loglet.Placement{original, known} {
			if a.stored == nil && a.resembles(p) {
				size = len(groups(p)[0])
			}
		}
		return min(a.tail(size/2+1), length)
	}
	return slices.MaxFunc(all, func(a, b assembly) int {
		return cmp.Or(cmp.Compare(min(a.tail(1), length), min(b.tail(1), length)),
			compareBools(!a.foreign(), !b.foreign()), compareBools(!a.noticed(), !b.noticed()), compareBools(!a.unindexed(), !b.unindexed()),
			cmp.Compare(onMajority(a), onMajority(b)),
			compareBools(a.resembles(original), b.resembles(original)), compareBools(a.stored == nil, b.stored == nil),
			compareBools(a.stored != nil && a.resembles(known), b.stored != nil && b.resembles(known)))
	}), true
}

func (a assembly) foreign() bool   { return a.stored != nil && a.stored.foreign }
func (a assembly) noticed() bool   { return a.stored != nil && a.stored.noticed }
func (a assembly) unindexed() bool { return a.stored != nil && a.stored.unindexed }

// resembles reports whether the assembly is a placement, or the same kind of thing with other members.
func (a assembly) resembles(p loglet.Placement) bool {
	if a.stored != nil {
		return a.stored.ID == p.ID
	}
	return len(a.stripes) == len(groups(p))
}

// groups lists the members of each stripe of a placement, if it has members.
func groups(p loglet.Placement) (all [][]loglet.Member) {
	for _, stripe := range leaves(p) {
		all = append(all, stripe.Members)
	}
	return all
}

// place turns an assembly into a placement of a segment of some length, and says whether every copy is whole.
// It keeps what it can of the earlier placements, so that one round after another comes to the same.
func (e *evidence) place(a assembly, length loglet.Offset, replicas int, newID func() uint64, earlier ...loglet.Placement) (p loglet.Placement, whole bool) {
	if a.stored != nil {
		return a.stored.Placement, a.stored.Tail >= length
	}
	earlier = slices.DeleteFunc(slices.Clone(earlier), func(p loglet.Placement) bool { return !a.resembles(p) })
	p, whole = loglet.Placement{Protocol: striped}, true
	for i, copies := range a.stripes {
		var (
			child  = loglet.Placement{Protocol: replicated, Holder: a.holderFor(i)}
			former []loglet.Member
			want   = replicas
			needed = a.below(i, length)
			most   = min(needed, reach(copies, 1))
		)
		// The segment may have been given more copies than it had at first. Or a repair has left one over, which
		// must not make a group of two or four: it tolerates no more than one of one or three, and nothing would mend that.
		complete := len(slices.DeleteFunc(slices.Clone(copies), func(c foundCopy) bool { return !c.whole(most) }))
		for _, was := range earlier {
			former = append(former, groups(was)[i]...)
			if len(was.Children) > 0 {
				was = was.Children[i]
			}
			if child.ID == 0 {
				child.ID, want = was.ID, max(len(was.Members), min(complete|1, replicas))
			}
		}
		if child.ID == 0 {
			child.ID = newID()
		}
		for n, c := range copies {
			if n < want || reach(copies[:n], 1) < most {
				child.Members = append(child.Members, loglet.Member{Node: c.node, Disk: e.answered[c.node].disk, Copy: c.ID})
				whole = whole && c.whole(needed)
			}
		}
		want = max(want, len(child.Members)) | 1
		whole = whole && len(child.Members) >= want
		child.Members = e.pad(child.Members, want, former, newID)
		p.Children = append(p.Children, child)
	}
	switch {
	case len(p.Children) == 1:
		return p.Children[0], whole
	case len(earlier) > 0:
		p.ID = earlier[0].ID
	default:
		p.ID = newID()
	}
	return p, whole
}

// pad adds members until there are enough, for repair to fill or replace: first those that may still
// turn up with their copies, and then empty ones. Repair never adds to a group, so a short one would stay short.
func (e *evidence) pad(members []loglet.Member, want int, former []loglet.Member, newID func() uint64) []loglet.Member {
	add := func(m loglet.Member) {
		if len(members) < want && !slices.Contains(e.witnesses, m.Node) && !slices.ContainsFunc(members, func(other loglet.Member) bool { return other.Node == m.Node }) {
			if m.Copy == 0 {
				m.Copy = newID()
			}
			members = append(members, loglet.Member{Node: m.Node, Disk: m.Disk, Copy: m.Copy})
		}
	}
	for _, m := range former {
		if slices.Contains(e.silent, m.Node) || e.unreadable(m) {
			add(m)
		}
	}
	for _, m := range former {
		if slices.Contains(e.spares, m.Node) && !e.answered[m.Node].identifies(m.Copy) {
			add(loglet.Member{Node: m.Node, Disk: e.answered[m.Node].disk, Copy: m.Copy})
		}
	}
	for _, name := range e.spares {
		add(loglet.Member{Node: name, Disk: e.answered[name].disk})
	}
	for _, name := range e.silent {
		add(loglet.Member{Node: name})
	}
	// A node that takes no copies just now, as while it is joining, still makes up the number.
	for _, name := range slices.Sorted(maps.Keys(e.answered)) {
		if !e.retired[name] {
			add(loglet.Member{Node: name, Disk: e.answered[name].disk})
		}
	}
	return members
}

// unreadable reports whether a member's copy is on a disk that fails for now, so that nobody can say what it holds.
func (e *evidence) unreadable(m loglet.Member) bool {
	node := e.answered[m.Node]
	if node == nil || node.disk != m.Disk {
		return false
	}
	c := node.find(m.Copy)
	return c != nil && c.Failed
}

// find returns the report on one of the node's copies, or nil.
func (i *inventory) find(id uint64) *copyReport {
	at, found := slices.BinarySearchFunc(i.copies, id, func(c copyReport, id uint64) int { return cmp.Compare(c.ID, id) })
	if !found {
		return nil
	}
	return &i.copies[at]
}

// identifies reports whether a copy of the node's has batches that can be read.
func (i *inventory) identifies(id uint64) bool { return i.find(id) != nil && i.find(id).Segment != 0 }
