package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

func TestASlipSaysWhatWouldBeLostAndChangesNothing(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	sy := c.command(t)
	log := c.createLog(t, "orders", on())
	want := grow(t, log, grow(t, log, nil, on()), on())
	before := must(log.Chain(bounded(t)))(t)

	for warning, slip := range map[string][]string{
		"with 8 entries (positions 0 to 8)":          {"log", "delete", "orders"},
		"trim up to 8 entries (positions 0 to 8)":    {"log", "policy", "orders", "--retain-bytes", "1B"},
		"already beyond the limits":                  {"log", "policy", "orders", "--retain-age", "1ms"},
		`acknowledged entries of log "orders"`:       {"swap", "orders", "--replicas", "1"},
		`acknowledged entries of log "a-single-one"`: {"log", "create", "a-single-one", "--replicas", "1"},
	} {
		refusal := sy.fails(slip...)
		require.Contains(t, refusal, warning)
		require.Contains(t, refusal, "--yes")
	}
	require.Contains(t, sy.fails("log", "policy", "orders", "--retain-bytes", "500", "--yes"), "needs a unit")
	require.Contains(t, sy.fails("swap", "orders", "--segment-bytes", "65536"), "needs a unit")
	_, err := api.NewAdminClient(dialBare(t, c.Node("n2"))).DeleteLog(bounded(t), &api.DeleteLogRequest{Log: "orders"})
	requireError(t, api.Error_UNCONFIRMED, err)

	after := must(log.Chain(bounded(t)))(t)
	require.Equal(t, before.Policy.String(), after.Policy.String())
	require.Len(t, openSegment(t, log).Nodes, 3)
	require.Len(t, must(c.client.ListLogs(bounded(t)))(t), 1)
	c.requireAgreement(t, "orders", want)

	// What destroys nothing needs no confirmation.
	sy.ok("log", "policy", "orders", "--retain-bytes", "1GiB", "--retain-age", "24h", "--cursor-bytes", "1B")
	sy.ok("log", "policy", "orders", "--cursor-bytes", "0")

	// A trim that a cursor holds back is a loss once the cursor gets a limit.
	sy.ok("cursor", "set", "orders", "backup", "2")
	sy.ok("trim", "orders", "--before", "4")
	require.Contains(t, sy.fails("log", "policy", "orders", "--cursor-bytes", "1B"), "2 entries (positions 2 to 4)")
	sy.ok("log", "policy", "orders", "--cursor-bytes", "1B", "--yes")
	await(t, "the trim passes the cursor", func() bool { return must(log.Bounds(bounded(t)))(t).TrimPoint == 4 })

	sy.ok("swap", "orders", "--replicas", "1", "--yes")
	sy.ok("swap", "orders", "--replicas", "1")
	require.Contains(t, sy.fails("migrate", "orders", "--to", "striped"), "older segments with one copy")
	sy.ok("log", "delete", "orders", "--yes")
	require.Empty(t, must(c.client.ListLogs(bounded(t)))(t))
}
