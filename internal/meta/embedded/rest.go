package embedded

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A commit of the database takes two syncs, during which the member neither reads nor applies. etcd begins the next after a fixed pause, so
// on slow disks it would do little else. The member therefore makes those commits itself, and gives requests most of the time.

// restFactor is how many times as long as a commit the pause after it is, while disks are slow.
const restFactor = 3

// rest returns what to add to the pause between commits.
func (m *Member) rest() time.Duration {
	if m.config.Slowdown.Allow(time.Second) == time.Second {
		return 0
	}
	return restFactor * 2 * m.log.lag()
}

// keepCommitting runs until the member closes.
func (m *Member) keepCommitting() {
	for committed := uint64(0); sleep.For(m.stopping, tunings[m.config.Profile].commitInterval+m.rest()); {
		if applied := m.Applied(); applied != committed {
			committed = applied
			m.databaseMu.Lock()
			m.database.ForceCommit()
			m.databaseMu.Unlock()
		}
	}
}

// LockOutsideApply begins each part of a compaction, which ends with a commit.
func (b checkedBatch) LockOutsideApply() {
	if rest := b.member.rest(); rest > 0 {
		sleep.For(b.member.stopping, rest)
	}
	b.BatchTx.LockOutsideApply()
}
