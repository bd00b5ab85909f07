package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/replica"
)

// The second round leaves out the entry that stood in for the fork.
func TestTheRevisionRisesThoughTheEntryOfAForkIsLeftOut(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	c.createLog(t, "live", nil)
	c.serveDB(t, "live", t.TempDir()).put("route", "good")
	c.command(t).ok("log", "copy", "live", "trial")
	log := c.client.Log("trial")
	from := must(log.Tail(bounded(t)))(t)
	c.command(t).ok("db", "fork", "trial")
	to := must(log.Tail(bounded(t)))(t)
	db := c.serveDB(t, "trial", t.TempDir())
	for range 2 {
		seen := db.put("leader", "me")
		must(replica.Skip(bounded(t), log, from, to))(t)
		var q *replica.Question
		await(t, "the replica asks", func() bool {
			q, _ = replica.Asked(bounded(t), log)
			return q != nil
		})
		from = must(log.Tail(bounded(t)))(t)
		require.NoError(t, configdb.BumpRevision(bounded(t), q, 0))
		to = must(log.Tail(bounded(t)))(t)
		db.interrupt()
		db = c.serveDB(t, "trial", t.TempDir())
		require.Greater(t, db.get("leader").Kvs[0].ModRevision, seen)
	}
}
