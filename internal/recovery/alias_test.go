package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestASecondNameOfAnArchiveDoesNotTakeTheMirrorsPlace(t *testing.T) {
	tell(t, func(s *scenario) {
		const alias = "file:///here-too"
		first := s.write(chain.Description{}, 6)
		s.write(first.next(6), 2)
		id := first.description.Segment.ID
		for _, location := range []string{alias, there} {
			copied := *first.shelf
			copied.location = location
			s.archive.shelves[id] = append(s.archive.shelves[id], &copied)
		}
		s.manifest.Logs[0].Archives = []chain.Destination{
			{Protocol: api.ArchiveProtocol, Location: alias, Mirror: there}, {Protocol: api.ArchiveProtocol, Location: here, Mirror: there},
		}
		s.restore()
		require.Equal(t, there, chain.DestinationOf(s.expect("0-6 6-8", "").Segment(0).Placement).Mirror)
	})
}
