package virtuallog

import (
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// LearnHandover takes note of a handover. Appends go to the successor as soon as the open segment is being
// ended, but readers and tail checks see nothing of the handover until its begin has committed.
func (l *Log) LearnHandover(h *chain.Handover, committed bool) {
	switch {
	case l.Deleted:
	case committed:
		if !l.logs.Store.Learn(l.Name(), h) {
			l.recheckChain()
		}
	case l.Chain.Open().ID == h.From && h.Next.Attempt >= l.Chain.Attempts:
		l.invited, l.uninvited = &h.Next.Segment, false
		l.logs.announce(l)
	}
}

// LearnStandIn takes note of a handover whose begin has failed, at a boundary that the old sequencer had published.
func (l *Log) LearnStandIn(h *chain.Handover) {
	if l.Chain.Open().ID == h.From {
		l.Publish(h.From, h.End)
		l.StandIn = &h.Next.Segment
	}
}

// Successor is the latest that this node has heard of, if any. The store may have stopped before it could tell of that one.
func (l *Log) Successor() *chain.Segment {
	switch {
	case l.invited != nil && l.invited.Attempt >= l.Chain.Attempts:
		return l.invited
	case l.Chain.Successor != nil:
		return &l.Chain.Successor.Segment
	}
	return nil
}

// Target is the segment that appends should be sent to: the open one, or a
// successor that is taking over, and is not known to have failed or been replaced.
func (l *Log) Target() *chain.Segment {
	if l.invited != nil && !l.uninvited && l.invited.Attempt >= l.Chain.Attempts {
		return l.invited
	}
	return l.Chain.Open()
}

// Failed notes that the sequencer of the segment with that ID has failed an append.
func (l *Log) Failed(segment uint64) {
	if l.invited != nil && l.invited.ID == segment {
		l.uninvited = true
	}
	l.Trouble()
}

// askSuccessor is for a node that has missed the news of a handover, which the store may not have either.
func (l *Log) askSuccessor() {
	if !l.asking.Running() {
		l.asking = l.logs.Go(func(t *loop.Task) {
			l.logs.source.AskSuccessor(t, l)
			t.Sleep(timeouts.StaleChain)
		})
	}
}

// Preview returns the log as it will be if a handover is made. It is only
// for the successor's own node to read up to the boundary, and never changes.
func (l *Log) Preview(h *chain.Handover) *Log {
	after := l.Chain.After(h)
	return &Log{Chain: after, logs: l.logs, commitPoint: after.Open().Beginning()}
}
