package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// requireWithin compares the bytes of a log's sealed segments with its limit, and a generous allowance of checkpoints.
func (r *rig) requireWithin(limit uint64) {
	var held uint64
	for _, s := range r.sealed() {
		held += s.End.Bytes
	}
	require.LessOrEqual(r.t, held, 2*limit+4<<20, "in %d segments", len(r.sealed()))
}

func (r *rig) createWithLargeCheckpoints(limit uint64) {
	r.entryBytes = 8
	r.create(chain.Layout{})
	for range 30 {
		r.appendWithKeys(1000)
	}
	require.NoError(r.t, r.home().SetPolicy(r.Task, theLog, chain.Policy{Retain: chain.Limit{Bytes: limit}}))
}

func TestALimitOnSizeBoundsAQuietLogThatIsHandedOverOften(t *testing.T) {
	if knownbug.Open(t, "checkpoints-pass-retention", "is not less than or equal to") {
		return
	}
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.createWithLargeCheckpoints(512 << 10)
		for range 20 {
			r.appendWithKeys(1)
			r.swap()
			r.Sleep(2 * time.Second)
		}
		r.requireWithin(512 << 10)
	})
}

func TestALimitOnSizeBoundsALogThatIsHandedOverBeforeEachCheckpointIsWhole(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.createWithLargeCheckpoints(512 << 10)
		for _, n := range r.nodes {
			n.incarnation.slower = 50 * time.Millisecond
		}
		r.entryBytes = 256 << 10
		for range 60 {
			r.appendWithKeys(1)
			r.swap()
		}
		r.requireWithin(512 << 10)
	})
}

func TestALimitOnSizeDoesNotHoldASwapPastTheCommandsTimeout(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.createWithLargeCheckpoints(1 << 30)
		for range 210 {
			r.appendWithKeys(1000)
		}
		for _, n := range r.nodes {
			n.incarnation.slower = 300 * time.Millisecond
		}
		r.swap()
		began := r.Now()
		r.swap()
		require.Less(r.t, r.Since(began), 30*time.Second)
	})
}
