package sim

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// describe converts a chunk's spans for the history, and remembers their times for later reads.
func (c *client) describe(spans batch.Spans) (described []checker.Span) {
	for _, s := range spans {
		described = append(described, checker.Span{
			Count: s.Count, Time: s.Time.UTC(), Fence: s.Fence, BatchStart: uint64(s.BatchStart), BatchSize: uint64(s.BatchSize),
		})
		if len(c.times) == 0 || c.times[len(c.times)-1] < s.Time {
			c.times = append(c.times, s.Time)
		}
	}
	return described
}

// readBack reads a few entries since a time, or the last few. The time is most often at or just beside that of an entry.
func (l *workload) readBack(t *loop.Task) {
	r := gateway.Range{Follow: l.chance(0.2)}
	switch {
	case l.chance(0.3):
		r.Last = new(l.Uint64N(12))
	case len(l.times) > 0 && l.chance(0.8):
		r.Since = new(pick(l.dice, l.times...) + batch.Time(l.IntN(3)-1))
	default:
		r.Since = new(batch.TimeOf(epoch.Add(l.between(time.Microsecond, l.now+rightClocks))))
	}
	if r.Since != nil || l.chance(0.5) {
		r.Limit = new(l.Uint64N(12))
	}
	if l.chance(0.2) {
		r.To = new(batch.Position(l.Uint64N(uint64(l.tail) + 3)))
	}
	_ = l.read(t, l.anyMachine(), r, l.drawTimeout(), new(batch.Position))
}
