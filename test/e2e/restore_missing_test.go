package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// killUnderLoad kills every node while 200 writers append, and returns the position after the last acknowledged entry.
func (c *cluster) killUnderLoad(t *testing.T, log *client.Log) (tail uint64) {
	t.Helper()
	var (
		mu      sync.Mutex
		writers sync.WaitGroup
	)
	ctx, cancel := context.WithCancel(t.Context())
	for range 200 {
		writers.Go(func() {
			for ctx.Err() == nil {
				if position, err := log.Append(ctx, make([]byte, 1000)); err == nil {
					mu.Lock()
					tail = max(tail, position+1)
					mu.Unlock()
				}
			}
		})
	}
	await(t, "the writers are under way", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return tail > 10_000
	})
	c.Kill()
	cancel()
	writers.Wait()
	return tail
}

// Every node dies under load. The metadata store does not come back, and nor does one machine. Entries were
// acknowledged after the last commit point that reached a disk, and the log must keep them without an operator.
func TestARestoreWithoutOneMachineKeepsEveryAcknowledgedEntry(t *testing.T) {
	for name, layout := range map[string]*api.Layout{
		"it had no copy":       on("n1", "n2", "n3"),
		"it was the sequencer": on("n5", "n1", "n2"),
		"the log is on etcd":   onEtcd,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, five())
			c.awaitAllHealthy(t)
			log := c.createLog(t, "orders", layout, "first")
			c.awaitAllHealthy(t)
			cmd, file := command{t: t, endpoints: c.Endpoints()[:4]}, filepath.Join(t.TempDir(), "backup")
			cmd.ok("metadata", "backup", file)
			tail := c.killUnderLoad(t, log)

			c.restore(t, c.Nodes()[:4], file)
			log = dial(t, cmd.endpoints).Log("orders")
			position, err := log.Append(bounded(t), []byte("next"))
			require.NoError(t, err, "the log goes on with no accepted loss")
			require.GreaterOrEqual(t, position, tail, "acknowledged entries were given up")
			require.Less(t, position, tail+1000, "the log has no gap")
			entries, _ := readUntilGap(t, log, 0)
			require.Greater(t, uint64(len(entries)), position)
		})
	}
}

func TestARestoreWithoutTwoMachinesSavesTheIntactEntriesThatItGivesUp(t *testing.T) {
	t.Parallel()
	c := start(t, five())
	c.awaitAllHealthy(t)
	log := c.createLog(t, "orders", on("n1", "n2", "n3"), "first")
	c.awaitManifests(t, `"orders"`)
	requireAppend(t, log, "last", 1) // No later write has taken its commit point to a disk.
	freeze(t, c.Nodes()...)

	c.restore(t, c.Nodes()[:3])
	c.awaitProblem(t, "because n4 or n5 may hold a later part of it")
	cmd := command{t: t, endpoints: c.Endpoints()[:3]}
	_, advice, _ := strings.Cut(cmd.ok("log", "accept-loss", "orders", "--from", "0"), "  switchyard ")
	_, file, saved := strings.Cut(cmd.ok(strings.Fields(advice)...), "could not be proven final, and are in ")

	kept, _ := readUntilGap(t, dial(t, cmd.endpoints).Log("orders"), 0)
	if saved { // Or else a node's manifest was saved in that very moment, with the commit point.
		_, path, _ := strings.Cut(strings.TrimSpace(file), ":")
		for line := range bytes.Lines(must(os.ReadFile(path))(t)) {
			var entry struct {
				Position int
				Base64   []byte
			}
			require.NoError(t, json.Unmarshal(line, &entry))
			require.Len(t, kept, entry.Position)
			kept = append(kept, string(entry.Base64))
		}
	}
	require.Equal(t, []string{"first", "last"}, kept)
}
