package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

func TestTrimsGiveRoomBackHoweverManyLogsShareAQuota(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3, busy: true, large: true}, func(s *scenario) {
		const quota = 8 << 20
		s.setQuota("acme-*", 0, quota)
		tenant := s.newTenant(slices.Repeat(s.machines, 3)...)
		s.soon(20*time.Second, "the quota is reached", func() bool { return quotaUse(s.n1, "acme-*").Stored >= quota })
		s.wait(2 * time.Second)
		before := tenant.total()
		for _, c := range tenant.logs {
			s.succeed(c.trim(s.task, s.n1, c.tail-1, time.Second))
		}
		s.soon(10*time.Second, "a third of the quota has been appended again", func() bool { return tenant.total()-before >= quota/3 })
	})
}

// Each is rolled as the next one grows, and its last entry then keeps a sealed segment.
func TestTrimsGiveRoomBackToLogsThatFilledAQuotaInTurn(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3, busy: true, large: true}, func(s *scenario) {
		const quota, count = 8 << 20, 5
		s.setQuota("acme-*", 0, quota)
		var logs []*client
		for i := range count {
			logs = append(logs, s.newClient(fmt.Sprint("acme-", i)))
			s.succeed(logs[i].create(s.task, s.n1, chain.SwapRequest{ID: s.task.NewID()}))
		}
		for i, c := range logs {
			for w := c.newWriter(false); quotaUse(s.n1, "acme-*").Stored < uint64(i+1)*quota/count-(128<<10); s.wait(100 * time.Millisecond) {
				w.add(checker.Batch{Entries: 1}, 32<<10)
				s.expect(w.flush(s.task, s.n1, 5*time.Second), "an append was refused below the quota")
			}
		}
		for _, c := range logs {
			s.succeed(c.trim(s.task, s.n1, c.tail-1, time.Second))
		}
		s.soon(10*time.Second, "a quarter of the quota is free", func() bool { return quotaUse(s.n1, "acme-*").Stored <= quota*3/4 })
		s.setQuota("acme-*", 0, 0)
		for _, c := range logs {
			c.finish(s.task, s.staying(), nil)
		}
	})
}

func TestTrimsGiveRoomBackOnDisksThatOpenSegmentsHaveFilled(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "shared-quota-never-frees", "not so that a third of the room") {
		return
	}
	tell(t, setting{nodes: 3, busy: true, large: true}, func(s *scenario) {
		const room = 8 << 20
		s.leaveFree(memfs.SmallOptions().Reserve + room)
		tenant := s.newTenant(slices.Repeat(s.machines, 3)...)
		s.wait(10 * time.Second)
		before := tenant.total()
		for _, c := range tenant.logs {
			s.succeed(c.trim(s.task, s.n1, c.tail-1, time.Second))
		}
		s.soon(10*time.Second, "a third of the room has been appended again", func() bool { return tenant.total()-before >= room/3 })
	})
}
