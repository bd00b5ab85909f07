package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADisputeLastsUntilItIsOutnumbered(t *testing.T) {
	type tally = [2]int // for and against
	for name, c := range map[string]struct {
		checks []tally
		want   tally
	}{
		"alone":                           {checks: []tally{{1, 0}}},
		"in the majority":                 {checks: []tally{{2, 1}, {1, 0}}},
		"tied":                            {[]tally{{2, 0}, {1, 1}}, tally{1, 1}},
		"the other side has gone quiet":   {[]tally{{1, 2}, {1, 0}}, tally{1, 2}},
		"so has the other half":           {[]tally{{2, 2}, {2, 0}}, tally{2, 2}},
		"a third replica breaks the tie":  {checks: []tally{{1, 1}, {2, 1}}},
		"the wrong one has been replaced": {checks: []tally{{1, 1}, {2, 0}}},
		"a tie does not hide a defeat":    {[]tally{{1, 2}, {3, 3}}, tally{1, 2}},
		"the larger opposition counts":    {[]tally{{1, 4}, {1, 2}, {2, 0}}, tally{1, 4}},
	} {
		var cs checks
		for _, counts := range c.checks {
			cs = cs.with(&check{For: counts[0], Against: counts[1]})
		}
		verdict := func(cs checks) tally {
			if d := cs.dispute(); d != nil {
				return tally{d.For, d.Against}
			}
			return tally{}
		}
		require.Equal(t, c.want, verdict(cs), name)
		require.Equal(t, c.want, verdict(cs.essential()), "%s, after a restart", name)
		for range 2 * openChecks {
			cs = cs.with(&check{For: 1})
		}
		require.Len(t, cs, openChecks)
		require.Equal(t, c.want, verdict(cs), "%s, long after", name)
		require.Equal(t, c.want, verdict(cs.essential()), "%s, long after, and a restart", name)
	}
}
