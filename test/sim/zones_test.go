package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// With six nodes in three zones, n3 and n6 are one zone.
var sixInThreeZones = setting{nodes: 6, zones: 3}

func (s *scenario) spreadEverywhere() bool {
	return !slices.ContainsFunc(slices.Collect(s.chain().Segments.All()), s.concentrated)
}

func TestSegmentsAreSpreadAgainAfterAZoneHasBeenAway(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]time.Duration{"for a restart": 1500 * time.Millisecond, "until it was repaired": 2 * repair.Defaults.RepairAfter} {
		for _, protocol := range []string{"quorum", "striped"} {
			t.Run(name+", "+protocol, func(t *testing.T) {
				tell(t, sixInThreeZones, func(s *scenario) {
					s.swapTo(protocol)
					for _, m := range s.inZone(s.n3.zone) {
						m.kill()
					}
					s.trickle(s.n1, 500*time.Millisecond)
					s.wait(away)
					s.expect(s.concentrated(s.chain().Open()), "the open segment did not leave the zone")
					s.heal()
					s.soon(5*time.Second, "every segment is spread", s.spreadEverywhere)

					for _, m := range s.inZone(s.n1.zone) {
						m.cutPower()
					}
					s.write(s.n2)
				})
			})
		}
	}
}

// Two nodes have no two witnesses, so a cluster that one zone could reduce to two must do without.
func TestTwoOfFiveNodesServeOnceTheZoneOfTheOtherThreeIsLost(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, zones: 3, lopsided: true}, func(s *scenario) {
		for _, m := range s.inZone(s.n1.zone) {
			m.cutPower()
		}
		s.soon(5*time.Second, "the append has its answer", s.send(s.n2).answered)
	})
}

// An overload makes replicas drop out, and earns their nodes long penalties.
func TestAPenaltyDoesNotCostALogItsThirdZone(t *testing.T) {
	t.Parallel()
	tell(t, sixInThreeZones, func(s *scenario) {
		mend := s.drop(func(m *message) bool { return m.method == "quorum.append" && s.machine(m.to).zone == s.n3.zone })
		for began := s.now; s.now-began < 15*time.Second; s.wait(100 * time.Millisecond) {
			s.write(s.n1)
			s.expect(!s.concentrated(s.chain().Open()), "the log is on %v", s.chain().Open().Nodes())
		}
		mend()
	})
}

func TestANodeThatIsBackFromACutTakesNothing(t *testing.T) {
	t.Parallel()
	// Either of two nodes may be chosen as the standby, and the other is then a bystander.
	sides := map[string]map[string][]string{
		"the standby":        {"n5": {"n5"}, "n6": {"n6"}},
		"the standby's zone": {"n5": {"n2", "n5"}, "n6": {"n3", "n6"}},
		"a replica":          {"n5": {"n2"}, "n6": {"n2"}},
		"a replica's zone":   {"n5": {"n3", "n6"}, "n6": {"n2", "n5"}},
		"a bystander":        {"n5": {"n6"}, "n6": {"n5"}},

		"the standby and another zone's replica": {"n5": {"n3", "n5"}, "n6": {"n2", "n6"}},
	}
	for name, byStandby := range sides {
		t.Run(name, func(t *testing.T) {
			for _, length := range []time.Duration{300 * time.Millisecond, time.Second, 7 * time.Second} {
				tell(t, sixInThreeZones, func(s *scenario) {
					side, gateway := byStandby[s.standby().name], s.n3
					s.expect(side != nil, "the standby is %s", s.standby().name)
					if slices.Contains(side, "n3") {
						gateway = s.n2
					}
					for _, name := range side {
						defer s.follow(s.machine(name)).task.Cancel() // A follower makes its node watch the sequencer.
					}
					// The connections come back one by one, and those to the store and the replicas first.
					mendSequencer := s.drop(func(m *message) bool { return across(side...)(m) && (m.from == "n1" || m.to == "n1") })
					mendRest := s.drop(across(side...))
					s.trickle(gateway, length)
					mendRest()
					s.wait(500 * time.Millisecond)
					mendSequencer()
					s.trickle(gateway, 4*time.Second)
					s.expect(s.handovers(chain.ForTakeover) == 0, "%s has taken the log", s.chain().Open().Sequencer)
				})
			}
		})
	}
}

// While the store is down nobody can replace the standby's successor, so the standby comes back with the means to take over.
func TestAStandbyThatIsBackFromACutLeavesItsSuccessorUnused(t *testing.T) {
	t.Parallel()
	tell(t, sixInThreeZones, func(s *scenario) {
		standby, successor := s.standby().name, s.audit.dossiers[s.chain().Successor.Placement.ID]
		s.drop(across(storeName))
		mendSequencer := s.drop(func(m *message) bool { return across(standby)(m) && (m.from == "n1" || m.to == "n1") })
		mendRest := s.drop(across(standby))
		s.trickle(s.n3, time.Second)
		mendRest()
		s.trickle(s.n3, 2*time.Second)
		mendSequencer()
		s.trickle(s.n3, time.Second)
		s.expect(len(successor.batches) == 0, "%s has taken the log", standby)
	})
}

func TestTwoNodesThatReachEverythingButEachOtherDoNotDuel(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.drop(messages("", "n1", "n2"))
		s.drop(messages("", "n2", "n1"))
		s.trickle(s.n3, 20*time.Second)
		s.expect(s.handovers(chain.ForTakeover) <= 2, "%d takeovers", s.handovers(chain.ForTakeover))
	})
}

func TestALostSequencerIsReplacedPromptlyOnceTheStoreIsBack(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		mend := s.drop(across(storeName))
		s.n1.cutPower()
		a := s.send(s.n2)
		s.wait(400 * time.Millisecond)
		mend()
		s.soon(500*time.Millisecond, "the append has its answer", a.answered)
	})
}

func TestTheStandbyIsNoMemberOfTheMetadataStoreIfAnotherNodeIsFree(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 6}, func(s *scenario) {
		for _, m := range s.machines[:5] {
			_, err := ask(s.task, m, forever, func(t *loop.Task, n *node) (any, error) {
				return nil, n.engine.Store.UpdateNode(t, m.name, func(n *metastore.Node) error { n.Metadata = true; return nil })
			})
			s.succeed(err)
		}
		for range 5 {
			s.swapTo("quorum", "n1", "n2", "n3")
			s.expect(s.chain().Open().Standby == "n6", "the standby is %s", s.chain().Open().Standby)
		}
	})
}
