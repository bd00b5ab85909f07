package replica_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// reportAs appends a report of a replica that is then away.
func (db *database) reportAs(report string) {
	db.Helper()
	_, err := db.config.Log.Append(db.ctx, []byte("\xffSR\x03"+report))
	require.NoError(db, err)
}

func TestAReplicaThatStartsFromASnapshotAllowsForOlderOnes(t *testing.T) {
	for name, c := range map[string]struct {
		writer   uint64
		report   string
		upgraded bool
	}{
		"the writer is older":      {0, `{"Name": "away"}`, false},
		"the writer knows of one":  {1, `{"Name": "away"}`, false},
		"the writer knows of none": {1, `{"Name": "away", "Commands": 1}`, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SingleReplica: true, CommandVersion: c.writer})
				m := db.startAs("a", new(tally))
				db.reportAs(c.report)
				m.add(1)
				m.snapshot()
				db.await("the snapshot is announced", db.announcedSnapshot)
				m.Close()

				db.config.CommandVersion = 1
				m = db.startAs("a", new(tally))
				require.Equal(t, 1, m.Status().Restores)
				require.Equal(t, c.upgraded, m.AllUpgraded())
				m.Close()

				db.config.ReportInterval = time.Millisecond
				m = db.startAs("a", new(tally))
				for !m.AllUpgraded() { // It takes 64 checks.
					m.add(1)
				}
			})
		})
	}
}

func (db *database) announcedSnapshot() bool {
	for e, err := range db.config.Log.Read(db.ctx, client.To(db.tail())) {
		if err == nil && bytes.Contains(e.Data, []byte(`"Size"`)) {
			return true
		}
	}
	return false
}

func TestADurableReplicaRemembersOlderOnes(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{CommandVersion: 1})
		d := &disk{tally: new(tally)}
		upgradedAfter := func(report string) bool {
			m := db.startDisk("d", d)
			db.reportAs(report)
			m.add(1)
			m.Close()
			m = db.startDisk("d", d)
			defer m.Close()
			return m.AllUpgraded()
		}
		require.False(t, upgradedAfter(`{"Name": "away"}`))
		require.True(t, upgradedAfter(`{"Name": "away", "Commands": 1}`))
		db.config.CommandVersion = 2
		require.False(t, db.startDisk("d", d).AllUpgraded(), "its last life did not note the replicas of its own version")
	})
}

func TestAnEarlierVersionsCommandsDoNotWaitForALaterOne(t *testing.T) {
	for name, c := range map[string]struct {
		writer, oldest uint64
		report         string
	}{
		"the writer is older":                   {1, 1, `{"Name": "away", "Commands": 1}`},
		"the writer is older, and knows of one": {1, 0, `{"Name": "away"}`},
		"the writer knows of one":               {2, 1, `{"Name": "away", "Commands": 1}`},
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SingleReplica: true, CommandVersion: c.writer})
				m := db.startAs("a", new(tally))
				db.reportAs(c.report)
				m.add(1)
				m.snapshot()
				db.await("the snapshot is announced", db.announcedSnapshot)
				m.Close()

				db.config.CommandVersion = 2
				m = db.startAs("a", new(tally))
				require.Equal(t, 1, m.Status().Restores)
				require.True(t, m.AllKnow(c.oldest))
				require.False(t, m.AllKnow(c.oldest+1))
				db.reportAs(`{"Name": "oldest"}`)
				m.add(1)
				require.False(t, m.AllKnow(1))
			})
		})
	}
}
