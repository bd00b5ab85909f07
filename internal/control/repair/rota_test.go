package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestTheScrubHurriesToGetRoundAndShowsWhenItCannot(t *testing.T) {
	const period = 20 * time.Second
	scenario(t, repair.Options{ScrubEvery: period}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		r.entryBytes = 200 << 10
		r.grow(10, 12)
		r.awaitRepaired()
		n := r.nodes["n2"]
		n.incarnation.slower = 40 * time.Millisecond // With its usual rests, a round would take over two periods.
		r.Sleep(period)
		before := n.DiskMeter().ScrubbedCopies
		r.Sleep(4 * period)
		require.GreaterOrEqual(t, n.DiskMeter().ScrubbedCopies-before, uint64(40))
		require.Less(t, n.Repairer.OldestCheck(), period*7/4)

		n.incarnation.stalled = true
		r.Sleep(2 * period)
		require.Greater(t, n.Repairer.OldestCheck(), 2*period)
	})
}

func TestAScrubMakesUpForTheTimeThatItsNodeWasDown(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		r.grow(10, 1)
		r.Sleep(31 * time.Minute)
		n := r.nodes["n2"]
		r.kill("n2")
		n.clockError = 24 * time.Hour // So it finds that a day has passed.
		r.start("n2")
		r.await("every copy has been read", func() bool { return n.DiskMeter().ScrubbedCopies >= 10 })
	})
}

func TestTheScrubOfTheArchivesMakesUpForTheTimeThatItsNodesWereDown(t *testing.T) {
	scenario(t, repair.Options{ScrubArchiveEvery: 24 * time.Hour}, nodes(3), func(r *rig) {
		dir := t.TempDir()
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		r.Sleep(31 * time.Minute)
		harms["a missing part"].do(t, dir)
		for _, name := range []string{"n1", "n2", "n3"} {
			r.kill(name)
			r.nodes[name].clockError = 24 * time.Hour
			r.start(name)
		}
		r.Sleep(time.Minute)
		require.False(t, r.sealed()[0].Whole)
	})
}
