package replica_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

func TestAnOlderReplicasReportIsNoConsent(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		first := db.append(command("add"), command("if a"))
		correction := db.skip(first, first+1)
		db.append(slices.Repeat([][]byte{fmt.Appendf([]byte("\xffSR\x03"), `{"Name":"old","Position":%d}`, correction+1)}, 300)...)
		started := db.startLater("new", &disk{tally: new(tally)})
		require.NoError(t, db.awaitQuestion("if a").Accept(db.ctx))
		require.Equal(t, 1, started().count())
	})
}

// The test plays the older replica, and answers each round. That one decides once it has not been promised a snapshot for ten rounds.
func TestNobodyCrossesAGapWhileAnOlderReplicaIsThere(t *testing.T) {
	t.Parallel()
	db := newFragile(t, replica.Config{RecoveryDelay: replica.DefaultRecoveryDelay / 2})
	m := db.start(new(tally))
	db.expose()
	m.add(1)
	db.secure()
	m.Close()
	db.lose()
	db.nodes.Restart("n1", "n2", "n3") // No node has the lost entries in memory any longer.

	from, promises, vouched := db.tail(), 0, false
	started := db.startLater("new", &disk{tally: new(tally)})
	for e, err := range db.config.Log.Read(db.ctx, client.From(from), client.Follow()) {
		require.NoError(t, err)
		require.False(t, bytes.HasPrefix(e.Data, []byte("\xffSR\x05")), "the older replica would obey %s", e.Data)
		if bytes.HasPrefix(e.Data, []byte("\xffSR\x06")) && bytes.Contains(e.Data, []byte(`"Name":"new"`)) {
			db.append([]byte("\xffSR\x06" + `{"Name":"old"}`))
		}
		if !vouched && bytes.Contains(e.Data, []byte(`"Waits":true`)) {
			db.vouchFor("new")
			vouched, promises = true, 0
		}
		if promises += bytes.Count(e.Data, []byte(`"Intended":true`)); vouched && promises > 12 {
			break
		}
	}
	require.Zero(t, started().count(), "it goes on once the older replica has stopped")
}

// The older replica's snapshot is a damaged file, and the test has its say in the log.
func TestTheSnapshotOfAnOlderReplicaIsReadBack(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		dir := t.TempDir()
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(dir), SingleReplica: true, CommandVersion: 1})
		db.start(new(tally)).add(1)
		position := db.append([]byte("\xffSR\x04"+`{"Cursor":"snapshots"}`)) + 1
		require.NoError(t, os.WriteFile(snapshotPath(dir, position), []byte("damaged"), 0o600))
		db.append(fmt.Appendf([]byte("\xffSR\x07"), `{"Position":%d,"Size":7}`, position))
		db.await("another is written", func() bool { return db.snapshotCount() > 1 })
	})
}

// Each promise starts its delay afresh, so it never says that it waits. Its memory may have the only copy of the lost writes.
func TestAnOlderReplicaThatIsHeldBackCanBeVouchedFor(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		db.append([]byte("\xffSR\x06"+`{"Name":"old","Position":9}`), []byte("\xffSR\x06"+`{"Name":"wrong","Outvoted":true}`))
		require.ErrorContains(t, replica.Vouch(db.ctx, db.config.Log, "old"), "no replica", "nobody waits yet")
		db.append([]byte("\xffSR\x06" + `{"Name":"new","AsksFirst":true,"Waits":true}`))
		require.ErrorContains(t, replica.Vouch(db.ctx, db.config.Log, "wrong"), "no replica")
		require.NoError(t, replica.Vouch(db.ctx, db.config.Log, "old"))
	})
}
