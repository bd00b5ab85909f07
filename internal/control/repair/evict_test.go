package repair_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
)

// growWithCaches gives the nodes caches that hold all of the log, and puts its first segment on n2, n3 and n4.
func (r *rig) growWithCaches() {
	r.cacheBytes = 32 << 20
	for _, name := range slices.Sorted(maps.Keys(r.nodes)) {
		r.kill(name)
		r.start(name)
	}
	r.Sleep(time.Minute)
	r.create(chain.Layout{}, "n2", "n3", "n4")
	r.grow(1, 40, "n1", "n2", "n3")
	r.grow(1, 1, "n1", "n2", "n3") // No sequencer replays the first segment.
	r.awaitRepaired()
}

// readFirst reads the first segment from one placement.
func (r *rig) readFirst(p loglet.Placement) error {
	s := *r.sealed()[0]
	s.Placement, s.Moving = p, nil
	for at := loglet.Offset(0); at < s.End.Offset; {
		batches, err := r.home().Logs.ReadSegment(r.Task, &s, loglet.Range{From: at, To: s.End.Offset, Limit: 1 << 20})
		if err != nil {
			return err
		}
		at += loglet.Offset(len(batches))
	}
	return nil
}

func TestAReplacedCopyStaysIfTheOthersAreIntactOnlyInMemory(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		r.growWithCaches()
		replaced := r.named("n4")[0]
		r.kill("n4")
		r.Sleep(time.Minute)
		for _, name := range []string{"n1", "n2", "n3"} {
			require.NoError(t, r.readFirst(r.sealed()[0].Placement.On(name)))
			r.nodes[name].damage(20)
		}
		r.lost = "quorum.fill" // n4 cannot mend the other copies yet.
		r.start("n4")
		r.Sleep(time.Minute)
		require.Contains(t, r.nodes["n4"].copies(), replaced)

		r.lost = ""
		r.awaitTidy()
		r.restartAll(func() {})
		r.requireReadable()
	})
}

// The other holders cannot be told to read from their disks, since that call is lost.
func TestAReplacedCopyStaysUntilAHolderCanDropItsMemory(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		r.growWithCaches()
		replaced := fmt.Sprintf("%016x", r.sealed()[0].Placement.On("n4").Members[0].Copy)
		r.kill("n4")
		r.Sleep(time.Minute)
		r.lost = "repair.evict"
		r.start("n4")
		r.Sleep(time.Minute)
		require.Contains(t, r.nodes["n4"].copies(), replaced)
		r.lost = ""
		r.awaitTidy()
	})
}

func TestAShiftGivesUpNoCopyForOneThatIsIntactOnlyInMemory(t *testing.T) {
	scenario(t, repair.Options{Rate: 1 << 20}, nodes(5), func(r *rig) {
		r.entryBytes = 100 << 10
		r.growWithCaches()
		require.Len(t, r.home().Repairer.Shift(r.Task, "log", repair.Cohort{Sample: r.sealed()[0], Count: 1}, "n4", "n5", 8<<20), 1)
		fresh := *r.sealed()[0]
		fresh.Placement, fresh.Moving = fresh.Moving.On("n5"), nil
		r.await("the new copy's first batches are in memory", func() bool {
			batches, _ := r.home().Logs.ReadSegment(r.Task, &fresh, loglet.Range{To: fresh.End.Offset, Limit: 1 << 20})
			return len(batches) > 5
		})
		r.nodes["n5"].damage(15)
		r.Sleep(time.Minute)
		require.Nil(t, r.sealed()[0].Moving)
		require.Contains(t, r.sealed()[0].Placement.Nodes(), "n4")
	})
}
