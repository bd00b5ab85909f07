package virtuallog

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/chain"
)

// rehearsalLimit is how long a proposed segment is fed before the proposal is given up on.
const rehearsalLimit = 500 * time.Millisecond

// Target is the segment that appends go to: the open one, or one that has been proposed to follow it.
func (l *Log) Target() *chain.Segment {
	if l.proposed != nil && l.proposed.Number > l.Chain.Open().Number {
		return l.proposed
	}
	return l.Chain.Open()
}

// Propose sends appends to a segment whose compare-and-swap is under way.
func (l *Log) Propose(next *chain.Segment) {
	if next.Number != l.Chain.Open().Number+1 {
		return
	}
	l.proposed = next
	l.logs.announce(l)
	l.logs.After(rehearsalLimit, func() {
		if l.Target() == next && !l.Deleted {
			l.proposed = nil
			l.logs.announce(l)
		}
	})
}

// Suppose returns the log as it would be with another chain, for reading only.
func (l *Log) Suppose(c *chain.Chain) *Log {
	return &Log{Chain: c, logs: l.logs, mark: c.Open().Beginning()}
}
