package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob/blobtest"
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

	require.Contains(t, sy.fails("swap", "orders", "--replicas", "1", "--yes"), "cannot go down to one")
	require.Contains(t, sy.fails("swap", "orders", "--to", "etcd", "--replicas", "5"), "5 replicas need as many nodes")
	sy.ok("log", "create", "single", "--replicas", "1", "--yes")
	sy.ok("swap", "single", "--replicas", "1")
	require.Contains(t, sy.fails("migrate", "single", "--to", "striped"), "older segments with one copy")
	sy.ok("log", "delete", "single", "--yes")
	sy.ok("log", "delete", "orders", "--yes")
	require.Empty(t, must(c.client.ListLogs(bounded(t)))(t))
}

func TestLeavingOneCopyInAnArchiveNeedsAConfirmation(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	cmd, first, mirror, second := c.command(t), blobtest.Directory(t), blobtest.Directory(t), blobtest.Directory(t)
	log := c.createLog(t, "orders", on())
	want := grow(t, log, nil, on())

	require.Contains(t, cmd.fails("archive", "orders", "--to", first), "will hold the only copy")
	require.Contains(t, cmd.fails("log", "policy", "orders", "--archive-to", first), "will hold the only copy")
	require.Contains(t, cmd.fails("log", "policy", "orders", "--archive-after", "1h"), "needs --archive-to")
	require.Empty(t, objects(t, first))
	require.Contains(t, cmd.finishes("archive", "orders", "--to", first, "--yes"), "holds the only copy")
	cmd.finishes("archive", "orders", "--to", first, "--mirror", mirror)
	cmd.ok("log", "policy", "orders", "--archive-to", first, "--archive-mirror", mirror)

	require.Contains(t, cmd.fails("archive", "orders", "--to", second), "lose their mirror in "+mirror)
	require.Contains(t, cmd.fails("log", "policy", "orders", "--archive-mirror", ""), "will hold the only copy")
	require.Equal(t, mirror, chain(t, log)[0].Mirror)
	cmd.finishes("archive", "orders", "--to", second, "--yes")
	cmd.ok("log", "policy", "orders", "--archive-mirror", "", "--yes")
	cmd.ok("log", "policy", "orders", "--archive-after", "1h") // That risk has been accepted.
	c.requireAgreement(t, "orders", want)
}

func TestATrimThatACursorHoldsBackCanBeWithdrawn(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	cmd, log := c.command(t), c.createLog(t, "orders", nil, "a", "b", "c", "d")
	require.NoError(t, log.SetCursor(bounded(t), "reader", 1))
	require.Contains(t, cmd.ok("trim", "orders", "--before", "4"), "switchyard trim orders --cancel")
	require.Contains(t, cmd.ok("chain", "orders"), "A trim to 4 waits")

	require.Equal(t, "orders now starts at 1\n", cmd.ok("trim", "orders", "--cancel"))
	require.NotContains(t, cmd.ok("chain", "orders"), "waits")
	require.NoError(t, log.DeleteCursor(bounded(t), "reader"))
	require.Equal(t, "orders now starts at 2\n", cmd.ok("trim", "orders", "--before", "2"))
	require.Equal(t, "c\nd\n", cmd.ok("read", "orders"))
}
