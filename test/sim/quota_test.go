package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/log/metering"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loop"
)

func TestALogThatFillsTheDisksStopsNoOther(t *testing.T) {
	t.Parallel()
	fillBesideAnotherLog(t, 3, func(s *scenario) { s.setQuota("log", 0, 512<<10) })
}

func TestALogThatFillsTheDisksStopsNoOtherByDefault(t *testing.T) {
	t.Parallel()
	fillBesideAnotherLog(t, 3, func(*scenario) {})
}

func TestALogThatFillsTheDisksStopsNoOtherOfFiveReplicas(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "appender-fills-disks", "the other log takes no append") {
		return
	}
	fillBesideAnotherLog(t, 5, func(*scenario) {})
}

func fillBesideAnotherLog(t *testing.T, replicas int, configure func(*scenario)) {
	tell(t, setting{nodes: replicas, replicas: 3, busy: true, large: true}, func(s *scenario) {
		appended := func(c *client, bytes int) bool {
			w := c.newWriter(true)
			w.add(checker.Batch{Entries: 1}, bytes)
			for began := s.now; s.now-began < 5*time.Second; s.wait(50 * time.Millisecond) {
				if w.flush(s.task, s.n1, time.Second) {
					return true
				}
			}
			return false
		}
		neighbour := s.newClient("neighbour")
		s.succeed(neighbour.create(s.task, s.n1, chain.SwapRequest{ID: 2, Layout: chain.Layout{Replicas: replicas}}))
		configure(s)
		s.leaveFree(memfs.SmallOptions().Reserve + 1<<20)
		s.expect(appended(neighbour, 10), "the other log takes no append while there is room")
		for appended(s.client, 32<<10) {
			s.wait(50 * time.Millisecond)
		}
		s.expect(appended(neighbour, 10), "the other log takes no append once the first has been refused")
		s.setQuota("log", 0, 0)
		s.heal()
		neighbour.finish(s.task, s.staying(), nil)
	})
}

func (s *scenario) setQuota(pattern string, bytesPerSecond, storedBytes uint64) {
	s.operate(func(t *loop.Task, e *engine.Engine) error {
		return e.Store.SetQuota(t, pattern, &bytesPerSecond, &storedBytes)
	})
	s.wait(300 * time.Millisecond)
}

func quotaUse(m *machine, pattern string) metering.Use {
	return m.node.engine.Sequencers.Quotas.Use(pattern)
}

// tenantLogs are a log on each of some machines, each with a writer that offers 320 KiB a second.
type tenantLogs struct {
	logs []*client
	// landed is the bytes that each log has acknowledged.
	landed []int
}

const tenantEntry = 8 << 10

func (s *scenario) newTenant(sequencers ...*machine) *tenantLogs {
	all := &tenantLogs{landed: make([]int, len(sequencers))}
	stop := false
	var writers []*loop.Task
	for i, m := range sequencers {
		c := s.newClient(fmt.Sprint("acme-", i))
		s.succeed(c.create(s.task, s.n1, chain.SwapRequest{ID: s.task.NewID(), Nodes: []string{m.name}}))
		all.logs = append(all.logs, c)
		w := c.newWriter(false)
		writers = append(writers, s.task.Go(func(t *loop.Task) {
			for ; !stop; t.Sleep(50 * time.Millisecond) {
				w.add(checker.Batch{Entries: 1}, tenantEntry)
				w.add(checker.Batch{Entries: 1}, tenantEntry)
				for !w.flush(t, pick(s.dice, s.machines...), time.Second) {
					t.Sleep(20 * time.Millisecond)
				}
				all.landed[i] += 2 * tenantEntry
			}
		}))
	}
	s.mending(func() { // At the scenario's end, all that was acknowledged is read back.
		stop = true
		s.setQuota("acme-*", 0, 0)
		for i, c := range all.logs {
			s.soon(30*time.Second, "the last append has its answer", func() bool { return !writers[i].Running() })
			c.finish(s.task, s.staying(), nil)
		}
	})
	return all
}

func (a *tenantLogs) total() (bytes int) {
	for _, n := range a.landed {
		bytes += n
	}
	return bytes
}

func TestLogsOnSeveralNodesShareARate(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, busy: true, large: true}, func(s *scenario) {
		const rate, span = 128 << 10, 8
		s.setQuota("acme-*", rate, 0)
		acme := s.newTenant(s.n2, s.n3, s.n4)
		s.wait(4 * time.Second)
		expectRate := func(when string) {
			clear(acme.landed)
			s.wait(span * time.Second)
			share := float64(acme.total()) / (rate * span)
			t.Logf("%s: %.2f of the rate, as %v", when, share, acme.landed)
			s.expect(share > 0.85 && share < 1.15, "%s, the logs got %.2f of their rate", when, share)
			for _, bytes := range acme.landed {
				s.expect(bytes > rate*span/10, "%s, a log was starved: %v", when, acme.landed)
			}
			s.expect(!s.write(s.n1).noRoom, "%s, another tenant was refused", when)
		}
		expectRate("with all well")
		mend := s.drop(across(storeName))
		s.n3.kill()
		expectRate("with the store down and a sequencer killed")
		mend()
		s.n3.start()
		s.soon(10*time.Second, "n3 is back", s.n3.ready)
	})
}

func TestAFullTenantWritesNothingUntilItTrims(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, busy: true, large: true}, func(s *scenario) {
		const limit = 2 << 20
		s.setQuota("acme-*", 0, limit)
		acme := s.newTenant(s.n2, s.n3, s.n4)
		s.wait(4 * time.Second)
		full := acme.total()
		t.Logf("%d bytes landed under a limit of %d, and count as %d", full, limit, quotaUse(s.n1, "acme-*").Stored)
		s.expect(full > limit*2/3 && full < limit, "%d bytes landed under a limit of %d", full, limit)
		writes, _ := s.traffic(time.Second, messages("quorum.append", "", ""))
		s.expect(writes == 0, "refusals took %d writes", writes)

		mend := s.drop(across(storeName))
		lost := s.machine(acme.logs[1].chain().Open().Sequencer)
		lost.kill()
		s.wait(2 * time.Second)
		mend()
		lost.start()
		s.wait(2 * time.Second)
		for _, m := range s.machines {
			use := quotaUse(m, "acme-*")
			s.expect(use.Stored == quotaUse(s.n1, "acme-*").Stored && use.Stored >= limit && use.Logs == 3, "%s counts %+v", m.name, use)
		}
		s.expect(acme.total() == full, "a failover let in %d bytes", acme.total()-full)
		for _, c := range acme.logs {
			s.expect(c.chain().Trim == 0, "%s was trimmed", c.name)
		}

		s.succeed(acme.logs[0].trim(s.task, s.n1, acme.logs[0].tail, forever))
		before := acme.landed[2]
		s.soon(5*time.Second, "a trim of one log has made room for another", func() bool { return acme.landed[2] > before })
	})
}

// A refusal is answered after a tail check and not a commit, so a sequencer that has been replaced unawares must give none.
func TestAReplacedSequencerRefusesNoAppendThatHasLanded(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.setQuota("log", 1, 0)
		s.write(s.n1)
		w := s.newWriter(true)
		a := w.add(checker.Batch{Entries: 1}, 0)
		s.expect(!w.flush(s.task, s.n1, time.Second) && a.noRoom, "the append was not refused")

		next := s.chain().Open().Number + 1
		s.depose(s.n1)
		s.awaitSegment(next)
		_, err := ask(s.task, s.n2, forever, func(t *loop.Task, n *node) (any, error) {
			return nil, n.engine.Store.SetQuota(t, "log", new(uint64), nil)
		})
		s.succeed(err)
		s.soon(time.Second, "the append has landed", func() bool { return w.flush(s.task, s.n2, time.Second) })
		a.noRoom = false
		w.send(s.task, s.n1, time.Second, a)
		s.expect(!a.noRoom, "the old sequencer refused an append that has landed")
	})
}

func TestAQuotaLosesNothingUnderFaults(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, busy: true}, func(s *scenario) {
		s.setQuota("acme-*", 64<<10, 0)
		acme := s.newTenant(s.n2, s.n3)
		var kinds []fault
		for _, f := range faults {
			switch f.name {
			case "kill", "shutdown", "pause", "isolate", "noise", "client-links", "store-outage", "stale-chain", "rivals":
				kinds = append(kinds, f)
			}
		}
		for _, f := range kinds {
			m := s.machine(pick(s.dice, acme.logs...).chain().Open().Sequencer)
			undo := f.do(s.world, m)
			s.wait(s.between(200*time.Millisecond, 1500*time.Millisecond))
			undo()
			before := acme.total()
			s.soon(20*time.Second, "the tenant appends again after "+f.name, func() bool { return m.ready() && acme.total() > before })
		}
	})
}

func TestIdleLogsUnderAQuotaAreNotReported(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true, timed: true}, func(s *scenario) {
		s.crowd(40, 0)
		s.setQuota("*", 1<<20, 1<<30)
		s.wait(time.Second)
		use := quotaUse(s.n3, "*")
		s.expect(use.Logs == 41 && use.Stored >= 41*4<<10, "n3 counts %+v", use)
		replies, _ := s.traffic(time.Second, func(m *message) bool {
			reply := m.method == "metering.readings.reply"
			if reply && m.frame.Size() > 100 {
				s.violate("a reply about idle logs has %d bytes", m.frame.Size())
			}
			return reply
		})
		s.expect(replies > 0, "the nodes exchange no readings")
		s.setQuota("*", 0, 0)
		calls, _ := s.traffic(time.Second, messages("metering.readings", "", ""))
		s.expect(calls == 0, "with no quota, the nodes still ask each other %d times a second", calls)
	})
}

func TestAFullTenantIsAWarningAndNoProblem(t *testing.T) {
	tell(t, setting{busy: true, large: true}, func(s *scenario) {
		s.setQuota("acme-*", 0, 128<<10)
		s.expect(len(s.clusterStatus(s.n1).Warnings) == 0, "an unused quota is a warning")
		s.newTenant(s.n2)
		s.wait(4 * time.Second)
		found := s.clusterStatus(s.n1).Findings
		s.expect(len(found) == 1 && found[0].Code == "QUOTA_REACHED" && found[0].Subject == "acme-*" && found[0].Severity == finding.Warning, "status says %v", found)
		s.setQuota("acme-*", 0, 1<<30)
		s.soon(time.Second, "the warning is gone", func() bool { return len(s.clusterStatus(s.n1).Warnings) == 0 })
	})
}
