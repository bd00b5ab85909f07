//go:build !race

package e2e

// A trim that has been acknowledged must be in the nodes' manifests, or a restore would take the trim point back.

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestoreKeepsATrimThatWasAcknowledged(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", nil)
	for i := range 10 {
		requireAppend(t, log, fmt.Sprint("order ", i), i)
	}
	c.awaitManifests(t, `"orders"`)
	c.awaitAllHealthy(t)
	require.EqualValues(t, 3, must(log.Trim(bounded(t), 3))(t))

	c.restore(t, c.Nodes())
	bounds := must(dial(t, c.Endpoints()).Log("orders").Bounds(bounded(t)))(t)
	require.EqualValues(t, 10, bounds.Tail)
	require.EqualValues(t, 3, bounds.TrimPoint, "the trim point has gone back")
}
