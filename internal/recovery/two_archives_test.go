package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/recovery"
)

// A move from one archive to another has left both copies, with the IDs 1 and 2. Each has its index, and some have lost a later object.
func TestARestoreDeletesNoArchivedCopyInFavourOfADamagedOne(t *testing.T) {
	for _, damaged := range [][]uint64{{}, {1}, {2}, {1, 2}} {
		t.Run(fmt.Sprint(damaged), func(t *testing.T) {
			tell(t, func(s *scenario) {
				s.manifest.Logs[0].Archives = append(s.manifest.Logs[0].Archives, chain.Destination{Protocol: api.ArchiveProtocol, Location: there})
				first := s.write(chain.Description{}, 6)
				s.write(first.next(6), 2)
				delete(s.archive.shelves, first.description.Segment.ID)
				for id, location := range map[uint64]string{1: here, 2: there} {
					s.archive.shelves[id] = []*shelf{{location: location, batches: first.batches, commit: 7}}
				}
				for _, id := range damaged {
					s.archive.shelves[id][0].damaged = 3
				}
				s.restore()
				s.Sleep(12 * time.Second)
				c := s.engine.Store.Chain("log")
				require.NoError(t, c.Refusal())
				if kept := c.Segment(0).Placement.ID; len(damaged) < 2 {
					require.False(t, slices.Contains(damaged, kept), "the chain has the damaged copy")
					require.Len(t, s.archive.shelves, 2, "the other copy is collected")
				} else {
					require.Len(t, s.archive.shelves, 3, "each may have what the other lacks")
				}
			})
		})
	}
}

// The log has moved on to an archive that is not mounted, so its end is not in the one that is.
func TestARestoreFromTwoArchivesAloneWaitsForBoth(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest, s.urls = recovery.Manifest{Format: 2}, []string{here, there}
		second := s.write(s.write(chain.Description{}, 6).next(6), 3)
		second.location = "not mounted"
		s.restore()
		s.Sleep(12 * time.Second)
		require.Contains(t, fmt.Sprint(s.engine.Problems(s.Task)), "no segment was found in the archive "+there+": see that every node can read it, or restore again without it")
		require.Error(t, s.engine.Store.Inventoried())
		second.location = there
		s.expect("0-6 6-8", "only an archive has it")
		require.NoError(t, s.engine.Store.Inventoried())
	})
}
