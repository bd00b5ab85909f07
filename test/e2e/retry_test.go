package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// etcd gives up at its first failed write. With two of three members gone like that, no
// majority is left to give them new memberships, so they have to start again on the data that they have.
func TestMembersTryAgainAfterAPassingIOError(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, DiskRig: localtest.DiskRig(t), NodeArgs: []string{"--repair-after", "1h"}})
	c.awaitAllHealthy(t)
	log := c.createLog(t, "orders", onEtcd)
	load := startLoad(t, c.Endpoints(), "orders")

	nudges := 0
	for round, names := range [][]string{{"n2", "n3"}, {"n1", "n2"}} {
		for _, name := range names {
			require.NoError(t, c.Node(name).Disk.Die())
		}
		await(t, "two members of each cluster have stopped", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), undecided/8)
			defer cancel()
			// The metadata store's members must try to write too. A new cursor is a write that needs no other disk first.
			nudges++
			_ = log.SetCursor(ctx, fmt.Sprint("nudge-", nudges), 0)
			problems := findings(c.status(t))
			for _, name := range names {
				for _, member := range []string{"metadata member", "member of the etcd protocol"} {
					if !strings.Contains(problems, fmt.Sprintf("the %s on %s is held back", member, name)) {
						return false
					}
				}
			}
			return true
		})
		for _, name := range names {
			require.NoError(t, c.Node(name).Disk.Heal())
		}
		load.advance()
		c.createLog(t, fmt.Sprint("after-", round), onEtcd, "first")
		c.awaitAllHealthy(t)
	}
	want := load.finish()

	// What they went on from is on their disks.
	c.Kill()
	c.restart(t, c.Nodes()...)
	requireAppend(t, log, "last", len(want))
	c.requireAgreement(t, "orders", append(want, "last"))
}
