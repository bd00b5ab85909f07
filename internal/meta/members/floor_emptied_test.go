package members

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

func TestAnEmptiedPartnerCountsOnlyOnceItHasBeenRemoved(t *testing.T) {
	a, b := etcd.Membership{ID: 1, Name: "a"}, etcd.Membership{ID: 2, Name: "b"}
	for name, state := range map[string]*State{
		"it knows of no cluster":           nil,
		"it has read nothing":              {},
		"it knows only the initial ones":   {Memberships: []etcd.Membership{{Name: "a"}, {Name: "b"}}},
		"it is still a member":             {Memberships: []etcd.Membership{a, b, {ID: 3, Name: "c"}}},
		"it may since have become a voter": {Memberships: []etcd.Membership{a, b, {ID: 3, Name: "c", Learner: true}}},
	} {
		c := comparisonAmong("a", "b", "c")
		c.Reports["c"] = LogReport{Empty: true, State: state}
		require.Nil(t, c.told("b", at(4, 10), 4), name)
		require.Equal(t, []string{"c"}, c.Awaited(), name)
		require.False(t, c.Outnumbered(), name)

		c.Reports["c"] = LogReport{Empty: true, State: &State{Memberships: []etcd.Membership{a, b}}}
		require.Equal(t, at(4, 11), *c.told("b", at(4, 11), 4), name)
	}
}

func TestOneOfFiveDoesWithoutOneEmptiedPartnerButNotAlsoWithoutAnother(t *testing.T) {
	c := comparisonAmong("a", "b", "c", "d", "e")
	c.Reports["e"] = LogReport{Empty: true}
	c.told("b", at(4, 10), 4)
	c.told("c", at(4, 10), 4)
	c.SetFence()
	require.Zero(t, c.Fence, "a, d and e were a majority")
	require.Nil(t, c.told("d", at(4, 11), 4))
	c.SetFence()
	c.told("b", at(c.Fence, 10), c.Fence)
	c.told("c", at(c.Fence, 10), c.Fence)
	require.Equal(t, at(c.Fence, 11), *c.told("d", at(c.Fence, 11), c.Fence))
}
