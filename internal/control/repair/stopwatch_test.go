package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// bootAll cuts the power of every node, and starts them all with one wrong date.
func (r *rig) bootAll(clockError time.Duration) {
	r.restartAll(func() {
		for _, n := range r.nodes {
			n.clockError = clockError
		}
	})
	r.await("every sealed segment has its date", func() bool { return r.chain().Undated() == r.chain().Open().Number })
}

func TestWrongClocksOnEveryNodeNeitherHastenNorStopAPolicy(t *testing.T) {
	for name, boots := range map[string][]time.Duration{
		"behind for a while": {0, -month, 0}, "ahead for a while": {0, month, 0},
		"behind at first": {-month, 0}, "ahead at first": {month, 0}, "ahead at last": {0, month},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				r.create(chain.Layout{}, "n1")
				archive := chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()}
				require.NoError(t, r.home().SetCursor(r.Task, theLog, "slow", 0))
				require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{
					Archive: archive, ArchiveAfter: time.Minute,
					Retain: chain.Limit{Age: 80 * time.Second}, Cursors: chain.Limit{Age: 100 * time.Second},
				}))
				began := r.Now()
				for _, clockError := range boots {
					r.bootAll(clockError)
					r.grow(1, 2)
					r.Sleep(3 * time.Second)
				}
				requireNotBefore := func(age time.Duration, what string, done func() bool) {
					r.await(what, done)
					require.GreaterOrEqual(t, r.Since(began), age, what)
				}
				requireNotBefore(time.Minute, "a segment is archived", func() bool {
					return r.chain().Trim > 0 || slices.ContainsFunc(r.sealed(), func(s *chain.Segment) bool { return archive.Holds(s.Placement) })
				})
				requireNotBefore(80*time.Second, "a trim is due", func() bool { return r.chain().TrimTarget > 0 })
				requireNotBefore(100*time.Second, "the cursor is passed", func() bool { return r.chain().Trim > 0 })
				r.await("all is trimmed", func() bool { return r.chain().Trim == r.tail })
			})
		})
	}
}

// The stopwatch is saved though nothing is sealed, so the power cut costs only a part of the age.
func TestAnAgeOutlivesAPowerCut(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{}, "n1")
		require.NoError(t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Retain: chain.Limit{Age: 6 * time.Minute}}))
		r.grow(1, 2)
		r.Sleep(5*time.Minute + 30*time.Second)
		r.bootAll(0)
		require.Zero(t, r.chain().Trim)
		r.Sleep(time.Minute)
		r.await("the log is trimmed", func() bool { return r.chain().Trim == r.tail })
	})
}

func TestWrongClocksOnEveryNodeShortenNoNotice(t *testing.T) {
	for name, boots := range map[string][2]time.Duration{"behind": {-month, 0}, "ahead": {0, month}, "ahead at first": {month, 0}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{ArchiveDeleteAfter: 2 * time.Minute}, nodes(3), func(r *rig) {
				dir := t.TempDir()
				r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
				// A rolling restart keeps the knowledge that the cluster is no clone.
				roll := func(clockError time.Duration) {
					for _, name := range []string{"n1", "n2", "n3"} {
						r.restartWithClock(name, clockError)
					}
				}
				roll(boots[0])
				r.trim(r.tail)
				r.Sleep(20 * time.Second)
				roll(boots[1])
				r.Sleep(80 * time.Second)
				require.NotEmpty(t, objectFiles(t, dir))
				r.await("the segment is deleted", func() bool { return len(objectFiles(t, dir)) == 0 })
			})
		})
	}
}

func TestClocksThatAreAllAheadDeleteNoValidAccessToken(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		for digest, life := range map[string]time.Duration{"brief": 3 * time.Minute, "long": month / 2} {
			_, err := r.home().Store.PutAccessToken(r.Task, metastore.AccessToken{Digest: digest, Created: r.Now(), Expires: r.Now().Add(life)})
			require.NoError(t, err)
		}
		r.create(chain.Layout{}, "n1")
		r.bootAll(month)
		r.Sleep(2 * time.Minute)
		require.Contains(t, r.store.Keys(), "access/tokens/brief")
		r.Sleep(3 * time.Minute)
		require.NotContains(t, r.store.Keys(), "access/tokens/brief")
		require.Contains(t, r.store.Keys(), "access/tokens/long")
	})
}

// Release 0.2.1 drops a stopwatch whenever it changes the chain. Each start then has the same reading.
func TestANodeThatMissesARestartOfTheStopwatchMeasuresAnew(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{}, "n1")
		r.grow(1, 2)
		r.await("the stopwatch has started", func() bool { return r.chain().Stopwatch.Started() })
		dropAndStart := func() {
			require.NoError(t, r.log().Update(r.Task, func(c *chain.Chain) (*chain.Change, error) {
				change := &chain.Change{Head: c.Head}
				change.Head.Stopwatch = chain.Stopwatch{}
				return change, nil
			}))
			require.NoError(t, r.log().Update(r.Task, func(c *chain.Chain) (*chain.Change, error) {
				return c.SetDate(c.Open().Number, r.Now(), 0, 0), nil
			}))
		}
		dropAndStart()
		r.Sleep(30 * time.Second)

		away, dropped := r.nodes["n2"], r.Now()
		away.port.Deaf, r.isolated = true, "n2"
		dropAndStart()
		c, err := away.Store.Refresh(r.Task, "log")
		require.NoError(t, err)
		require.Equal(t, r.chain().Version, c.Version)
		require.LessOrEqual(t, away.Repairer.Elapsed(c), r.Since(dropped))
	})
}
