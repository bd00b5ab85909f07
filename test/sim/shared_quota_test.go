package sim

import (
	"slices"
	"testing"
	"time"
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
