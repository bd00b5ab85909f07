package members

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

func census(places []place) (voters, up, wanted int) {
	for _, p := range places {
		if p.id != 0 && !p.learner {
			voters, up, wanted = voters+1, up+count(p.up), wanted+count(p.unwanted == "")
		}
	}
	return voters, up, wanted
}

// Each of five nodes is in any of twelve states. From every start that has a live majority, the
// plan must keep one, and end with as many wanted voters as can be had. It takes a vote from a
// member that is up only if three others have theirs, and never goes below two voters. One that is down does not go if that leaves three of five,
// nor if it leaves two and no other node is up to take its place.
func TestEveryPlanKeepsAMajorityAndEnds(t *testing.T) {
	const nodes, states = 5, 12
	for _, size := range []int{fewVoters, keptVoters, manyVoters} {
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
				voters, up, _ := census(places)
				if 2*up <= voters || up < min(upBefore, fewVoters) || voters < min(before, minVoters) || step > 3*nodes {
					t.Fatalf("from %+v, step %d leads to %+v", initial, step, places)
				}
				if next == remove && !chosen.up && !chosen.learner && size == manyVoters && voters == keptVoters-1 {
					t.Fatalf("from %+v, step %d leaves three voters", initial, step)
				}
				spare := slices.ContainsFunc(places, func(p place) bool { return p.up && p.unwanted == "" && (p.learner || p.id == 0) })
				if next == remove && !chosen.learner && voters < fewVoters && !spare {
					t.Fatalf("from %+v, step %d leaves two voters and no spare", initial, step)
				}
				if next == remove && chosen.up && !chosen.learner && up < min(size, available) && !stuck {
					t.Fatalf("from %+v, step %d removes %+v before its replacement votes", initial, step, chosen)
				}
			}
			voters, up, wanted := census(places)
			kept := count(up == voters-1 && (voters == fewVoters || size == manyVoters && voters == keptVoters))
			if !stuck && (wanted != min(size, available) || voters > size || voters != up+kept) {
				t.Fatalf("from %+v it rests at %+v", initial, places)
			}
		}
	}
}

// Seven nodes or fewer are in three zones in every way, and the first three vote.
func TestNoZoneKeepsAMajority(t *testing.T) {
	const kinds = 4 // three zones, or no such node
	for choice := range kinds * kinds * kinds * kinds * kinds * kinds * kinds {
		var places []place
		zones := map[string]int{}
		for ; choice > 0; choice /= kinds {
			if zone := []string{"", "x", "y", "z"}[choice%kinds]; zone != "" {
				places = append(places, place{node: fmt.Sprint(len(places)), zone: zone, up: true, id: uint64(count(len(places) < 3))})
				zones[zone]++
			}
		}
		if len(zones) < 3 {
			continue
		}
		size := sizeFor(places, 3)
		for step := 0; ; step++ {
			next, chosen := plan(places, size)
			if next == rest {
				break
			}
			require.Less(t, step, 20, "%+v", places)
			p := &places[slices.Index(places, chosen)]
			p.id, p.learner = uint64(count(next != remove)), next == add
		}
		voters, room := map[string]int{}, 0
		for _, p := range places {
			voters[p.zone] += count(p.id != 0)
		}
		for zone, nodes := range zones {
			require.LessOrEqual(t, voters[zone], size/2, "%+v", places)
			room += min(nodes, 2)
		}
		require.Equal(t, room >= 5, size == 5, "%+v", places)
	}
}

func TestTheSizeFollowsTheNodes(t *testing.T) {
	for initialMembers, sizes := range map[int][]int{
		1: {1, 1, 3, 3, 5, 5, 5},
		3: {3, 3, 3, 3, 5, 5, 5},
		5: {3, 3, 3, 3, 5, 5, 5},
		7: {3, 3, 3, 3, 5, 5, 7},
	} {
		for i, size := range sizes {
			places := append(make([]place, i+1), place{retiring: true})
			require.Equal(t, size, sizeFor(places, initialMembers), "%d initial members, and %d nodes", initialMembers, i+1)
		}
	}
}

func TestAWitnessIsAFourthVoterUnlessItsZoneWouldThenBeNeeded(t *testing.T) {
	for zones, size := range map[[4]string]int{{}: 4, {"w", "x", "y", "z"}: 4, {"x", "x", "y", "z"}: 3} {
		places := []place{{zone: zones[0], witness: true}, {zone: zones[1]}, {zone: zones[2]}, {zone: zones[3]}}
		require.Equal(t, size, sizeFor(places, 3), zones)
		require.Equal(t, 5, sizeFor(append(places, place{zone: zones[3], witness: true}), 3), zones)
		places[0].retiring = true
		require.Equal(t, 3, sizeFor(places, 3), zones)
	}
}

// Whatever change is under way, a member asks everyone with whom it could make a majority before or after it.
func TestAMemberAsksThePartnersOfBothConfigurations(t *testing.T) {
	a, b, c, d := etcd.Membership{ID: 1, Name: "a"}, etcd.Membership{ID: 2, Name: "b"}, etcd.Membership{ID: 3, Name: "c"}, etcd.Membership{ID: 4, Name: "d"}
	learner := etcd.Membership{ID: 3, Name: "c", Learner: true}
	group := func(majority int, names ...string) vouch.Group {
		return vouch.Group{Members: names, Majority: majority}
	}
	for name, tc := range map[string]struct {
		State
		want []vouch.Group
	}{
		"a learner":            {State{Own: 1, Memberships: []etcd.Membership{a, b, learner}}, []vouch.Group{group(2, "a", "b")}},
		"the learner itself":   {State{Own: 3, Memberships: []etcd.Membership{a, b, learner}}, []vouch.Group{group(2, "a", "b", "c")}},
		"a promotion":          {State{Own: 1, Memberships: []etcd.Membership{a, b, learner}, Changing: learner}, []vouch.Group{group(2, "a", "b"), group(2, "a", "b", "c")}},
		"a promotion, done":    {State{Own: 1, Memberships: []etcd.Membership{a, b, c}, Changing: learner}, []vouch.Group{group(2, "a", "b", "c")}},
		"a promotion, aborted": {State{Own: 1, Memberships: []etcd.Membership{a, b}, Changing: learner}, []vouch.Group{group(2, "a", "b")}},
		"a removal":            {State{Own: 1, Memberships: []etcd.Membership{a, b, c, d}, Changing: d}, []vouch.Group{group(3, "a", "b", "c", "d"), group(2, "a", "b", "c")}},
	} {
		require.Equal(t, tc.want, tc.groups(), name)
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
	require.Equal(t, "2 vote, not 3", h.shortfall([]place{{id: 1}, {id: 2}, {id: 3, learner: true}}, false))
	require.Empty(t, h.shortfall([]place{{id: 1}, {id: 2}, {id: 3}}, false))
}

func TestALearnerThatHasNotStartedYetIsAMissingVoter(t *testing.T) {
	h := &Host{Config: Config{State: State{Size: 3}}}
	places := []place{{id: 1, up: true}, {id: 2, up: true}, {id: 3, up: true}, {id: 4, up: true}, {id: 5, learner: true, starting: true}}
	require.Equal(t, "4 vote, not 5", h.shortfall(places, false))
}
