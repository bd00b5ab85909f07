package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// cut accepts the loss of all but some batches of a segment, and then lets the others be read again.
func (s *scenario) cut(of segment, batches int) {
	all := of.batches
	of.batches = all[:batches]
	lost, err := s.engine.AcceptLoss(s.Task, engine.Ref{Name: "log"}, of.description.Segment.Number, new(batch.Position))
	require.NoError(s.t, err)
	require.True(s.t, lost.Any())
	of.batches = all
}

func (s *scenario) expectLost(p batch.Position) {
	log, err := s.engine.Logs.Latest(s.Task, "log")
	require.NoError(s.t, err)
	for chunk, failure := range s.engine.Gateway.Read(s.Task, log, gateway.Range{From: &p, To: new(p + 1)}) {
		require.Zero(s.t, chunk.Count, "position %d was given up", p)
		err = failure
	}
	require.Equal(s.t, api.Error_LOST, api.AsError(err).GetCode(), "a read at position %d ended with: %v", p, err)
}

// missThird restores a log of four segments, of which the third is not found.
func (s *scenario) missThird() (first, second, third segment) {
	s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
	first = s.write(chain.Description{}, 2)
	second = s.write(first.next(2), 4)
	third = s.write(second.next(4), 2)
	s.write(third.next(2), 2)
	third.location = "not mounted"
	s.restore()
	s.expect("0-2 2-5 5?8 8-9", "b may hold a later part")
	return first, second, third
}

// refuseCut requires that the end of a segment cannot be given up, since a missing stretch follows it.
func (s *scenario) refuseCut(of segment, batches int) {
	all := of.batches
	of.batches = all[:batches]
	_, err := s.engine.AcceptLoss(s.Task, engine.Ref{Name: "log"}, of.description.Segment.Number, new(batch.Position))
	require.ErrorContains(s.t, err, "first bring back what follows it")
	require.Zero(s.t, s.engine.Store.Chain("log").LostTo)
	of.batches = all
}

// giveUpMissing accepts the loss of the stretch that ends with a segment which was not found.
func (s *scenario) giveUpMissing(last segment) {
	_, err := s.engine.AcceptLoss(s.Task, engine.Ref{Name: "log"}, last.description.Segment.Number, new(batch.Position))
	require.NoError(s.t, err)
	s.Sleep(settle)
}

func TestACutBeforeAMissingStretchStays(t *testing.T) {
	for want, kept := range map[string][]int{
		"0-2 2-3 8-9": {3, 2},
		"0-2 2-2 8-9": {3, 1},
		"0-2 8-9":     {3, 0},
		"0-1 8-9":     {2, 0},
		"8-9":         {0, 0},
	} {
		t.Run(want, func(t *testing.T) {
			tell(t, func(s *scenario) {
				first, second, third := s.missThird()
				s.refuseCut(second, kept[1])
				s.giveUpMissing(third)
				s.cut(second, kept[1])
				if kept[0] < len(first.batches) {
					s.Sleep(settle)
					s.cut(first, kept[0])
				}
				s.expect(want, "b may hold a later part")
				s.expectLost(4)

				third.location = here
				s.expect(want, "b may hold a later part")
				s.expectLost(4)
			})
		})
	}
}

func TestACutOfBatchesWithoutEntriesBeforeAMissingStretchStays(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
		first := s.write(chain.Description{}, 2)
		first.batches = append(first.batches, batch.Encode(first.description.Segment.ID, first.batches[2].End(), s.Now(), nil))
		first.commit = 4
		second := s.write(first.next(3), 2)
		s.write(second.next(2), 2)
		second.location = "not mounted"
		s.restore()
		require.EqualValues(t, 4, s.expect("0-2 2?4 4-5", "b may hold").Segment(0).End.Offset)
		s.refuseCut(first, 3)
		s.giveUpMissing(second)
		s.cut(first, 3)
		require.EqualValues(t, 3, s.expect("0-2 4-5", "b may hold").Segment(0).End.Offset)
	})
}

func TestASegmentWhoseCutWasRefusedIsWholeOnceTheStretchBehindItIsFound(t *testing.T) {
	tell(t, func(s *scenario) {
		_, second, third := s.missThird()
		s.refuseCut(second, 2)
		third.location = here
		s.expect("0-2 2-6 6-8 8-9", "b may hold a later part")
	})
}
