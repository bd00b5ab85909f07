package e2e

import (
	"encoding/base64"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// Every machine with a log's open segment stops, an operator accepts the loss, and then the machines return.
func TestEntriesThatReturnAfterAnAcceptedLossCanBeSavedUntilTheyArePurged(t *testing.T) {
	t.Parallel()
	// Three replicas or five members stop, and a log on an own etcd changes only while most nodes are up.
	for protocol, nodes := range map[string]int{"quorum": 7, "etcd": 11} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			// The metadata is elsewhere, so that it keeps its majority whichever nodes stop.
			c := start(t, localcluster.Config{Nodes: nodes, Metadata: etcdtest.Start(t, etcd.Metadata).Endpoints(), NodeArgs: hasty.NodeArgs})
			c.awaitAllHealthy(t)
			layout := &api.Layout{Protocol: protocol}
			if protocol == "quorum" {
				layout.Commit = api.CommitWitnessed // A holder would keep the entry that is to be lost.
			}
			log := c.createLog(t, "orders", layout)
			var away []*localcluster.Process
			if protocol == "etcd" {
				c.awaitEtcdWhole(t)
			}
			requireAppend(t, log, "precious", 0)
			if away = c.etcdMembers(t); protocol == "quorum" {
				chain, err := log.Chain(bounded(t))
				require.NoError(t, err)
				holder := chain.Segments[slices.IndexFunc(chain.Segments, func(s *api.Segment) bool { return s.End == nil || *s.End > 0 })]
				for _, name := range holder.Nodes {
					away = append(away, c.Node(name))
				}
			}
			freeze(t, away...)
			for _, p := range away {
				p.Kill()
			}
			cli := c.command(t)
			var said string
			await(t, "the loss is accepted", func() bool {
				stdout, stderr, exitCode := cli.run([]string{"log", "accept-loss", "orders", "--from", "0", "--yes"})
				if strings.Contains(stderr, "knows where segment") { // The sequencer was no member of the etcd protocol.
					cli.ok("swap", "orders", "--to", "quorum")
					stdout, exitCode = cli.ok("log", "accept-loss", "orders", "--from", "0", "--to", "1", "--yes"), 0
				}
				if said = stdout; exitCode != 0 {
					t.Log(stderr)
				}
				return exitCode == 0
			})
			cli.ok("swap", "orders", "--to", "quorum")
			_, err := pull(t, log, client.From(0))()
			require.ErrorIs(t, err, client.ErrLost)
			require.Contains(t, said, fmt.Sprintf("positions 0 to %d are lost", api.AsError(err).Value))
			await(t, "the etcd protocol has no members", func() bool { return len(c.etcdMembers(t)) == 0 })
			c.restart(t, away...)

			var dirs []*api.GivenUp
			await(t, "each node has set its copy aside", func() bool {
				all, err := c.client.GivenUp(bounded(t))
				require.NoError(t, err)
				dirs = slices.DeleteFunc(all.Items, func(g *api.GivenUp) bool { return g.Bytes == 0 })
				return len(dirs) >= len(away)
			})
			await(t, "status shows them", func() bool {
				warnings := strings.Join(c.status(t).Warnings, "\n")
				return strings.Contains(warnings, "node "+away[0].Name+" has set aside") && strings.Contains(warnings, `log "orders" has given up entries`)
			})
			require.Contains(t, cli.ok("given-up", "list"), dirs[0].Place)

			var files []string
			for _, dir := range dirs {
				if saved := cli.json("given-up", "save", dir.Name); saved["entries"] != 0.0 {
					_, path, _ := strings.Cut(saved["saved_to"].(string), ":")
					files = append(files, path)
				}
			}
			require.Greater(t, len(files), len(away)/2, "a majority has acknowledged the entry")

			require.Contains(t, cli.fails("given-up", "purge", "--all"), "--yes")
			require.Contains(t, cli.fails("given-up", "purge", away[0].Name+":..", "--yes"), "nothing was purged")
			require.Contains(t, cli.fails("given-up", "save", away[0].Name+":../segments"), "nothing that is set aside")
			require.DirExists(t, dirs[0].Place)
			await(t, "all is purged", func() bool { return strings.HasPrefix(cli.ok("given-up", "purge", "--all", "--yes"), "purged 0 of 0") })
			require.NoDirExists(t, dirs[0].Place)
			await(t, "status shows nothing", func() bool { return !strings.Contains(strings.Join(c.status(t).Warnings, "\n"), "given-up") })
			for _, path := range files {
				text, err := os.ReadFile(path)
				require.NoError(t, err)
				require.Contains(t, string(text), fmt.Sprintf(`"position":0,"base64":%q,"log":"orders"}`, base64.StdEncoding.EncodeToString([]byte("precious"))))
				require.Equal(t, 1, strings.Count(string(text), "\n"))
			}
		})
	}
}
