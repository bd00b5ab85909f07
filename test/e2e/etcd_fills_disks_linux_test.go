//go:build !race

package e2e

// A segment on the etcd protocol names no members. Its log must be refused all the same, before it takes the reserve that is meant for the metadata store.

import (
	"context"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func TestALogOnTheEtcdProtocolIsRefusedBeforeItTakesTheLastByte(t *testing.T) {
	withSmallDisks(t, 3, []string{"n1", "n2", "n3"}, func(c *cluster) {
		for _, node := range c.Nodes() { // Two members' write-ahead logs would leave only the reserve of 512 MiB.
			require.NoError(t, syscall.Mount("", node.Dir, "", syscall.MS_REMOUNT, "size=900m"))
		}
		log := c.createLog(t, "orders", &api.Layout{Protocol: "etcd", SegmentBytes: 16 << 20})
		c.awaitEtcdWhole(t)
		within := func(d time.Duration) context.Context {
			ctx, cancel := context.WithTimeout(t.Context(), d)
			t.Cleanup(cancel)
			return ctx
		}

		var (
			landed  uint64
			failure error
		)
		for failure == nil {
			require.Less(t, landed, uint64(4000), "the disks never fill")
			if _, failure = log.Append(within(maxOutage), []byte(bulky(int(landed)))); failure == nil {
				landed++
			}
		}
		t.Logf("%d appends landed, and then: %v", landed, failure)
		require.Positive(t, landed)
		for _, node := range c.Nodes() {
			output := string(must(os.ReadFile(node.Log))(t))
			assert.False(t, strings.Contains(output, "no space left on device"), "%s has run out of space, though it keeps a reserve", node.Name)
			assert.False(t, strings.Contains(output, "metadata member has stopped"), "the metadata member on %s has stopped", node.Name)
		}

		// The runbook: "reads and tail checks go on", and the remedy is a trim.
		_, err := log.Tail(within(maxOutage))
		assert.NoError(t, err, "a tail check")
		for _, err := range log.Read(within(maxOutage), client.From(landed-1), client.Limit(1)) {
			assert.NoError(t, err, "a read of the last entry")
		}
		_, err = log.Trim(within(maxOutage), landed)
		assert.NoError(t, err, "a trim")
		_, err = log.Append(within(30*time.Second), []byte("after the trim"))
		assert.NoError(t, err, "an append, after the whole log was trimmed")
	})
}
