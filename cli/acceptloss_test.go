package cli

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

// A damagedLog answers as a cluster would whose segments have lost what it lists. They hold positions 0-4, 4-8, 8-8 and from 8 on.
type damagedLog struct {
	lost map[uint64]*api.AcceptLossResponse
	cut  []uint64
}

var damagedSegments = []*api.Segment{
	{Number: 0, Start: 0, End: new(uint64(4))},
	{Number: 1, Start: 4, End: new(uint64(8))},
	{Number: 2, Start: 8, End: new(uint64(8))},
	{Number: 3, Start: 8},
}

func (d *damagedLog) ask(segment uint64, giveUp *uint64) (*api.AcceptLossResponse, error) {
	lost := d.lost[segment]
	switch {
	case lost == nil:
		return &api.AcceptLossResponse{}, nil
	case giveUp != nil && lost.From < *giveUp:
		return nil, errors.New("more is lost")
	case giveUp != nil:
		d.cut = append(d.cut, segment)
	}
	return lost, nil
}

func TestAcceptLossGivesUpBatchesThatHoldNoEntries(t *testing.T) {
	type lost = map[uint64]*api.AcceptLossResponse
	entryless, tail := &api.AcceptLossResponse{From: 8, To: 8, Batches: 1}, &api.AcceptLossResponse{From: 8, To: 100}
	for name, c := range map[string]struct {
		lost   lost
		named  loss
		advice string
		cut    []uint64
	}{
		"at the end of a segment":            {lost{1: entryless}, loss{from: 4, to: 8}, "--from 4 --to 8 --yes", []uint64{1}},
		"in a segment of nothing else":       {lost{2: entryless}, loss{from: 8, to: 8}, "--from 8 --to 8 --yes", []uint64{2}},
		"just before lost positions":         {lost{1: entryless, 2: entryless, 3: tail}, loss{from: 8, open: true}, "--from 8 --yes", []uint64{1, 2, 3}},
		"but not positions before the range": {lost{1: {From: 6, To: 8, Batches: 2}, 3: tail}, loss{from: 8, open: true}, "--from 8 --yes", []uint64{3}},
		"nor batches outside it":             {lost{0: {From: 4, To: 4, Batches: 1}, 3: tail}, loss{from: 8, open: true}, "--from 8 --yes", []uint64{3}},
	} {
		t.Run(name, func(t *testing.T) {
			log := &damagedLog{lost: c.lost}
			found, err := c.named.findLoss(damagedSegments, log.ask)
			require.NoError(t, err)
			require.Contains(t, found.describe("orders", false), "switchyard log accept-loss orders "+c.advice)
			require.Empty(t, log.cut)

			given, err := c.named.accept("orders", found, log.ask)
			require.NoError(t, err)
			require.Equal(t, c.cut, log.cut)
			require.Contains(t, given.describe("orders", true), "are lost")
		})
	}
}

func TestAcceptLossGivesUpNoPositionAlongWithBatchesThatHeldNone(t *testing.T) {
	log, named := &damagedLog{lost: map[uint64]*api.AcceptLossResponse{1: {From: 8, To: 8, Batches: 1}}}, loss{from: 4, to: 8}
	found, err := named.findLoss(damagedSegments, log.ask)
	require.NoError(t, err)
	log.lost[1] = &api.AcceptLossResponse{From: 4, To: 8, Batches: 5} // Its last copy has failed since.
	_, err = named.accept("orders", found, log.ask)
	require.ErrorContains(t, err, "more is lost")
	require.Empty(t, log.cut)
}

func TestAcceptLossGivesUpNoMoreInsideARangeThanItsAdviceWasFor(t *testing.T) {
	log, named := &damagedLog{lost: map[uint64]*api.AcceptLossResponse{1: {From: 4, To: 8, Batches: 2, KeptEntries: 2}}}, loss{from: 4, to: 8, kept: 2}
	found, err := named.findLoss(damagedSegments, log.ask)
	require.NoError(t, err)
	require.Contains(t, found.describe("orders", false), "--from 4 --to 8 --keep 2 --yes")
	_, err = loss{from: 4, to: 8}.accept("orders", found, log.ask)
	require.ErrorContains(t, err, "must name exactly")

	log.lost[1].KeptEntries = 0 // The node that has those has failed since.
	found, err = named.findLoss(damagedSegments, log.ask)
	require.NoError(t, err)
	_, err = named.accept("orders", found, log.ask)
	require.ErrorContains(t, err, "must name exactly")
	require.Empty(t, log.cut)
}

func TestAcceptLossSaysWhatIsNotCertainlyLost(t *testing.T) {
	describe := func(answer *api.AcceptLossResponse, accepted bool) string {
		var all losses
		all.add(damagedSegments[3], answer)
		return all.describe("orders", accepted)
	}
	require.Contains(t, describe(&api.AcceptLossResponse{From: 8, To: 100, OutOfReach: "s3://old is out of reach"}, false), "may be intact, since s3://old is out of reach")
	require.Contains(t, describe(&api.AcceptLossResponse{From: 8, To: 100, Pending: true}, true), "has not gone on yet")
	goingOnAt := func(start uint64) string {
		return describe(awaitOutcome(t.Context(), func(context.Context) (*api.GetChainResponse, error) {
			return &api.GetChainResponse{Segments: []*api.Segment{{Number: 3, Start: 8, End: new(uint64(8))}, {Number: 4, Start: start}}}, nil
		}, 3, &api.AcceptLossResponse{From: 8, To: 100, Pending: true}), true)
	}
	require.Equal(t, "positions 8 to 100 are lost\n", goingOnAt(100))
	found := goingOnAt(8)
	require.Contains(t, found, "has made no gap")
	require.NotContains(t, found, "can be read")
}

func TestAcceptLossGivesUpAMissingStretchAheadOfTheSegmentBeforeIt(t *testing.T) {
	segments := []*api.Segment{
		{Number: 0, Start: 0, End: new(uint64(4)), Protocol: "quorum", Provisional: true},
		{Number: 1, Start: 4, End: new(uint64(4)), Provisional: true},
		{Number: 2, Start: 4, End: new(uint64(8)), Provisional: true},
		{Number: 3, Start: 8, Protocol: "quorum"},
	}
	log := &damagedLog{lost: map[uint64]*api.AcceptLossResponse{0: {From: 2, To: 4}, 2: {From: 4, To: 8}}}
	found, err := loss{from: 2, to: 4}.findLoss(segments, log.ask)
	require.NoError(t, err)
	_, err = loss{from: 2, to: 4}.accept("orders", found, log.ask)
	require.ErrorContains(t, err, "switchyard log accept-loss orders --from 2 --to 8 --yes")
	require.Empty(t, log.cut)

	given, err := loss{from: 2, to: 8}.accept("orders", found, log.ask)
	require.NoError(t, err)
	require.Equal(t, []uint64{2, 0}, log.cut)
	require.Equal(t, "positions 2 to 8 are lost\n", given.describe("orders", true))
}
