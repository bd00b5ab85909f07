package quorum

import (
	"math/bits"
	"slices"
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
	answers := []*report{nil, {Assurance: Sure}, {Assurance: Unrefuted}, {Assurance: Damaged, WentBack: true}}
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

// hiddenByOneDisk looks for a majority of the writers that could have committed a batch which no report shows,
// if at most one disk that is unrefuted has gone back. A disk that is unsure or damaged may lack anything.
func hiddenByOneDisk(reports tally, writers uint) bool {
	for synced := range uint(1 << len(reports)) {
		sure, unrefuted := 0, 0
		for i, r := range reports {
			if synced>>i&1 == 0 || r == nil {
				continue
			}
			if r.Assurance == Sure || r.Assurance == Vouched {
				sure++
			} else if r.Assurance == Unrefuted {
				unrefuted++
			}
		}
		if synced&^writers == 0 && bits.OnesCount(synced) > len(reports)/2 && sure == 0 && unrefuted <= 1 {
			return true
		}
	}
	return false
}

func TestNoDiskThatLostItsLastWritesDecidesATailWithoutTheAbsent(t *testing.T) {
	answers := []*report{nil, {Assurance: Sure}, {Assurance: Vouched}, {Assurance: Unrefuted}}
	for _, n := range []int{3, 5} {
		for choice := range 1 << (3 * n) {
			reports, members, writers, answered := make(tally, n), make([]loglet.Member, n), uint(choice>>(2*n)), 0
			for i := range reports {
				reports[i], members[i].Incarnation = answers[choice>>(2*i)&3], uint64(writers>>i&1)
				if reports[i] != nil {
					if answered++; members[i].Incarnation == 0 {
						reports[i] = answers[1]
					}
				}
			}
			_, _, ok := reports.withoutAbsent(members).decide()
			if hidden := hiddenByOneDisk(reports, writers); ok && hidden || !ok && !hidden && answered > n/2 && n == 3 {
				t.Errorf("decided is %v for the writers %b, when %v", ok, writers, reports.explain(members))
			}
		}
	}
}

func TestDisksThatHaveNotBeenComparedDecideNoTailThoughAllAnswer(t *testing.T) {
	for _, reports := range []tally{{{Assurance: Unsure}}, {{Assurance: Unsure}, {Assurance: Unsure}, {Assurance: Sure}}} {
		members := slices.Repeat([]loglet.Member{{Incarnation: 1}}, len(reports))
		if _, _, ok := reports.withoutAbsent(members).decide(); ok {
			t.Errorf("%d members have decided", len(reports))
		}
	}
}

func TestWhatAnyReplicaHasCountsTowardsTheTail(t *testing.T) {
	reports := tally{{Sure, 2, 3, false, false, 0}, {Damaged, 1, 9, false, false, 0}, {Unsure, 5, 6, false, false, 0}, {Sure, 0, 0, false, false, 0}, {Sure, 4, 4, false, false, 0}}
	if floor, tail, ok := reports.decide(); floor != 5 || tail != 9 || !ok {
		t.Errorf("decided %v that the window is %d to %d, want 5 to 9", ok, floor, tail)
	}
}

func TestNoDiskThatLostItsLastWritesDecidesATailBesideDamagedOnes(t *testing.T) {
	answers := []*report{nil, {Assurance: Sure}, {Assurance: Damaged}, {Assurance: Unrefuted}}
	for _, n := range []int{3, 5} {
		for choice := range 1 << (2 * n) {
			reports, members := make(tally, n), slices.Repeat([]loglet.Member{{Incarnation: 1}}, n)
			for i := range reports {
				reports[i] = answers[choice>>(2*i)&3]
			}
			_, _, atOnce := reports.decide()
			_, _, atLast := reports.withoutAbsent(members).decide()
			if ok := atOnce || atLast; ok == hiddenByOneDisk(reports, 1<<n-1) {
				t.Errorf("decided is %v for %d members, when %v", ok, n, reports.explain(members))
			}
		}
	}
}

func TestOneRollbackAndAPowerCutNeedNoOperator(t *testing.T) {
	if _, _, ok := (tally{{Assurance: Damaged, WentBack: true}, {Assurance: Unrefuted}, {Assurance: Unrefuted}}).decide(); !ok {
		t.Error("the tail is not decided")
	}
}
