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
// a group, once every majority that it could have worked with is accounted for.
//
// [Ledger] makes the decisions, and [Witness] runs it on a node's loop.
package vouch

import (
	"cmp"
	"slices"
)

const (
	// A disk remembers the last keptRuns runs of itself, and of each of another node's
	// last keptDisks disks. A witness must keep no fewer than the disk does: the runs
	// that follow a rollback would push out the one that proves it.
	keptRuns  = 64
	keptDisks = 32
)

// A Mark says that a run counted so far on a disk. The count starts again in each
// run, so an older disk cannot hide by counting past what it has lost.
type Mark struct {
	_ struct{} `cbor:",toarray"`

	Disk uint64
	// Boot numbers the disk's runs. After a rollback two runs share a number.
	Boot  uint64
	Run   uint64
	Count uint64
}

// A history is a disk's own record: the last mark of each run, oldest first.
type history []Mark

func (h history) current() Mark { return h[len(h)-1] }

// lacks reports whether m proves that the disk has gone back.
func (h history) lacks(m Mark) bool {
	if m.Disk != h.current().Disk || m.Boot < h[0].Boot {
		return false
	}
	return !slices.ContainsFunc(h, func(own Mark) bool { return own.Run == m.Run && own.Count >= m.Count })
}

// hearsay is what has been heard of one node: the highest mark of each run, with
// the disks in the order in which they were first heard of.
type hearsay []Mark

// with returns h with m in it, and leaves h as it was.
func (h hearsay) with(m Mark) hearsay {
	if i := slices.IndexFunc(h, func(old Mark) bool { return old.Run == m.Run }); i >= 0 {
		if h[i].Count < m.Count {
			h = slices.Clone(h)
			h[i] = m
		}
		return h
	}
	h = append(slices.Clone(h), m)
	var disks []uint64
	for _, m := range h {
		if !slices.Contains(disks, m.Disk) {
			disks = append(disks, m.Disk)
		}
	}
	var kept hearsay
	for _, disk := range last(disks, keptDisks) {
		runs := slices.DeleteFunc(slices.Clone(h), func(m Mark) bool { return m.Disk != disk })
		slices.SortStableFunc(runs, func(a, b Mark) int { return cmp.Compare(a.Boot, b.Boot) })
		kept = append(kept, last(runs, keptRuns)...)
	}
	return kept
}

func last[S ~[]E, E any](s S, n int) S { return s[max(0, len(s)-n):] }
