package sim

import (
	"testing"
	"time"
)

func TestATimekeeperKeepsTheAgreedTimeOrSaysThatItHasNone(t *testing.T) {
	t.Parallel()
	for _, off := range []time.Duration{time.Hour, -time.Hour} {
		tell(t, setting{}, func(s *scenario) {
			s.n1.kill()
			s.n1.clockError = off
			s.n1.start()
			s.soon(10*time.Second, "n1 is back", s.n1.ready)
			s.wait(3 * time.Second)
			peers := s.n1.node.engine.Peers
			old := peers.Timekeeper()
			old.Now()
			s.n3.kill()
			s.wait(time.Minute)

			truth := s.n2.node.engine.Now()
			now, doubt, ok := old.Now()
			s.expect(ok && doubt == 0 && now.Sub(truth).Abs() < 10*time.Second, "it is off by %v, with a doubt of %v", now.Sub(truth), doubt)
			now, doubt, ok = peers.Timekeeper().Now()
			s.expect(ok && !now.After(truth) && truth.Sub(now) < doubt+10*time.Second, "a new one is off by %v, with a doubt of %v", now.Sub(truth), doubt)
			s.n3.start()
		})
	}
}
