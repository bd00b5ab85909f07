package repair_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
)

func (r *rig) setReplicas(n int, confirmed bool) {
	_, err := r.home().Swap(r.Task, "log", chain.SwapRequest{ID: r.NewID(), Layout: chain.Layout{Replicas: n, Thin: confirmed}})
	require.NoError(r.t, err)
}

// historyHas reports whether every sealed group has so many copies.
func (r *rig) historyHas(copies int) bool {
	return !slices.ContainsFunc(r.sealed(), func(s *chain.Segment) bool {
		return !s.Empty() && len(s.Placement.AllMembers()) != copies*max(1, len(s.Placement.Children))
	})
}

func TestTheHistoryFollowsTheNumberOfReplicas(t *testing.T) {
	for _, protocol := range []string{"quorum", "striped"} {
		t.Run(protocol, func(t *testing.T) {
			scenario(t, repair.Options{}, []string{"a", "b", "c", "a", "b", "c"}, func(r *rig) {
				r.create(chain.Layout{Protocol: protocol})
				r.grow(6, 5)
				r.setReplicas(5, false)
				require.Contains(t, finding.Lines(r.home().Repairer.Redundancy(r.Task).Warnings)[0], "fewer copies than it has replicas")
				r.await("the history has five copies", func() bool { return r.historyHas(5) })
				r.awaitTidy()
				require.Empty(t, r.home().Repairer.Redundancy(r.Task).Warnings)

				r.setReplicas(3, true)
				r.swap() // A later swap keeps the confirmation.
				r.await("the history has three copies", func() bool { return r.historyHas(3) })
				require.Empty(t, r.home().Repairer.Redundancy(r.Task).Exposures)
				r.awaitTidy()

				r.setReplicas(5, false)
				r.await("the history has five copies again", func() bool { return r.historyHas(5) })
				r.setReplicas(3, false)
				r.Sleep(time.Minute)
				require.True(t, r.historyHas(5), "the earlier confirmation does not count")
				r.requireReadable()
			})
		})
	}
}

func TestNoCopyIsGivenUpForDamagedOnes(t *testing.T) {
	for _, sound := range []string{"n1", "n2", "n3", "n4", "n5"} {
		t.Run(sound, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(5), func(r *rig) {
				r.create(chain.Layout{Replicas: 5})
				r.grow(3, 40)
				r.awaitRepaired()
				r.Sleep(time.Minute)
				for name, n := range r.nodes {
					if name != sound {
						n.damage(10)
					}
				}
				r.setReplicas(3, true)
				r.await("the history has three copies", func() bool { return r.historyHas(3) })
				r.awaitTidy()
				r.requireReadable()
			})
		})
	}
}

func TestNoCopyIsGivenUpForOnesThatAreIntactOnlyInMemory(t *testing.T) {
	all := []string{"n1", "n2", "n3", "n4", "n5"}
	for _, sound := range all {
		for _, cachedBy := range []string{"writes", "reads"} {
			t.Run(sound+" after "+cachedBy, func(t *testing.T) {
				scenario(t, repair.Options{}, nodes(5), func(r *rig) {
					restart := func() {
						for _, name := range all {
							r.kill(name)
						}
						for _, name := range all {
							r.start(name)
						}
						r.Sleep(time.Minute)
					}
					r.cacheBytes = 32 << 20
					restart()
					r.create(chain.Layout{Replicas: 5})
					r.grow(1, 40)
					r.grow(1, 1) // No sequencer replays the first segment.
					r.awaitRepaired()
					r.Sleep(time.Minute)
					if cachedBy == "reads" {
						restart()
						for _, name := range all {
							s := *r.sealed()[0]
							s.Placement = s.Placement.On(name)
							_, err := r.home().Logs.ReadSegment(r.Task, &s, loglet.Range{To: s.End.Offset, Limit: 1 << 20})
							require.NoError(t, err)
						}
					}
					for name, n := range r.nodes {
						if name != sound {
							n.damage(20)
						}
					}
					r.setReplicas(3, true)
					r.await("the history has three copies", func() bool { return r.historyHas(3) })
					r.awaitTidy()
					restart()
					r.requireReadable()
				})
			})
		}
	}
}

func TestThinningStopsWhenACopyThatWasToStayIsLost(t *testing.T) {
	scenario(t, repair.Options{Rate: 100 << 10}, nodes(5), func(r *rig) {
		r.create(chain.Layout{Replicas: 5})
		r.grow(1, 40)
		r.awaitRepaired()
		r.setReplicas(3, true)
		r.await("it has begun", func() bool { return r.sealed()[0].Moving != nil })
		staying := r.sealed()[0].Moving.Members
		lost := staying[slices.IndexFunc(staying, func(m loglet.Member) bool { return m.Node != "n1" })].Node
		r.Sleep(time.Second)
		r.kill(lost)
		r.await("the history has three copies", func() bool { return len(r.sealed()[0].Placement.Members) == 3 })
		require.NotContains(t, r.sealed()[0].Placement.Nodes(), lost)
		r.requireReadable()
	})
}

func TestADormantLogIsStillSaidToLackCopies(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.create(chain.Layout{})
		r.grow(1, 5)
		holders := r.sealed()[0].Placement.Nodes()
		spares := slices.DeleteFunc([]string{"n1", "n2", "n3", "n4", "n5"}, func(name string) bool { return slices.Contains(holders, name) })
		require.NoError(t, r.home().DrainNode(r.Task, spares[0], time.Hour, r.NewID())) // Every node is up, but too few take copies.
		r.Sleep(time.Second)
		r.setReplicas(5, false)
		for range 2 {
			r.Sleep(time.Minute)
			require.Len(t, r.sealed()[0].Placement.Members, 3)
			require.Contains(t, strings.Join(finding.Lines(r.home().Repairer.Redundancy(r.Task).Warnings), "\n"), "fewer copies than it has replicas")
		}
	})
}
