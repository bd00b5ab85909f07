package loglet

import "slices"

// This file is for protocols that keep their copies on the cluster's own nodes, and leave it
// to Switchyard to choose and replace those. One that brings its own storage needs none of it.

// A Member is one node's part in a placement.
type Member struct {
	Node string `json:"node"`
	// Disk is the identity of the node's data directory. A node with another holds
	// nothing that it can answer for.
	Disk uint64 `json:"disk"`
	// Incarnation is the only process that takes appends for this member; to any other
	// the segment is sealed. It is zero for a member that was sealed from the start.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// Copy names the member's data. It is never reused, but a later placement of
	// the same segment may keep it.
	Copy uint64 `json:"copy"`
}

// AllMembers lists the members of p and of its children.
func (p Placement) AllMembers() []Member {
	members := slices.Clone(p.Members)
	for _, child := range p.Children {
		members = append(members, child.AllMembers()...)
	}
	return members
}

// CommitsFast reports whether p may commit a batch without witnesses, which takes four copies or more.
// It says nothing of p's children.
func (p Placement) CommitsFast() bool { return p.FastCommit && (p.Holder != nil || len(p.Members) > 3) }

// AllHolders lists the [Placement.Holder] of p and those of its children.
func (p Placement) AllHolders() (holders []Member) {
	if p.Holder != nil {
		holders = append(holders, *p.Holder)
	}
	for _, child := range p.Children {
		holders = append(holders, child.AllHolders()...)
	}
	return holders
}

// HolderNodes names the nodes of [Placement.AllHolders], each once.
func (p Placement) HolderNodes() []string { return Placement{Members: p.AllHolders()}.Nodes() }

// HeldBy reports whether a node is one of [Placement.AllHolders].
func (p Placement) HeldBy(node string) bool {
	return p.Holder != nil && p.Holder.Node == node || slices.ContainsFunc(p.Children, func(child Placement) bool { return child.HeldBy(node) })
}

// WithoutHolders returns p with no [Placement.Holder], and none in its children.
func (p Placement) WithoutHolders() Placement {
	p.Holder, p.Children = nil, slices.Clone(p.Children)
	for i, child := range p.Children {
		p.Children[i] = child.WithoutHolders()
	}
	return p
}

// Nodes names the nodes of [Placement.AllMembers], each once.
func (p Placement) Nodes() []string {
	return slices.Clip(p.appendNodes(slices.Grow([]string(nil), len(p.Members))))
}

func (p Placement) appendNodes(nodes []string) []string {
	for _, m := range p.Members {
		if !slices.Contains(nodes, m.Node) {
			nodes = append(nodes, m.Node)
		}
	}
	for _, child := range p.Children {
		nodes = child.appendNodes(nodes)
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
