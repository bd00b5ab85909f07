package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppendKeepsToGenerationZero(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "ledger", nil)
	must(log.ResetFence(bounded(t), 0, 0))(t)
	cli := command{t: t, endpoints: c.Endpoints(), stdin: "line\n"}
	require.Contains(t, cli.fails("append", "ledger", "--fence", "0", "--generation", "0"), "generation")
	require.Empty(t, readAll(t, log))
	cli.ok("append", "ledger")
}
