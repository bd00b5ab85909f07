package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/recovery"
)

// The busy logs are the youngest, which a sweep reaches last, and their appends come after all the others'.
func TestInAStormBusyLogsServeFirst(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, timed: true}, func(s *scenario) {
		clients := s.crowd(400, 0)
		idle, busy := clients[:380], clients[380:]
		for range 3 {
			s.soon(time.Second, "the busy logs have served", s.appendToEach(busy, s.machines[1:]...))
			s.wait(100 * time.Millisecond)
		}
		for _, m := range s.machines {
			m.node.stepTime = 20 * time.Microsecond
		}
		s.n1.kill()
		killed := s.now
		var served []func() bool
		for i, c := range idle {
			served = append(served, s.appendToEach([]*client{c}, s.machines[1+i%4]))
		}
		count := func() (n int) {
			for _, answered := range served {
				if answered() {
					n++
				}
			}
			return n
		}
		s.soon(30*time.Second, "the busy logs have served", s.appendToEach(busy, s.machines[1:]...))
		first, overtaken := s.now-killed, count()
		s.soon(30*time.Second, "every log has served", func() bool { return count() == len(idle) })
		t.Logf("the busy logs had served after %v of simulated time, and all after %v", first, s.now-killed)
		s.expect(overtaken < len(idle)/5, "%d of %d idle logs served before the last busy one", overtaken, len(idle))
		for _, m := range s.machines[1:] {
			m.node.stepTime = 0
		}
		for _, c := range clients {
			c.finish(s.task, []*machine{s.n2}, nil)
		}
	})
}

// Beyond 200 logs, a new one's record is added without a whole save.
func TestAmongManyLogsEachNewOneIsSoonInEveryManifest(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true, timed: true}, func(s *scenario) {
		s.crowd(210, 0)
		for i := range 10 {
			c := s.newClient(fmt.Sprint("late-", i))
			s.succeed(c.create(s.task, s.n2, chain.SwapRequest{ID: uint64(1000 + i)}))
			for _, m := range s.machines {
				s.soon(50*time.Millisecond, m.name+" has recorded "+c.name, func() bool {
					manifest, err := recovery.ReadManifest(m.manifest)
					s.succeed(err)
					s.expect(slices.IsSortedFunc(manifest.Logs, func(a, b recovery.LogRecord) int { return cmp.Compare(a.ID, b.ID) }), "the records are out of order")
					return len(manifest.Logs) == 212+i && slices.ContainsFunc(manifest.Logs, func(r recovery.LogRecord) bool { return r.Name == c.name })
				})
			}
		}
	})
}
