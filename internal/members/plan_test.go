package members

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/etcd"
)

func census(places []place) (voters, up, wanted int) {
	for _, p := range places {
		if p.id != 0 && !p.learner {
			voters, up, wanted = voters+1, up+count(p.up), wanted+count(p.unwanted == "")
		}
	}
	return voters, up, wanted
}

// Each of five nodes is in any of twelve states. From every start that has a live
// majority, the plan must keep one, and end with as many wanted voters as can be had.
func TestEveryPlanKeepsAMajorityAndEnds(t *testing.T) {
	const nodes, states, size = 5, 12, 3
	for choice := range states * states * states * states * states {
		var places []place
		learners, stuck, available := 0, false, 0
		for i := range nodes {
			state := choice % states
			choice /= states
			p := place{node: fmt.Sprint(i), up: state&1 != 0, unwanted: []string{"", "yes"}[state>>1&1], learner: state>>2 == 2}
			p.id = uint64(count(state>>2 > 0))
			places = append(places, p)
			learners += count(p.learner)
			stuck = stuck || p.id != 0 && !p.up && p.unwanted == "" // until it has been away for long
			available += count(p.up && p.unwanted == "")
		}
		initial := slices.Clone(places)
		before, upBefore, _ := census(places)
		if learners > 1 || 2*upBefore <= before {
			continue
		}
		for step := 0; ; step++ {
			next, chosen := plan(places, size)
			if next == rest {
				break
			}
			p := &places[slices.Index(places, chosen)]
			p.id, p.learner = uint64(count(next != remove)), next == add
			if voters, up, _ := census(places); 2*up <= voters || up < min(upBefore, size) || step > 3*nodes {
				t.Fatalf("from %+v, step %d leads to %+v", initial, step, places)
			}
		}
		if voters, _, wanted := census(places); !stuck && (wanted != min(size, available) || voters > size || voters < min(before, size)) {
			t.Fatalf("from %+v it rests at %+v", initial, places)
		}
	}
}

func TestAReplacementComesFromAnotherZone(t *testing.T) {
	next, p := plan([]place{
		{node: "a", zone: "x", id: 1, up: true},
		{node: "b", zone: "y", id: 2, up: true},
		{node: "c", zone: "z", id: 3, up: true, unwanted: "it is retiring"},
		{node: "d", zone: "x", up: true},
		{node: "e", zone: "z", up: true},
	}, 3)
	require.Equal(t, add, next)
	require.Equal(t, "e", p.node)
}

func TestAMemberThatDoesNotLeadStillReportsAMissingVoter(t *testing.T) {
	h := &Host{Config: Config{State: State{Size: 3}}}
	require.Equal(t, "2 vote, not 3", h.shortfall([]etcd.Seat{{ID: 1}, {ID: 2}, {ID: 3, Learner: true}}, false))
	require.Empty(t, h.shortfall([]etcd.Seat{{ID: 1}, {ID: 2}, {ID: 3}}, false))
}
