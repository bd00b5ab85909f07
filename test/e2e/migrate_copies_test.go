package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

func TestAMigrationToEtcdAndBackKeepsFiveCopies(t *testing.T) {
	t.Parallel()
	five := hasty
	five.Nodes = 5
	c := start(t, five)
	log := c.createLog(t, "orders", &api.Layout{Replicas: 5}, "first")
	c.command(t).finishes("swap", "orders", "--replicas", "3")
	c.command(t).finishes("migrate", "orders", "--to", "etcd")
	c.command(t).finishes("migrate", "orders", "--to", "quorum")
	require.Len(t, chain(t, log)[0].Nodes, 5)
}
