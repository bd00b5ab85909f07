package fanout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestWhatProvesAConsumerSlow(t *testing.T) {
	for name, test := range map[string]struct {
		taken []batch.Position // in each sample, in which the log grows by 100
		slow  bool
	}{
		"keeping up":                     {[]batch.Position{100, 90, 110, 100, 100, 100}, false},
		"half the rate":                  {[]batch.Position{50, 50, 50, 50, 50}, true},
		"half the rate, in large chunks": {[]batch.Position{3, 106, 3, 106, 3, 106}, true},
		"a backlog that stands":          {[]batch.Position{20, 100, 100, 100, 100}, true},
		"a silence, and then a gain":     {[]batch.Position{30, 0, 70, 130, 130, 130, 130}, false},
		"a stall":                        {[]batch.Position{30, 0, 0, 0, 0, 0, 0, 0}, false},
	} {
		var (
			consumer       trend
			position, head batch.Position
			slow           bool
		)
		for _, taken := range append([]batch.Position{100, 100}, test.taken...) {
			position, head = position+taken, head+100
			consumer.observe(position, head)
			slow = slow || consumer.losses >= enoughLosses
		}
		require.Equal(t, test.slow, slow, name)
	}
}
