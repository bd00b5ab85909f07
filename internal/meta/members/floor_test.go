package members

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
)

func comparisonAmong(names ...string) *Comparison {
	return &Comparison{Name: names[0], Groups: []vouch.Group{{Members: names, Majority: len(names)/2 + 1}}, Reports: map[string]LogReport{}}
}

// at is a position whose last entry is of term 4.
func at(term, index uint64) embedded.Position {
	return embedded.Position{Term: term, Last: embedded.EntryID{Term: 4, Index: index}}
}

func (c *Comparison) told(name string, p embedded.Position, syncedTerm uint64) *embedded.Position {
	c.Reports[name] = LogReport{Position: p, SyncedTerm: syncedTerm}
	c.Review()
	return c.Floor
}

func TestOneOfThreeNeedsBothPartners(t *testing.T) {
	c := comparisonAmong("a", "b", "c")
	require.Nil(t, c.told("b", at(6, 10), 6))
	c.SetFence()
	require.Zero(t, c.Fence)
	require.Equal(t, []string{"c"}, c.Awaited())
	require.Equal(t, at(6, 12), *c.told("c", at(4, 12), 4))
	require.Equal(t, at(6, 12), *c.told("c", at(7, 20), 7), "the floor follows a log that goes on")
}

func TestOneOfFiveDoesWithoutAPartnerOnlyBehindAFence(t *testing.T) {
	c := comparisonAmong("a", "b", "c", "d", "e")
	c.told("b", at(4, 10), 4)
	c.told("c", at(4, 10), 4)
	c.SetFence()
	require.Zero(t, c.Fence, "a, d and e are a majority")
	require.Nil(t, c.told("d", at(4, 10), 4), "e may lead, hold a's acknowledgement of entry 11, and still get b's")

	c.SetFence()
	require.Greater(t, c.Fence, uint64(5), "e may stand in term 5, hold a's vote, and still get b's")
	c.told("c", at(c.Fence, 10), c.Fence)
	c.told("d", at(c.Fence, 10), c.Fence)
	require.Nil(t, c.told("b", at(c.Fence, 10), 4), "b's term is not on its disk yet")
	require.Equal(t, at(c.Fence, 11), *c.told("b", at(c.Fence, 11), c.Fence))
}

func TestFourOfFiveDoNotWaitForEntriesThatOnlyTheFifthHad(t *testing.T) {
	c := comparisonAmong("a", "b", "c", "d", "e")
	for _, name := range []string{"b", "c", "d"} {
		c.told(name, at(4, 10), 4)
	}
	require.Equal(t, at(4, 11), *c.told("e", at(4, 11), 4))
	c.SetFence()
	for _, name := range []string{"b", "c", "d"} {
		c.told(name, at(c.Fence, 10), c.Fence)
	}
	require.Equal(t, at(4, 10), *c.Floor)
}
