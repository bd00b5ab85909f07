package members

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// A history is the memberships at each step, and what each node was made to remember, at which steps.
type history struct {
	steps [][]etcd.Membership
	told  map[string]map[int]etcd.Membership
}

// replaceVoters removes and promotes at random, among four to six voters. n1 always stays.
func replaceVoters(random *rand.Rand) (h history) {
	h.told = map[string]map[int]etcd.Membership{}
	var now []etcd.Membership
	add := func(learner bool) etcd.Membership {
		m := etcd.Membership{ID: uint64(len(h.told) + 1), Name: fmt.Sprint("n", len(h.told)+1), Learner: learner}
		now, h.told[m.Name] = append(now, m), map[int]etcd.Membership{len(h.steps): {}}
		return m
	}
	step := func() { h.steps = append(h.steps, slices.Clone(now)) }
	for range keptVoters {
		add(false)
	}
	length := 2 + random.IntN(10)
	for step(); len(h.steps) < length; step() {
		if len(now) > keptVoters+random.IntN(2) {
			i := 1 + random.IntN(len(now)-1)
			now = slices.Delete(now, i, i+1)
			continue
		}
		voters := votersBut(now, 0)
		if len(voters) == keptVoters {
			i := random.IntN(2) * random.IntN(keptVoters)
			voters = slices.Delete(voters, i, i+1)
		}
		learner := add(true)
		for _, name := range voters {
			h.told[name][len(h.steps)] = learner
		}
		step()
		now[len(now)-1].Learner = false
	}
	return h
}

// state is what a node's disk holds if it last read the memberships at a step.
func (h history) state(name string, at int) (s State) {
	_, _ = fmt.Sscanf(name, "n%d", &s.Own)
	for i := range at + 1 {
		changing, told := h.told[name][i]
		if told {
			s.Changing = changing
		}
		if told || i == at {
			s = s.with(h.steps[i])
		}
	}
	return s
}

// tellers returns an answer for any node, which knows no less than it was told.
func (h history) tellers(random *rand.Rand, silent func(string) bool) func(string) *State {
	return func(name string) *State {
		if silent(name) {
			return nil
		}
		last := 0
		for at := range h.told[name] {
			last = max(last, at)
		}
		return new(h.state(name, last+random.IntN(2)*random.IntN(len(h.steps)-last)))
	}
}

// n1's disk goes back to any step. If it may start, each majority that it is in now has another member that could refute it.
func TestAnOlderDiskNeedsWordFromEveryPresentMajority(t *testing.T) {
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		h, away := replaceVoters(random), random.Uint64()&random.Uint64()
		silent := func(name string) bool { return name != "n1" && away>>h.state(name, 0).Own&1 == 1 }
		disk := random.IntN(len(h.steps))
		if len(h.state("n1", disk).silentPartners("n1", h.tellers(random, silent))) > 0 {
			continue
		}
		voters := votersBut(h.steps[len(h.steps)-1], 0)
		unheard := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return !silent(name) })
		require.LessOrEqual(t, 1+len(unheard), len(voters)/2, "seed %d: n1 and %v are a majority of %v", seed, unheard, voters)
	}
}

// n2 slept while n5 was replaced, and n3 has died since.
func TestAMemberDoesNotWaitForThePartnersOfOneThatIsBehind(t *testing.T) {
	voters := func(ids ...uint64) (all []etcd.Membership) {
		for _, id := range ids {
			all = append(all, etcd.Membership{ID: id, Name: fmt.Sprint("n", id)})
		}
		return all
	}
	behind := State{Own: 1}.with(voters(1, 2, 3, 4, 5))
	now := behind.with(voters(1, 2, 3, 4, 6))
	require.Equal(t, []vouch.Group{{Members: []string{"n1", "n2", "n3", "n4", "n6"}, Majority: 3}}, now.groups())
	require.Empty(t, now.silentPartners("n1", func(name string) *State { return map[string]*State{"n2": &behind, "n4": &now, "n6": &now}[name] }))
}
