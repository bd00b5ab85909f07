//go:build !race

// A directory that each machine has for itself must be refused as an archive, even once two nodes have each written it,
// as after a restart. And an archive is not lost because the node that is asked cannot see it.

package e2e

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// ownArchive is one URL that leads to another directory on each machine of startOnOwnMachines.
const ownArchive = "file:///proc/self/cwd/archive"

// startOnOwnMachines gives each node a working directory of its own, which stands for its machine's file system.
func startOnOwnMachines(t *testing.T, nodes int) (c *cluster, machines map[string]string) {
	machines = map[string]string{}
	c = start(t, localcluster.Config{Nodes: nodes, Machine: func(name string) (string, []string) {
		machines[name] = t.TempDir()
		return "127.0.0.1", []string{"env", "-C", machines[name]}
	}})
	return c, machines
}

func TestADirectoryThatIsNotSharedDoesNotBecomeAnArchiveAtARollingRestart(t *testing.T) {
	t.Parallel()
	c, _ := startOnOwnMachines(t, 3)
	log := c.createLog(t, "orders", on())
	want := grow(t, log, grow(t, log, grow(t, log, nil, on()), on()), on())
	must(log.Archive(bounded(t), 8, ownArchive, client.Confirmed))(t)
	time.Sleep(2 * time.Second)
	require.Equal(t, "quorum", chain(t, log)[0].Protocol, "it is refused at first")

	for _, p := range c.Nodes() {
		p.Stop()
		time.Sleep(2 * time.Second)
		c.restart(t, p)
		time.Sleep(2 * time.Second)
	}
	time.Sleep(5 * time.Second)

	for _, p := range c.Nodes() {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var got []string
		for entry, err := range at(t, p).Log("orders").Read(ctx) {
			require.NoError(t, err, "the three copies were given up for a directory that %s does not have", p.Name)
			got = append(got, string(entry.Data))
		}
		requireEntries(t, want, got, "a reader at "+p.Name)
	}
}

func TestAcceptLossGivesUpNothingOfAnArchiveThatOtherNodesCanRead(t *testing.T) {
	t.Parallel()
	c, machines := startOnOwnMachines(t, 3)
	shared := t.TempDir()
	for _, machine := range machines {
		require.NoError(t, os.Symlink(shared, filepath.Join(machine, "archive")))
	}
	log := c.createLog(t, "orders", on())
	want := grow(t, log, grow(t, log, grow(t, log, nil, on()), on()), on())
	c.command(t).finishes("archive", "orders", "--before", "8", "--to", ownArchive, "--yes")

	// One machine loses its mount. The operator follows the advice of the dry run, at that node.
	require.NoError(t, os.Remove(filepath.Join(machines["n1"], "archive")))
	cmd := command{t: t, endpoints: c.Endpoints()[:1]}
	stdout, _, _ := cmd.run([]string{"log", "accept-loss", "orders", "--from", "0", "--to", "8"})
	if _, advice, found := strings.Cut(stdout, "  switchyard "); found {
		cmd.run(strings.Fields(advice))
	}

	others := slices.Clone(c.Nodes()[1:])
	got, resumed := readUntilGap(t, at(t, others...).Log("orders"), 0)
	require.Zero(t, resumed, "two nodes of three could read all that was given up; the dry run said: %s", stdout)
	requireEntries(t, want, got, "a reader")
}
