package quorum

import (
	"math/bits"
	"testing"

	"github.com/switchyard-log/switchyard/loglet"
)

// A world is what is true of one committed batch, at offset 0: which members
// synced it, and which of those still have it. Each is a set of bits.
type world struct{ synced, has uint }

// explains reports whether a tally could have come from the world.
func (w world) explains(reports tally) bool {
	for i, r := range reports {
		synced, has := w.synced>>i&1 == 1, w.has>>i&1 == 1
		if r != nil && (has != (r.Tail == 1) || r.Assurance == Sure && synced != has) {
			return false
		}
	}
	return true
}

// The naive twin counts nothing: it looks for a world in which a batch was
// committed, at least one copy survives, and yet no report shows it.
func hidesACommit(reports tally) bool {
	n := len(reports)
	for synced := range uint(1 << n) {
		for has := range uint(1 << n) {
			if bits.OnesCount(synced) > n/2 && has != 0 && has&^synced == 0 && (world{synced, has}).explains(reports) {
				return true
			}
		}
	}
	return false
}

func TestATallyDecidesExactlyWhenNoCommitCanBeHidden(t *testing.T) {
	answers := []*report{nil, {Assurance: Sure}, {Assurance: Unsure}, {Assurance: Damaged}}
	for _, n := range []int{1, 3, 5} {
		for choice := range 1 << (2 * n) {
			reports, damaged := make(tally, n), 0
			for i := range reports {
				if reports[i] = answers[choice>>(2*i)&3]; reports[i] == answers[3] {
					damaged++
				}
			}
			// Once a majority is known to have lost data, there may be no surviving copy.
			want := !hidesACommit(reports) && damaged <= n/2
			if _, _, ok := reports.decide(); ok != want {
				t.Errorf("decided is %v for %d members, when %v", ok, n, reports.explain(make([]loglet.Member, n)))
			}
		}
	}
}

func TestWhatAnyReplicaHasCountsTowardsTheTail(t *testing.T) {
	reports := tally{{Sure, 2, 3}, {Damaged, 1, 9}, {Unsure, 5, 6}, {Sure, 0, 0}, {Sure, 4, 4}}
	if floor, tail, ok := reports.decide(); floor != 5 || tail != 9 || !ok {
		t.Errorf("decided %v that the window is %d to %d, want 5 to 9", ok, floor, tail)
	}
}
