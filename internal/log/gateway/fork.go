package gateway

import (
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A restore from older disks gives out positions again, and the readers may be all that is left of the history which it missed.
// A restored log goes on in a new segment with a random ID, so a position and a segment's ID name one entry in every history, as
// an index and a term do in Raft. A reader that resumes names the last entry that it got, and is refused if the log has another there.
// See journal/forks.md.

// forkPatience is how long a position may be ahead of this node before the node checks the tail. Usually the node is only behind.
const forkPatience = 500 * time.Millisecond

// CheckPast fails with FORKED unless the entry before a position is from the segment with that ID. Zero claims nothing.
// It returns the ID of that entry's segment, or zero if that is not known. It waits while this node cannot tell.
func (g *Gateway) CheckPast(t *loop.Task, log *virtuallog.Log, p batch.Position, claimed uint64) (uint64, error) {
	for {
		if err := log.AwaitPosition(t, p, forkPatience); err != nil {
			return 0, err
		} else if p <= log.CommitPoint().Position {
			break
		}
		tail, err := loop.Within(t, timeouts.Read, func(t *loop.Task) (*sequencer.Tail, error) { return g.Tail(t, log) })
		if err == nil && tail.CommitPoint.Position < p {
			return 0, forked(t, log.Chain, p, claimed)
		}
	}
	actual, err := log.SegmentBefore(t, p, claimed)
	if source := log.Chain.Open().Source; err == nil && actual != claimed && claimed != 0 && source != nil {
		// The reader may have come from the source, whose segment each copied entry names.
		if copied, err := log.SourceSegmentBefore(t, p); err != nil || copied == claimed {
			return actual, err
		}
	}
	switch {
	case err != nil || actual == claimed || claimed == 0:
		return actual, err
	case actual == 0 && log.Chain.Recovery == nil && !refuted(t, log.Chain, p, claimed):
		return 0, nil
	}
	return 0, forked(t, log.Chain, p, claimed)
}

// refuted reports whether a reader must be told of a fork although the entry before its position is lost or trimmed.
// It must if the claimed segment is or may be of another history, or if another segment wrote that entry, or wrote an earlier one after the claimed segment had ended.
func refuted(t *loop.Task, c *chain.Chain, p batch.Position, claimed uint64) bool {
	if claimed == 0 {
		return false
	} else if c.Disowns(claimed, p) {
		return true
	}
	known := c.Dropped != nil && c.Dropped.ID == claimed
	for s := range c.Segments.All() {
		if t.Breathe(int(s.Number - c.First)); p <= s.Start {
			break
		} else if s.ID == claimed {
			known = true
		} else if s.WroteAll() && (s.End == nil || p <= s.End.Position || known && s.Start < s.End.Position) {
			return true
		}
	}
	return !known && c.MayHideFork(claimed, p)
}

// forkedOrTrimmed is the error for a claim below the trim point that the chain refutes. In a copy, the claim may yet name the source's segment.
func forkedOrTrimmed(t *loop.Task, log *virtuallog.Log, p batch.Position, claimed uint64) error {
	if source := log.Chain.Open().Source; source != nil && (source.Left == nil || p <= *source.Left) {
		copied, err := log.SourceSegmentBefore(t, p)
		if copied == claimed || err != nil && p <= log.Chain.Segments.At(0).Start { // The segment may have been dropped meanwhile.
			return log.Chain.Trimmed(p)
		} else if err != nil {
			return err
		}
	}
	return forked(t, log.Chain, p, claimed)
}

// forked is the error for a claim that the chain does not bear out. A log that is still being rebuilt may yet find the segment.
func forked(t *loop.Task, c *chain.Chain, p batch.Position, claimed uint64) error {
	if claimed == 0 {
		return nil
	} else if c.Recovery != nil {
		return c.Unsettled()
	}
	var shared batch.Position
	for s := range c.Segments.All() {
		if t.Breathe(int(s.Number - c.First)); s.ID == claimed && s.End != nil && s.End.Position < p {
			shared = s.End.Position
		}
	}
	if source := c.Open().Source; source != nil && shared == 0 {
		return api.Errorf(api.Error_FORKED, "log %q is a copy of %q, and does not have the entry that was read before position %d: "+
			"'switchyard log describe' shows how far it follows its source; discard what was read beyond that", c.Name, source.Log, p)
	}
	return api.Errorf(api.Error_FORKED, "log %q does not have the entry that was read before position %d, so it has been restored without it: "+
		"discard what was read from position %d on, and read from there again", c.Name, p, shared).With(uint64(shared))
}

// announcePast is [Gateway.CheckPast] for a follower that began ahead of this node. It tells the follower
// the segment if it has named none, since a follower of an idle log gets no entry that would.
func (g *Gateway) announcePast(t *loop.Task, log *virtuallog.Log, p batch.Position, claimed uint64, yield func(Chunk) bool) (more bool, _ error) {
	actual, err := g.CheckPast(t, log, p, claimed)
	return err == nil && (claimed != 0 || actual == 0 || yield(Chunk{Position: p, Segment: actual})), err
}
