// Package vouch tells a disk that holds all that it ever synced from an older
// copy of it, which no checksum can: the evidence has to come from outside.
//
// Each node counts on its disk while it runs, and tells the others how far it has
// got. They are its witnesses, and keep what they hear on their own disks. A disk
// that lacks a count which a witness has heard is refuted.
//
// That no witness has heard more proves something only if the right ones were
// listening. Nothing is acknowledged without a majority of some group: a segment's
// replicas, or the members of the metadata store. So a disk is vouched for within
// a group, once another member of every majority that it could have worked with has answered.
// That leaves the writes since the last count that was heard. On five nodes or more, no commit rests on a bare
// majority of those: either four nodes have synced the batch, or a quorum of witnesses keep a later count (quorum.go).
//
// [State] makes the decisions, and [Witness] runs it on a node's loop.
package vouch

import (
	"cmp"
	"slices"
)

// keptIncarnations is the least number of its own incarnations that a disk remembers.
const keptIncarnations = 64

// A Counter says that an incarnation counted so far on a disk. The count starts again in each
// incarnation, so an older disk cannot hide by counting past what it has lost.
type Counter struct {
	_ struct{} `cbor:",toarray"`

	Disk uint64
	// Boot numbers the disk's incarnations. After a rollback two incarnations share a number.
	Boot        uint64
	Incarnation uint64
	Count       uint64
}

// A history is a disk's own record: the last counter of each incarnation, oldest first.
type history []Counter

func (h history) current() Counter { return h[len(h)-1] }

// lacks reports whether m proves that the disk has gone back.
func (h history) lacks(m Counter) bool { return m.Disk == h.current().Disk && !h.holds(m) }

// holds reports whether the disk has all that it had at m.
func (h history) holds(m Counter) bool {
	if m.Disk != h.current().Disk || m.Boot > h.current().Boot {
		return false
	}
	if m.Boot < h[0].Boot {
		return true // See [history.since].
	}
	own := h[m.Boot-h[0].Boot]
	return own.Incarnation == m.Incarnation && own.Count >= m.Count
}

// since forgets the old incarnations before a boot in which every node answered. Whatever a
// witness knew of those runs has been compared with the disk. While a node stays away
// nothing is forgotten, because that node may hold the only proof of a rollback.
func (h history) since(compared uint64) history {
	for len(h) >= keptIncarnations && h[0].Boot < compared {
		h = h[1:]
	}
	return slices.Clone(h)
}

// reports are what has been heard of one node: the highest counter of each incarnation, in order.
//
// A witness cannot tell which of two incarnations followed a rollback, so it never drops a counter
// for its age. It drops one when the disk itself says that it holds that counter, and gives
// a later one. That normally leaves one counter for each identity that the node has had.
type reports []Counter

func byIncarnation(a, b Counter) int {
	return cmp.Or(cmp.Compare(a.Disk, b.Disk), cmp.Compare(a.Boot, b.Boot), cmp.Compare(a.Incarnation, b.Incarnation))
}

// with returns h with m in it, and leaves h as it was.
func (h reports) with(m Counter) reports {
	i, found := slices.BinarySearchFunc(h, m, byIncarnation)
	if !found {
		return slices.Insert(slices.Clone(h), i, m)
	}
	if h[i].Count < m.Count {
		h = slices.Clone(h)
		h[i] = m
	}
	return h
}

// without returns h without the counters that match, and leaves h as it was.
func (h reports) without(match func(Counter) bool) reports {
	if !slices.ContainsFunc(h, match) {
		return h
	}
	return slices.DeleteFunc(slices.Clone(h), match)
}
