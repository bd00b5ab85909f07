package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// These scenarios are for the third witness, which keeps a commit from resting on three nodes
// while a fourth answers.

// commitOnTheQuickest has all but some nodes be a moment slower over an append, though they
// answer every heartbeat. All lose power at the acknowledgement, and the slower have no batch.
func (s *scenario) commitOnTheQuickest(quick []string) sending {
	slower := func(name string) bool { return !slices.Contains(quick, name) }
	batches := s.hold(func(m *message) bool { return m.method == "quorum.append" && slower(m.to) })
	counts := s.hold(func(m *message) bool {
		return strings.HasPrefix(m.method, "vouch.") && (slower(m.from) || slower(m.to))
	})
	last := s.send(s.n1)
	if !last.answered() {
		counts()
		s.awaitAnswer(last)
	}
	for _, m := range s.machines {
		m.cutPower()
	}
	batches()
	counts()
	s.wait(time.Second) // What was on its way is lost.
	return last
}

// The three quickest nodes are all that a commit would need, if two witnesses were enough. Two of
// them lose the append, and the third stays away. With n4 among them, each replica has a witness
// outside the segment, which does not help.
func TestTwoOlderDisksAndAnAbsentNodeLoseNoEntryAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for name, in := range map[string]struct {
		nodes              int
		protocol, replicas string
		quick              []string
	}{
		"three replicas": {5, "quorum", "n1 n2 n3", []string{"n1 n2 n3", "n1 n2 n4"}},
		"five replicas":  {5, "quorum", "n1 n2 n3 n4 n5", []string{"n1 n2 n3"}},
		"one replica":    {5, "quorum", "n1", []string{"n1 n2 n3"}},
		"striped":        {5, "striped", "n1 n2 n3", []string{"n1 n2 n3", "n1 n2 n4"}},
		"seven nodes":    {7, "quorum", "n1 n5 n6", []string{"n1 n2 n5"}},
	} {
		for _, names := range in.quick {
			quick, replicas := strings.Fields(names), strings.Fields(in.replicas)
			for _, absent := range quick {
				t.Run(fmt.Sprint(name, quick, " without ", absent), func(t *testing.T) {
					tell(t, setting{nodes: in.nodes, replicas: len(replicas), large: true}, func(s *scenario) {
						layout := chain.Layout{Protocol: in.protocol, Replicas: len(replicas)}
						s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: layout, Nodes: replicas, Pin: new(true)}, forever))
						s.keepInUse()
						open, earlier := s.chain().Open().Number, map[string]dataDir{}
						for _, name := range quick {
							earlier[name] = s.machine(name).backUp()
						}
						last := s.commitOnTheQuickest(quick)
						for _, m := range s.machines {
							if m.name != absent && slices.Contains(quick, m.name) {
								m.restore(earlier[m.name])
							}
							if m.name != absent {
								m.start()
							}
						}
						s.wait(8 * time.Second)
						now := s.chain().Open()
						s.expect(now.Number == open || now.Start > last.position(),
							"the segment was ended at %d, and %d was acknowledged", now.Start, last.position())
						s.record.GaveUp(0) // Too few disks may be left for the log to go on by itself.
						s.over = true
					})
				})
			}
		}
	}
}

// appendTimes writes through n1, one append after another, and returns how long each took.
func (s *scenario) appendTimes(appends int) (times []time.Duration) {
	for range appends {
		began, a := s.now, s.start(s.n1)
		for !a.answered() {
			s.wait(time.Millisecond)
		}
		times = append(times, s.now-began)
	}
	return times
}

// Only a second fault makes appends wait for a witness. A dead or frozen one costs what it takes to
// notice that, and one that answers but saves nothing costs the patience, once.
func TestWhatWitnessesThatFailCostAnAppend(t *testing.T) {
	t.Parallel()
	const calm = 20 * time.Millisecond
	for name, fault := range map[string]struct {
		begin func(*scenario, *machine)
		// first bounds the first append after a second witness has failed so.
		first [2]time.Duration
	}{
		"dead":   {func(_ *scenario, m *machine) { m.cutPower() }, [2]time.Duration{0, timeouts.Silence / 2}},
		"frozen": {func(s *scenario, m *machine) { s.pause(m) }, [2]time.Duration{0, timeouts.Silence / 2}},
		"hung":   {func(s *scenario, m *machine) { s.stallDisk(m) }, [2]time.Duration{timeouts.Silence, timeouts.Silence + 2*calm}},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 5, commit: api.CommitWitnessed}, func(s *scenario) {
				s.keepInUse()
				fault.begin(s, s.n5)
				worst := slices.Max(s.appendTimes(5))
				s.expect(worst < calm, "without one witness an append took %v", worst)
				fault.begin(s, s.n4)
				times := s.appendTimes(50)
				s.expect(fault.first[0] <= times[0] && times[0] < fault.first[1] && slices.Max(times[1:]) < calm,
					"without two witnesses the appends took %v", times)
			})
		})
	}
}

func TestAWitnessThatWasPassedOverIsAwaitedAgainOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, commit: api.CommitWitnessed}, func(s *scenario) {
		s.keepInUse()
		s.n5.cutPower()
		for range 2 {
			arrive := s.hold(messages("vouch.keep", "", "n4"))
			a := s.send(s.n1)
			s.expect(!a.answered(), "an append was acknowledged without n4, which answers")
			s.awaitAnswer(a)
			arrive()
			s.wait(20 * time.Millisecond)
		}
	})
}

// n2 has two receipts when it freezes. The time that it is frozen says nothing of the third witness.
func TestAPauseOfTheReplicaDoesNotUseUpItsPatience(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, commit: api.CommitWitnessed}, func(s *scenario) {
		s.keepInUse()
		s.drop(messages("quorum.prepare", "", "")) // Nothing replaces a replica.
		s.drop(messages("quorum.append", "", "n3"))
		s.hold(messages("vouch.keep", "n2", "n4"))
		s.hold(messages("vouch.keep", "n2", "n5"))
		a := s.send(s.n1)
		resume := s.pause(s.n2)
		s.wait(timeouts.Silence)
		resume()
		s.wait(20 * time.Millisecond)
		s.expect(!a.answered(), "an append was acknowledged without n4 and n5, which answer")
	})
}

// A replica asks four witnesses at first. Those of n1 are n2 to n5, and those of n2 are n3 to n6.
func TestAReplicaTurnsToFurtherWitnessesBeforeItDoesWithoutAThird(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		begin   func(*scenario, *machine)
		noticed time.Duration
	}{
		"dead": {func(_ *scenario, m *machine) { m.cutPower() }, 0},
		"hung": {func(s *scenario, m *machine) { s.stallDisk(m) }, timeouts.Silence},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 7, commit: api.CommitWitnessed}, func(s *scenario) {
				s.keepInUse()
				arrive := s.hold(func(m *message) bool { return m.method == "vouch.keep" && m.to >= "n6" })
				a := s.start(s.n1)
				fault.begin(s, s.n4)
				fault.begin(s, s.n5)
				s.wait(fault.noticed + timeouts.Silence*3/4)
				s.expect(!a.answered(), "an append was acknowledged without n6 and n7, which answer")
				arrive()
				s.wait(10 * time.Millisecond)
				s.expect(a.answered(), "n6 and n7 were not asked")
			})
		})
	}
}
