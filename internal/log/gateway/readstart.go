package gateway

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/quota"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// reportEvery is how often a reader that waits for a time hears how far the log has got.
// Its client would otherwise take a node that stays behind the tail for one that is cut off.
const reportEvery = 100 * time.Millisecond

// limited returns the end of a read that starts at from. That of a filtered read depends on what it finds.
func (r Range) limited(from, to batch.Position) batch.Position {
	if r.Limit != nil && (r.Filter == nil || *r.Limit == 0) && from < to && *r.Limit < uint64(to-from) {
		return from + batch.Position(*r.Limit)
	}
	return to
}

// lastBefore returns the start of a read of the last entries before a position.
func (r Range) lastBefore(log *virtuallog.Log, end batch.Position) batch.Position {
	c := log.Chain
	from := max(end-min(end, batch.Position(*r.Last)), c.Trim)
	if c.LostTo <= end {
		return max(from, c.LostTo)
	}
	// Only the segments know of the earlier gaps.
	first := c.Holding(from)
	if first.Start <= end {
		from = max(from, first.Start)
	}
	for s := first; s != nil && s.Start < end; s = c.Segment(s.Number + 1) {
		if lost, next := c.GivenUp(s.Number); lost < next && next <= end {
			from = max(from, next)
		}
	}
	return from
}

// startRead yields the empty chunk with which a read begins, and returns the position of its first entry. For a read
// since a time it searches from and to for that. If the read follows, it may have to wait for the log to reach the time.
func startRead(t *loop.Task, log *virtuallog.Log, r Range, chunk Chunk, from, to batch.Position, yield func(Chunk) bool) (_ batch.Position, more bool, _ error) {
	for reached := true; ; chunk.LogID = 0 {
		if r.Since != nil && from < to {
			found, ok, err := log.SeekTime(t, *r.Since, quota.Client(r.Client))
			if err != nil {
				return from, false, err
			}
			from, reached = max(from, min(found, to)), ok
		}
		chunk.Position = from
		if !r.Follow {
			chunk.End = new(max(from, r.limited(from, to)))
		}
		more = yield(chunk)
		if !more || reached || r.limited(from, to) <= from {
			return from, more, nil
		}
		if err := log.AwaitTime(t, *r.Since, reportEvery); err != nil {
			return from, false, err
		}
	}
}
