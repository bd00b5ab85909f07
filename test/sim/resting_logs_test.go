package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/recovery"
)

func (s *scenario) awaitRest() {
	s.wait(virtuallog.RestAfter + time.Second)
	s.soon(time.Minute, "every log rests", func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool { return len(m.node.engine.Logs.Awake()) > 0 })
	})
}

func TestAnAppendThatStallsWakesItsLogAndNoOther(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, timed: true}, func(s *scenario) {
		clients := s.crowd(150, 0)
		s.awaitRest()
		mend := s.drop(messages("quorum.append", "n1", ""))
		answered := s.appendToEach(clients[:1], s.n2)
		s.wait(5 * time.Millisecond)
		awake := s.n1.node.engine.Logs.Awake()
		s.expect(!answered() && len(awake) == 1 && awake[0].Name() == "tenant-0", "%d logs are awake at the sequencer", len(awake))
		s.soon(10*time.Second, "the log has left the sequencer", answered)
		mend()
		clients[0].finish(s.task, []*machine{s.n2}, nil)
	})
}

func TestDormantLogsWakeAFewAtATimeAndNoneThatIsStuckHoldsUpTheRest(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, timed: true}, func(s *scenario) {
		clients := s.crowd(150, 0)
		s.awaitRest()
		woken := func() (n int) {
			for _, c := range clients {
				if e := s.n1.node.engine; !e.Sequencers.Sequencer(e.Logs.Get(c.name)).Dormant() {
					n++
				}
			}
			return n
		}
		mend := s.drop(messages("quorum.append", "n1", ""))
		answered := s.appendToEach(clients, s.n2)
		s.wait(50 * time.Millisecond)
		s.expect(woken() > 0 && woken() < len(clients)/3, "%d logs have woken at once", woken())
		s.soon(1200*time.Millisecond, "every log has woken", func() bool { return woken() == len(clients) })
		mend()
		s.soon(20*time.Second, "every log has served", answered)
		for _, c := range clients {
			c.finish(s.task, []*machine{s.n2}, nil)
		}
	})
}

func TestRestingLogsLeaveALostSequencerUnasked(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, timed: true}, func(s *scenario) {
		s.crowd(150, 0)
		s.awaitRest()
		s.n1.kill()
		s.soon(2*time.Second, "every log has another sequencer", func() bool {
			return !slices.ContainsFunc(s.n2.node.engine.Store.Chains(), func(c *chain.Chain) bool { return c.Open().Sequencer == "n1" })
		})
	})
}

func TestTheManifestOfManyLogsKeepsUp(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true, timed: true}, func(s *scenario) {
		clients := s.crowd(220, 0)
		recorded := func(m *machine, name string) (record recovery.LogRecord) {
			manifest, err := recovery.ReadManifest(m.manifest)
			s.succeed(err)
			if i := slices.IndexFunc(manifest.Logs, func(r recovery.LogRecord) bool { return r.Name == name }); i >= 0 {
				record = manifest.Logs[i]
			}
			return record
		}
		s.awaitRest()
		s.succeed(s.newClient("late").create(s.task, s.n1, chain.SwapRequest{ID: 1000, Layout: chain.Layout{Replicas: 3}}))
		s.wait(15 * time.Millisecond)
		for _, m := range s.machines {
			s.expect(recorded(m, "late").ID != 0, "%s has not recorded the new log", m.name)
		}

		s.awaitRest()
		s.wait(20 * time.Second) // The saves have stopped.
		s.soon(time.Second, "the log has served", s.appendToEach(clients[:1], s.n1))
		s.wait(11 * time.Second)
		s.expect(recorded(s.n1, "tenant-0").Open.End.Position == 1, "the sequencer has not recorded the commit point")
		clients[0].finish(s.task, []*machine{s.n2}, nil)
	})
}
