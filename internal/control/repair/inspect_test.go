package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
)

func TestACheckTellsARepairedCopyFromADamagedOne(t *testing.T) {
	scenario(t, repair.Options{ScrubEvery: 10 * time.Second}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		r.grow(1, 20)
		r.awaitRepaired()
		n := r.nodes["n2"]
		requireDamaged := func(repaired bool) {
			reports, err := disk.CheckFS(n.fs, disk.CheckOptions{Only: r.sealed()[0].Placement.On("n2").Members[0].Copy})
			require.NoError(t, err)
			report := slices.Collect(reports)[0]
			require.True(t, report.Damaged)
			require.Equal(t, repaired, report.Repaired)
		}
		r.kill("n2")
		for _, entry := range []int{5, 15} {
			n.damage(entry)
			requireDamaged(false)
			r.start("n2")
			r.Sleep(time.Minute)
			r.kill("n2")
			requireDamaged(true)
		}
	})
}
