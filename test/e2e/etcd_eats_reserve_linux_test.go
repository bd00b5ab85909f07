//go:build !race

// Only a working member of the etcd protocol can free its space, so a log must be refused while the members still have room.

package e2e

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTrimmingRevivesAClusterWhoseDisksALogOnEtcdHasFilled(t *testing.T) {
	withSmallDisks(t, 3, []string{"n1", "n2", "n3"}, func(c *cluster) {
		for _, node := range c.Nodes() { // The members' write-ahead logs alone take half of the usual size.
			require.NoError(t, syscall.Mount("tmpfs", node.Dir, "tmpfs", syscall.MS_REMOUNT, "size=768m"))
		}
		log, other := c.createLog(t, "orders", onEtcd), c.createLog(t, "other", nil, "first")
		within := func(d time.Duration) context.Context {
			ctx, cancel := context.WithTimeout(t.Context(), d)
			t.Cleanup(cancel)
			return ctx
		}
		var tail uint64
		for ; ; tail++ {
			require.Less(t, tail, uint64(4000), "the disks are larger than they should be")
			if _, err := log.Append(within(5*time.Second), []byte(bulky(int(tail)))); err != nil {
				t.Logf("append %d: %v", tail, err)
				break
			}
		}

		// The runbook: reads and tail checks go on, and a trim lets appends go on too.
		_, err := log.Tail(within(10 * time.Second))
		assert.NoError(t, err, "a tail check on full disks")
		_, err = log.Trim(within(10*time.Second), tail)
		assert.NoError(t, err, "a trim on full disks")
		_, err = other.Append(within(40*time.Second), []byte("after the trim"))
		assert.NoError(t, err, "an append to a log on quorum, after everything on etcd was trimmed")
		for _, node := range c.Nodes() {
			t.Logf("%s has %d MiB free", node.Name, free(t, node)>>20)
		}
		t.Log(findings(c.status(t)))
	})
}
