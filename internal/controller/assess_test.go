package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/internal/chain"
)

func TestTakeoversInQuickSuccessionAreDamped(t *testing.T) {
	var c *chain.Chain
	apply := func(change *chain.Change) {
		next, err := c.Apply("log", 1, change)
		require.NoError(t, err)
		c = next
	}
	apply(chain.Create(chain.Wish{}, chain.Segment{Sequencer: "a"}))
	takeOver := func(after time.Duration) time.Duration {
		last := c.Open()
		apply(c.Extend(last.ID, batch.Edge{}, c.Layout, chain.Segment{
			Sequencer: map[string]string{"a": "b", "b": "a"}[last.Sequencer],
			Origin:    chain.Origin{Kind: chain.ForTakeover, Time: last.Origin.Time.Add(after)},
		}))
		return damping(c)
	}
	for _, want := range []time.Duration{0, 100, 200, 400, 800, 1600, 1600} {
		require.Equal(t, want*time.Millisecond, takeOver(time.Second))
	}
	require.Zero(t, takeOver(time.Minute), "a failure after a calm spell is met at once")
}
