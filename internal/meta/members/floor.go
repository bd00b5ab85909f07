package members

import (
	"cmp"
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// A LogReport is what a node tells a partner that has restarted.
type LogReport struct {
	embedded.Position
	// SyncedTerm is a term below which the member will never acknowledge or vote again.
	SyncedTerm uint64
	// Empty is set if the node has no data that it will ever vote with.
	Empty bool
	// Older is set if that is because its disk has gone back.
	Older bool
	// State names the node's own partners, if it knows the cluster.
	State *State
}

// removed reports whether a node has read memberships that leave it out. The others have then committed an entry without it, and so have all that it had.
func (r LogReport) removed(name string) bool {
	s := r.State
	return s != nil && len(s.Memberships) > 0 && !s.has(0) && !slices.ContainsFunc(s.Memberships, func(m etcd.Membership) bool { return m.Name == name })
}

// A Comparison finds a restarted member's floor: a term and an entry that cover all that it may have forgotten.
//
// Whatever the member acknowledged or voted for, the leader or the candidate has too. So if all its partners
// report, the highest term and the newest log are a floor. A partner that has lost its data may have been that leader,
// so it counts as silent until the others have removed it. One whose disk has gone back does not, since only one disk is taken to do that.
//
// With four voters or more it can do without some, as long as the rest meet every majority. But a silent one may be
// a leader or a candidate that holds the member's word, and makes up its majority only after the rest have reported.
// So those are fenced first: they move to a term beyond any in which that could be. It costs an election.
type Comparison struct {
	// Name is the member's, and Groups are the configurations in which it may have voted.
	Name   string
	Groups []vouch.Group
	// Reports has the last that each partner has given since the node started.
	Reports map[string]LogReport
	// Fence is the term to which the partners are to move, or zero.
	Fence uint64
	// Floor is nil until there is one. Any is enough, so it has the lowest entry that has been found: the
	// newest log may have entries that were never committed, and be gone with them.
	Floor *embedded.Position
}

// Review finds or lowers the floor, if the reports allow.
func (c *Comparison) Review() {
	reported := c.reported()
	if len(c.absent(c.Groups, reported)) == 0 {
		c.lower(reported)
	}
	fenced := slices.DeleteFunc(reported, c.unfenced)
	slices.SortStableFunc(fenced, func(a, b string) int {
		return cmp.Or(count(c.Reports[a].Empty)-count(c.Reports[b].Empty), c.Reports[a].Last.Compare(c.Reports[b].Last))
	})
	for i := range fenced {
		if c.enough(fenced[:i+1]) {
			c.lower(fenced[:i+1])
		}
	}
}

// SetFence sets the fence, if there is none yet and it could help.
func (c *Comparison) SetFence() {
	if reported := c.reported(); c.Fence == 0 && len(c.Partners()) >= fewVoters && c.enough(reported) {
		c.Fence = c.furthest(reported).Fence()
	}
}

// Partners lists the other members of the groups.
func (c *Comparison) Partners() []string { return c.absent(c.Groups, nil) }

// Awaited lists the partners that have not reported or, once there is a fence, have not moved to it.
func (c *Comparison) Awaited() []string {
	return c.absent(c.Groups, slices.DeleteFunc(c.reported(), func(name string) bool { return c.Fence > 0 && c.unfenced(name) }))
}

func (c *Comparison) reported() []string {
	return slices.DeleteFunc(c.Partners(), func(name string) bool {
		_, reported := c.Reports[name]
		return !reported || c.lost(name)
	})
}

// Lost lists the partners that answer, but no longer have what they may have acknowledged.
func (c *Comparison) Lost() []string {
	return slices.DeleteFunc(c.Partners(), func(name string) bool { return !c.lost(name) })
}

// Outnumbered reports whether so many partners have lost their data that the rest are no majority, whatever the floor.
func (c *Comparison) Outnumbered() bool {
	return len(c.Lost()) > 0 && !slices.ContainsFunc(c.Groups, func(g vouch.Group) bool {
		return len(slices.DeleteFunc(slices.Clone(g.Members), c.lost)) >= g.Majority
	})
}

func (c *Comparison) lost(name string) bool {
	r := c.Reports[name]
	return r.Empty && !r.Older && !r.removed(name)
}

func (c *Comparison) unfenced(name string) bool {
	return c.Fence == 0 || !c.Reports[name].Empty && c.Reports[name].SyncedTerm < c.Fence
}

func (c *Comparison) absent(groups []vouch.Group, present []string) (names []string) {
	for _, g := range groups {
		names = append(names, g.Members...)
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool {
		return name == c.Name || name == "" || slices.Contains(present, name) // A membership without a name has never started.
	})
}

// enough reports whether some partners meet each majority that the member may have made.
func (c *Comparison) enough(names []string) bool {
	return !slices.ContainsFunc(c.Groups, func(g vouch.Group) bool { return 1+len(c.absent([]vouch.Group{g}, names)) >= max(g.Majority, 2) })
}

func (c *Comparison) lower(names []string) {
	if floor := c.furthest(names); c.Floor == nil {
		floor.Term = max(floor.Term, c.Fence)
		c.Floor = &floor
	} else if floor.Last.Compare(c.Floor.Last) < 0 {
		c.Floor.Last = floor.Last
	}
}

func (c *Comparison) furthest(names []string) (p embedded.Position) {
	for _, name := range names {
		r := c.Reports[name]
		if p.Term = max(p.Term, r.Term); r.Last.Compare(p.Last) > 0 {
			p.Last = r.Last
		}
	}
	return p
}
