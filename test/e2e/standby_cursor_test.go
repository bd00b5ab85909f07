package e2e

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

func TestADeletedStandbysCopierLeavesTheNextStandbysCursor(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	run, log := c.command(t), backedUp{c.createLog(t, "orders", nil, "0", "1", "2"), t, c}
	follow := func() *job {
		j := run.start("log", "copy", "orders", "spare", "--follow")
		log.awaitCursors(3)
		return j
	}
	frozen := follow()
	require.NoError(t, frozen.cmd.Process.Signal(syscall.SIGSTOP))
	run.ok("log", "promote", "spare", "--yes", "--source-lost")
	require.Contains(t, run.fails("log", "copy", "orders", "spare", "--follow"), "history of its own")
	require.Empty(t, log.cursors(), "a copier that sees the promotion removes the cursor")
	run.ok("log", "delete", "spare", "--yes")
	require.Zero(t, follow().interrupt())

	log.grow(5)
	require.NoError(t, frozen.cmd.Process.Signal(syscall.SIGCONT))
	frozen.wait()
	require.EqualValues(t, 3, must(log.Trim(bounded(t), 5))(t))
	run.ok("log", "copy", "orders", "spare")
	require.Equal(t, []string{"0", "1", "2", "3", "4"}, readAll(t, c.client.Log("spare")))

	last := run.start("log", "copy", "orders", "spare", "--follow")
	log.grow(6)
	log.awaitCursors(6)
	run.ok("log", "delete", "spare", "--yes")
	log.grow(7)
	require.Equal(t, 1, last.wait())
	require.Empty(t, log.cursors(), "a copier that sees its own standby deleted removes the cursor")
}

func TestARestoreOfAStandbysClusterLeavesNoCursorBehind(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "restored-standby-leaves-cursor", "should have 1 item(s), but has 2") {
		return
	}
	east, west := start(t, small), start(t, small)
	log := backedUp{east.createLog(t, "orders", nil, "0"), t, east}
	copyOrders := []string{"log", "copy", "orders", "orders", "--target-endpoints", strings.Join(west.Endpoints(), ",")}
	follower := east.command(t).start(append(copyOrders, "--follow")...)
	log.awaitCursors(1)
	require.Zero(t, follower.interrupt())
	west.restore(t, west.Nodes())
	west.command(t).ok("log", "confirm", "orders")
	_, stderr, exitCode := east.command(t).run(copyOrders)
	require.Zero(t, exitCode, stderr)
	require.Len(t, log.cursors(), 1, stderr)
}
