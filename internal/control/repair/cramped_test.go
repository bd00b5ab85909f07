package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

// crampTheSpare leaves a segment with two copies, and no node with room for a third.
func (r *rig) crampTheSpare() {
	const plenty = 1 << 40
	r.entryBytes = 1 << 10
	r.create(chain.Layout{}, "n2", "n3", "n4")
	r.grow(1, 200, "n2", "n3", "n4")
	r.awaitRepaired()
	r.Sleep(5 * time.Second)
	spare := r.home().fs
	spare.SetCapacity(plenty)
	free, _ := spare.Free()
	spare.SetCapacity(plenty - free + 4*memfs.SmallOptions().Reserve) // It takes appends, but not the segment.
	r.kill("n4")
	r.Sleep(time.Minute)
	require.Contains(r.t, fmt.Sprint(r.nodes["n2"].Problems(r.Task)), "appends need the space")
}

func TestDamageIsMendedThoughTheSpareIsShortOfRoom(t *testing.T) {
	scenario(t, repair.Options{ScrubEvery: time.Minute}, nodes(4), func(r *rig) {
		r.crampTheSpare()
		for _, name := range []string{"n2", "n3"} {
			r.nodes[name].damage(2)
			r.Sleep(3 * time.Minute)
		}
		r.kill("n2")
		for _, err := range r.home().Gateway.Read(r.Task, r.log(), gateway.Range{To: new(r.tail)}) {
			require.NoError(t, err)
		}
	})
}

func TestASegmentIsArchivedThoughNoNodeHasRoomForItsLostCopy(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		r.crampTheSpare()
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir()})
		r.requireReadable()
	})
}
