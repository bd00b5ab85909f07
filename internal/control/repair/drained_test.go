package repair_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// The segment is sealed while n5 is down, so the chain calls it not whole whether or not the other copies are damaged.
func TestADrainBesideAnAbsentHolderWaitsOnlyIfTheOtherCopiesLackABatch(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		t.Run(fmt.Sprint("damaged: ", damaged), func(t *testing.T) {
			scenario(t, repair.Options{ScrubEvery: 2 * time.Second}, nodes(5), func(r *rig) {
				r.create(chain.Layout{Replicas: 5})
				r.append(20)
				r.kill("n5")
				r.Sleep(time.Second)
				r.swap()
				r.Sleep(10 * time.Second)
				require.False(t, r.sealed()[0].Whole)
				if damaged {
					r.lost = "quorum.read quorum.bulkread quorum.fill" // Repair has yet to get the batch from n4.
					for _, name := range []string{"n1", "n2", "n3"} {
						r.nodes[name].damage(10)
					}
					r.Sleep(30 * time.Second)
				}
				require.NoError(t, r.home().DrainNode(r.Task, "n4", time.Hour, r.NewID()))
				waits := func() bool {
					p, err := r.home().Drainage(r.Task, "n4")
					require.NoError(t, err)
					return strings.Contains(fmt.Sprint(p.Stuck), "only intact copy")
				}
				r.Sleep(5 * time.Second)
				require.Equal(t, damaged, waits())
				r.lost = ""
				r.await("repair has mended the other copies", func() bool { return !waits() })
			})
		})
	}
}
