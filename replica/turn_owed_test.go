package replica_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

func TestTheSnapshotAfterACorrectionIsTakenOnceASecondReplicaComes(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir())})
		mistake := db.append(command("add"))
		db.skip(mistake, mistake+1)
		db.awaitSnapshotOfALateSecondReplica(t)
	})
}

// The log is idle, so no later command makes another snapshot due.
func TestASnapshotThatWasDueIsTakenOnceASecondReplicaComes(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SnapshotBytes: 1})
		db.append(command("add"))
		db.awaitSnapshotOfALateSecondReplica(t)
	})
}

// The second replica starts behind the first one's claim, and so never reports on it.
func (db *database) awaitSnapshotOfALateSecondReplica(t *testing.T) {
	db.start(new(tally))
	for e, err := range db.config.Log.Read(db.ctx, client.Follow()) {
		if require.NoError(t, err); bytes.HasPrefix(e.Data, []byte("\xffSR\x04")) {
			break
		}
	}
	db.start(new(tally))
	db.await("a snapshot", func() bool { return db.snapshotCount() > 0 })
}
