package sim

import (
	"testing"
	"time"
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
