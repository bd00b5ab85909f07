package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestAHealthCheckOfALongChainReadsNoSegmentsKeyAndFewSegments(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		r.entryBytes = 10
		r.create(chain.Layout{}, "n1", "n2", "n3")
		r.grow(130, 1, "n1", "n2", "n4")
		r.grow(130, 1, "n1", "n2", "n3")
		r.awaitRepaired()
		requireCensus := func() {
			var cohorts, count int
			var bytes uint64
			for _, cohort := range r.home().Repairer.Cohorts(r.Task) {
				cohorts, count, bytes = cohorts+1, count+cohort.Count, bytes+cohort.Bytes
			}
			require.LessOrEqual(t, cohorts, 3)
			require.Equal(t, r.chain().Segments.Len(), count)
			require.Equal(t, r.chain().Segments.Bytes(), bytes)
		}
		requireCensus()
		r.wholeReads = 0
		require.Empty(t, r.home().Problems(r.Task))
		require.True(t, r.home().Redundancy(r.Task).Done)
		require.Zero(t, r.wholeReads)

		r.kill("n4")
		r.Sleep(time.Second)
		require.Equal(t, len(r.named("n4")), r.home().Repairer.Repair(r.Task).Segments)
		r.trim(100)
		r.awaitRepaired()
		requireCensus()
	})
}
