package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

const month = 30 * 24 * time.Hour

func (r *rig) restartWithClock(name string, clockError time.Duration) {
	r.kill(name)
	r.nodes[name].clockError = clockError
	r.start(name)
	r.Sleep(time.Second)
}

func TestAMinorityOfWrongClocksNeitherHastensNorDelaysAPolicy(t *testing.T) {
	for name, errors := range map[string][2]time.Duration{"ahead": {month, month}, "behind": {-month, -month}, "one of each": {month, -month}} {
		for _, last := range []string{"n1", "n2"} {
			t.Run(name+", applied by "+last, func(t *testing.T) {
				scenario(t, repair.Options{}, nodes(5), func(r *rig) {
					r.restartWithClock("n2", errors[0])
					r.restartWithClock("n3", errors[1])
					r.create(chain.Layout{}, "n1", "n2", "n3")
					archive := chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()}
					require.NoError(t, r.home().SetCursor(r.Task, theLog, "slow", 1))
					require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{
						Archive: archive, ArchiveAfter: 30 * time.Second,
						Retain: chain.Limit{Age: time.Minute}, Cursors: chain.Limit{Age: 90 * time.Second},
					}))
					began := r.Now()
					for _, sequencer := range []string{"n2", "n3", "n1", last} {
						r.grow(1, 1, sequencer, "n2", "n3")
					}
					requireDueAt := func(age time.Duration, what string, done func() bool) {
						r.await(what, done)
						require.WithinRange(t, r.Now(), began.Add(age), began.Add(age+5*time.Second), what)
					}
					requireDueAt(30*time.Second, "a segment is archived", func() bool {
						return slices.ContainsFunc(r.sealed(), func(s *chain.Segment) bool { return archive.Holds(s.Placement) })
					})
					requireDueAt(time.Minute, "the log is trimmed to the cursor", func() bool { return r.chain().Trim > 0 })
					requireDueAt(90*time.Second, "the cursor is passed", func() bool { return r.chain().Trim > 1 })

					problems := r.home().Problems(r.Task)
					require.Len(t, problems, 2)
					require.Contains(t, problems[0], "the clock of node n2 is 720h0m0s")
				})
			})
		}
	}
}

func TestWithNoMajorityOfRightClocksInReachRetentionWaits(t *testing.T) {
	for name, clockError := range map[string]time.Duration{"ahead": month, "behind": -month} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				r.restartWithClock("n2", clockError)
				r.create(chain.Layout{}, "n2")
				r.kill("n3")
				r.Sleep(time.Second)
				require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Retain: chain.Limit{Age: time.Minute}}))
				r.grow(1, 3, "n2")
				r.Sleep(2 * time.Minute)
				require.Zero(t, r.chain().Trim)
				require.Contains(t, r.home().Problems(r.Task)[1], "no majority agrees")

				r.start("n3")
				r.await("the entries have aged out", func() bool { return r.chain().Trim == 3 })
			})
		})
	}
}
