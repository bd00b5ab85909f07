package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestTheDatabaseWritesNothingIntoAnotherProgramsLog(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	run := c.command(t)
	for name, entry := range map[string]string{"orders": "an order", "counter": "\xffSR\x03" + `{"Name":"a","Version":1}`} {
		must(c.createLog(t, name, nil).Append(bounded(t), []byte(entry)))(t)
		copied := name + "-copy"
		run.ok("log", "copy", name, copied)
		for _, args := range [][]string{{"db", "fork", copied}, {"db", "import", copied, "etcd.snapshot"}} {
			require.Contains(t, run.fails(args...), "another program's entries")
		}
		require.EqualValues(t, 1, must(c.client.Log(copied).Tail(bounded(t)))(t))
	}
	require.Contains(t, run.fails("db", "--log", "orders", "--dir", t.TempDir(), "--listen", "127.0.0.1:0"), "another program's entries")

	log := c.createLog(t, "config", nil)
	require.Zero(t, c.serveDB(t, "config", t.TempDir()).interrupt())
	must(log.Append(bounded(t), make([][]byte, 1000)...))(t)
	c.serveDB(t, "config", t.TempDir()).put("stray entries", "keep no database from starting")
}

// The address is a node's, so a replica that is not refused ends once it has caught up.
func TestNoReplicaOfTheDatabaseStartsInAnotherStateMachinesLog(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	must(c.createLog(t, "counter", nil).Append(bounded(t), []byte("\xffSR\x03"+`{"Name":"a","Version":1}`)))(t)
	require.Contains(t, c.command(t).fails("db", "--log", "counter", "--dir", t.TempDir(), "--listen", c.Endpoints()[0]), "another program's entries")
}
