package loglet

import "slices"

// A Placement says where a segment's batches live. It is recorded in the
// metadata store before any of them is written, and is treated as immutable.
type Placement struct {
	Protocol string `json:"protocol"`
	// ID is unique, and names the data of a protocol that has no members. Repair
	// keeps it when it replaces some of the members of a sealed placement.
	ID uint64 `json:"id"`
	// Members are the nodes that hold copies, if nodes do.
	Members []Member `json:"members,omitempty"`
	// Children are the placements that a composed protocol is made of.
	Children []Placement `json:"children,omitempty"`
	// Location is the protocol's own, such as a URL.
	Location string `json:"location,omitempty"`
	// Generation is the etcd protocol's own: which founding of its cluster has the batches.
	Generation uint64 `json:"generation,omitempty"`
	// Mirror is a second location with the same data, if the protocol takes one.
	Mirror string `json:"mirror,omitempty"`
	// Log is the ID of the log, if the protocol is [Owned].
	Log uint64 `json:"log,omitempty"`
	// Busy hints that the segment is likely to fill up.
	Busy bool `json:"busy,omitempty"`
}

// A Member is one node's part in a placement.
type Member struct {
	Node string `json:"node"`
	// Disk is the identity of the node's data folder. A node with another holds
	// nothing that it can answer for.
	Disk uint64 `json:"disk"`
	// Run is the only process that takes appends for this member; to any other
	// the segment is sealed. It is zero for a member that was born sealed.
	Run uint64 `json:"run,omitempty"`
	// Copy names the member's data. It is never reused, but a later placement of
	// the same segment may keep it.
	Copy uint64 `json:"copy"`
}

// A SelfRepairing store keeps its copies on nodes of its own choice, and replaces them
// by itself. Its placements have no members, so it is asked where they are.
type SelfRepairing interface {
	Holders(Placement) Holders
}

// Holders are the nodes that have a placement's copies, as one node last heard.
type Holders struct {
	Nodes []string
	// Majority is set if enough of them answer for a write, and Whole if no copy is missing.
	Majority, Whole bool
}

// A Request asks for a placement.
type Request struct {
	// Replicas is how many copies to keep, where the protocol has a say.
	Replicas int
	// Stripes is how many children a composed protocol should have.
	Stripes int
	// Location and Mirror are the operator's choice, where the protocol takes them.
	Location, Mirror string
	// Log is the ID of the log, when a sealed segment is placed.
	Log uint64
	// Candidates are the nodes to choose from, best first, without their Copy.
	// Those that are down come last and have no Run. Any beyond the first Replicas
	// are in good health, so a protocol may spread over them all.
	Candidates []Member
	// Zones gives the zone of each candidate that has one.
	Zones map[string]string
}

// AllMembers lists the members of p and of its children.
func (p Placement) AllMembers() []Member {
	members := slices.Clone(p.Members)
	for _, child := range p.Children {
		members = append(members, child.AllMembers()...)
	}
	return members
}

// Nodes names the nodes of [Placement.AllMembers], each once.
func (p Placement) Nodes() []string {
	var nodes []string
	for _, m := range p.AllMembers() {
		if !slices.Contains(nodes, m.Node) {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// Filter returns p with only the members that keep accepts.
func (p Placement) Filter(keep func(Member) bool) Placement {
	p.Members = slices.DeleteFunc(slices.Clone(p.Members), func(m Member) bool { return !keep(m) })
	p.Children = slices.Clone(p.Children)
	for i, child := range p.Children {
		p.Children[i] = child.Filter(keep)
	}
	return p
}

// Has reports whether m's copy is one of p's.
func (p Placement) Has(m Member) bool {
	return slices.ContainsFunc(p.Members, func(other Member) bool { return other.Copy == m.Copy }) ||
		slices.ContainsFunc(p.Children, func(child Placement) bool { return child.Has(m) })
}

// On returns p with only its members on one node.
func (p Placement) On(node string) Placement {
	return p.Filter(func(m Member) bool { return m.Node == node })
}

// Sites returns p as it would be with each of its locations alone.
func (p Placement) Sites() []Placement {
	if p.Mirror == "" {
		return []Placement{p}
	}
	first, second := p, p
	first.Mirror, second.Location, second.Mirror = "", p.Mirror, ""
	return []Placement{first, second}
}
