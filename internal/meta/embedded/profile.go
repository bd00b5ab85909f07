package embedded

import (
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

type tuning struct {
	// suspicion is the least that a member waits for the leader before it stands.
	suspicion time.Duration
	// commitInterval spaces out bbolt's commits, each of which holds up requests
	// for two syncs. Durability comes from the write-ahead log.
	commitInterval time.Duration
	// logEntries is about how much of the Raft log stays in memory, and on disk.
	logEntries uint64
	quota      int64
	// compactionKeys is how many keys a compaction reads while writes wait.
	compactionKeys int
	// scrubKeys is how many keys a scrub reads at a time.
	scrubKeys int64
	// history is the least time for which a revision stays readable.
	history time.Duration
}

var tunings = [...]tuning{
	etcd.Metadata: {
		suspicion:      50 * time.Millisecond,
		commitInterval: 2 * time.Second,
		logEntries:     2000,
		quota:          2 << 30,
		compactionKeys: 1000,
		scrubKeys:      256,
		history:        time.Minute,
	},
	etcd.Data: {
		suspicion:      300 * time.Millisecond,
		commitInterval: 100 * time.Millisecond,
		logEntries:     500,
		quota:          32 << 30,
		compactionKeys: 128,
		scrubKeys:      8,
		history:        time.Second,
	},
}

// Quota is the size of the database at which a cluster refuses writes.
func Quota(p etcd.Profile) uint64 { return uint64(tunings[p].quota) }

func tune(c *embed.Config, p etcd.Profile) {
	t := tunings[p]
	c.TickMs, c.ElectionMs = 200, 1000 // only a backstop: see election.go
	c.PreVote = true
	c.BackendBatchInterval, c.BackendBatchLimit = time.Minute, 1000 // only a backstop: see rest.go
	c.SnapshotCount, c.SnapshotCatchUpEntries = t.logEntries, t.logEntries
	c.MaxWalFiles = 2
	c.QuotaBackendBytes, c.CompactionBatchLimit = t.quota, t.compactionKeys
	c.WarningApplyDuration, c.WarningUnaryRequestDuration = time.Second, time.Second
}
