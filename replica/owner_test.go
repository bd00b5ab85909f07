package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

func TestALogsOwnerIsCheckedWithoutItsOlderSegments(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{})
	db.expose()
	db.append(command("add"))
	db.secure()
	db.append(replica.CheckEntry(), []byte("a stray line"))
	db.nodes.Kill(db.doomed...)
	db.nodes.Restart("n1", "n2", "n3") // No node has the older entries in memory any longer.
	require.NoError(t, replica.CheckOwner(db.ctx, db.config.Log, new(tally), 0))
}

func TestALogBelongsToTheTypeOfMachineThatHasReportedThere(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		a, b := db.start(new(tally)), db.start(new(tally))
		db.await("they have reported", func() bool { return a.Supporters() == 2 })
		a.Close()
		b.Close()
		require.ErrorContains(t, replica.CheckOwner(db.ctx, db.config.Log, new(disk), 0), "another program's")
		for range 300 {
			db.append([]byte("\xffSR\x03" + `{"Name":"stranger","Version":9}`))
		}
		require.NoError(t, replica.CheckOwner(db.ctx, db.config.Log, new(tally), 0))
	})
}
