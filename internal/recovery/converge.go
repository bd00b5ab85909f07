package recovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// One node lists a copy, a read then finds it damaged, and a second node lists it. Their chains differ for as long as
// the log is recovering. If each replaced the other's for that reason alone, they would take turns for ever, and no operator
// could accept a loss in between. Two nodes may also reach different nodes or archives, or pad a group differently.
//
// So a node replaces another's chain only once for each view that it has of the log, or else with
// a chain that is strictly further on. The views change only with the evidence, and progress is finite.

// heardLess reports whether this node has heard from nobody new, and not from all those that the stored chain's author had.
// Whoever has answered either of them is taken off the next chain's list of those that have not.
func (w *walk) heardLess(next *chain.Chain) bool {
	was, now := w.old.Recovery, next.Recovery
	if now == nil || !was.Inventoried || w.old.ID != next.ID || len(now.Unanswered) == 0 || was.Undecided == "" {
		return false
	}
	silentHere := len(now.Unanswered)
	now.Unanswered = slices.DeleteFunc(now.Unanswered, func(name string) bool { return !slices.Contains(was.Unanswered, name) })
	now.SilentArchives = slices.DeleteFunc(now.SilentArchives, func(place chain.Destination) bool { return !slices.Contains(now.Unanswered, PlaceName(place)) })
	return len(now.Unanswered) == len(was.Unanswered) && silentHere > len(was.Unanswered) && !later(next.Open(), w.old.Open())
}

// restated returns the stored chain with this node's reason for the wait, or nil if the stored reason stands.
//
// A node that has heard less must keep what the others found. But a machine that answered them may have been lost since, and the log then
// waits for a vouch, which no operator gives unless the reason asks for it. The node that gave a reason also keeps it up to date.
func (w *walk) restated() *chain.Chain {
	if w.recovery.Undecided == "" || len(w.e.unvouched) == 0 && w.old.Recovery.By != w.Name {
		return nil
	}
	next := *w.old
	next.Recovery = new(*w.old.Recovery)
	next.Recovery.Undecided, next.Recovery.By = w.recovery.Undecided, w.Name
	return &next
}

// same reports whether a chain says what the one in the store does.
func (w *walk) same(next *chain.Chain) bool {
	same := *next
	same.Version = w.old.Version
	if next.Recovery != nil {
		same.Recovery = new(*next.Recovery)
		same.Recovery.By, same.Recovery.Beyond = w.old.Recovery.By, w.old.Recovery.Beyond // The latter rises by the second.
	}
	a, errA := json.Marshal(same)
	b, errB := json.Marshal(w.old)
	return errors.Join(errA, errB) == nil && bytes.Equal(a, b)
}

// yields reports whether another node's chain stands, because it was made after this node had had its say.
func (w *walk) yields(next *chain.Chain, view uint64) bool {
	weighed, ok := w.weighed[w.id]
	return ok && weighed == view && w.old.Recovery.By != w.Name && !furtherOn(next, w.old)
}

// view is a digest of what this node has been told about the log. It does not depend on the chain in the store.
func (w *walk) view() uint64 {
	digest := fnv.New64a()
	fmt.Fprintln(digest, slices.Sorted(maps.Keys(w.e.answered)), w.e.silent, w.e.diskLost, w.e.uncompared, w.e.blind, w.e.unvouched, w.deleted())
	for i, s := range w.described {
		w.t.Breathe(i)
		for _, c := range s.copies {
			fmt.Fprintln(digest, c.node, c.ID, c.Stored, c.Commit, c.Damaged)
		}
		for _, p := range s.stored {
			fmt.Fprintln(digest, p.ID, p.Location, p.Extent)
		}
	}
	return digest.Sum64()
}

// furtherOn reports whether a log is nearer to going on with a chain than with the recovering one that it has. It is a strict order.
func furtherOn(next, recovering *chain.Chain) bool {
	if next.Recovery == nil {
		return true
	}
	heard := cmp.Compare(len(recovering.Recovery.Unanswered), len(next.Recovery.Unanswered))
	if next.ID != recovering.ID {
		return heard > 0
	}
	foundTo := func(c *chain.Chain) batch.Position {
		return *cmp.Or(c.Recovery.Missing, new(batch.Position(math.MaxInt64)))
	}
	return cmp.Or(heard,
		compareBools(next.Recovery.Undecided == "", recovering.Recovery.Undecided == ""),
		compareBools(later(next.Open(), recovering.Open()), later(recovering.Open(), next.Open())),
		cmp.Compare(next.Open().Restored.Offset, recovering.Open().Restored.Offset),
		cmp.Compare(foundTo(next), foundTo(recovering))) > 0
}
