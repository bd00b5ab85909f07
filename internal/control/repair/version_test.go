package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// A segment may have tags as soon as any node has heard of the rise, and format 6 would hide them from a read by tag.
func TestANodeThatHasMissedTheRiseOfTheVersionArchivesInTheNewFormat(t *testing.T) {
	for _, informed := range []string{"n1", "n2"} { // One of them, at least, leaves the move to another node.
		t.Run(informed, func(t *testing.T) {
			scenarioAt(t, version.V4, repair.Options{}, nodes(3), func(r *rig) {
				r.create(chain.Layout{})
				r.grow(1, 3)
				r.awaitRepaired()
				for name, n := range r.nodes {
					n.port.Deaf = name != informed
				}
				to := chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()}
				require.NoError(t, r.nodes[informed].Store.RaiseClusterVersion(r.Task, version.V5))
				require.NoError(t, r.nodes[informed].Logs.Get("log").Update(r.Task, func(c *chain.Chain) (*chain.Change, error) {
					return c.SetMigration(chain.MigrationTarget{Destination: to, Below: c.Open().Number}), nil
				}))
				r.await("the segment has moved", func() bool {
					for _, name := range []string{"n1", "n2", "n3"} {
						_, err := r.nodes[name].Store.Refresh(r.Task, "log") // It brings the chain, and not the version.
						require.NoError(t, err)
					}
					return to.Holds(r.sealed()[0].Placement)
				})
				require.True(t, chain.ArchivedOf(r.sealed()[0].Placement).Columns)
				r.requireReadable()
			})
		})
	}
}
