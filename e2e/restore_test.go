package e2e

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/local"
)

// restore stops every node, and starts those given from a backup, with the first three as founders.
func (c *cluster) restore(t *testing.T, nodes []*local.Process, args ...string) {
	t.Helper()
	c.Kill()
	var founders []string
	for _, p := range nodes[:3] {
		founders = append(founders, p.Name+"="+p.Endpoint)
	}
	for _, p := range nodes {
		c.command(t).ok(append([]string{"metadata", "restore", "--name", p.Name, "--dir", p.Dir}, args...)...)
		p.Command[slices.Index(p.Command, "--founders")+1] = strings.Join(founders, ",")
	}
	c.restart(t, nodes...)
}

func TestARestoredLogGivesNoPositionTwice(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	cmd, file := c.command(t), filepath.Join(t.TempDir(), "backup")
	c.createLog(t, "scratch", nil, "unwanted")
	log := c.createLog(t, "orders", nil, "sealed")
	swap(t, log, "quorum")
	requireAppend(t, log, "open", 1)
	cmd.ok("metadata", "backup", file)
	require.Contains(t, cmd.fails("metadata", "backup", file, "--store-lost"), "is not lost")
	requireAppend(t, log, "after the backup", 2)
	swap(t, log, "quorum")
	requireAppend(t, log, "in a segment that the backup lacks", 3)
	require.Contains(t, cmd.fails("metadata", "restore", file, "--name", "n1", "--dir", c.Node("n1").Dir), "in use")

	highest := uint64(3)
	for range 2 {
		c.restore(t, c.Nodes(), file, "--store-lost") // which a backup of a live store does not earn
		c.awaitProblem(t, "accept-loss orders --from 1")
		ctx, cancel := context.WithTimeout(t.Context(), undecided)
		_, err := dial(t, c.Endpoints()).Log("orders").Append(ctx, []byte("too soon"))
		cancel()
		requireError(t, api.Error_UNKNOWN, err)
		require.NoError(t, c.client.DeleteLog(bounded(t), "scratch"))

		_, advice, _ := strings.Cut(cmd.ok("log", "accept-loss", "orders", "--from", "0"), "  switchyard ")
		cmd.ok(strings.Fields(advice)...)
		log = dial(t, c.Endpoints()).Log("orders")
		position, err := log.Append(bounded(t), []byte("after the restore"))
		require.NoError(t, err)

		var read []string
		var resumed uint64
		for entry, err := range log.Read(bounded(t), client.From(0)) {
			if err != nil {
				resumed = requireError(t, api.Error_LOST, err)
				break
			}
			read = append(read, string(entry.Data))
		}
		require.Equal(t, []string{"sealed", "open"}, read)
		require.Greater(t, resumed, highest)

		// The append that timed out may have landed since, once, and nothing else has.
		read = nil
		for entry, err := range log.Read(bounded(t), client.From(resumed)) {
			require.NoError(t, err)
			read = append(read, string(entry.Data))
		}
		require.Contains(t, [][]string{{"after the restore"}, {"too soon", "after the restore"}, {"after the restore", "too soon"}}, read)
		require.Equal(t, resumed+uint64(slices.Index(read, "after the restore")), position)
		highest = position
		c.awaitAllHealthy(t)
	}

	whole, err := os.ReadFile(file)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file, whole[:len(whole)-1], 0o600))
	require.Contains(t, cmd.fails("metadata", "restore", file, "--name", "n9", "--dir", t.TempDir()), "not a whole backup")
}

func TestALogThatStillWorksIsRestoredWholeFromALostMajority(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 6})
	c.awaitAllHealthy(t)
	gone, rest := c.Nodes()[:3], c.Nodes()[3:]
	cmd, file := command{t: t, endpoints: c.Endpoints()[3:]}, filepath.Join(t.TempDir(), "backup")
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n4", "n5", "n6"}})
	c.createLog(t, "stopped", &api.Layout{Nodes: []string{"n1", "n2", "n3"}}, "first")
	load := startLoad(t, cmd.endpoints, "orders")
	for _, p := range gone {
		require.NoError(t, p.Signal(syscall.SIGSTOP))
	}
	for _, p := range gone {
		p.Kill()
	}
	require.EqualValues(t, 1, cmd.json("metadata", "backup", file, "--store-lost")["whole"])
	load.advance()

	c.restore(t, rest, file, "--store-lost")
	load.advance()
	c.requireAgreement(t, "orders", load.finish())
	c.awaitMembers(t, "n4", "n5", "n6")
	c.awaitProblem(t, `log "stopped" was restored`)

	// The log has gone on, so to take it for whole a second time would reuse its positions.
	c.Kill()
	require.Contains(t, cmd.fails("metadata", "restore", file, "--store-lost", "--name", "n4", "--dir", rest[0].Dir), "has served")
}

func TestTheLastMemberIsBackedUpAfterARestart(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "orders", nil, "first")
	// A member's disk says that a change is committed only once a later one is synced.
	for range 3 {
		swap(t, at(t, c.Node("n3")).Log("orders"), "quorum")
	}
	c.awaitAllHealthy(t)
	c.Kill()
	require.NoError(t, c.Node("n3").Start())

	cmd := c.command(t)
	cmd.ok("node", "vouch", "n3")
	await(t, "the member has replayed its log", func() bool {
		return cmd.json("metadata", "backup", filepath.Join(t.TempDir(), "backup"), "--store-lost")["logs"] == 1.0
	})
}
