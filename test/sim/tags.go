package sim

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// startTags has the log's appends carry tags, and adds shards that read their own. The history holds what those get against the whole log.
// A shard that follows is among the followers, so it must reach the tail in the end even if no entry is for it.
func (l *workload) startTags() {
	l.record.StartTags()
	for range 1 + l.IntN(3) {
		l.followers = append(l.followers, l.followTags(l.anyMachine(), l.drawFilter()))
	}
	if l.plan.Stripes {
		l.followers = append(l.followers, l.followByStripes(l.anyMachine(), func(m *machine) bool { return slices.Contains(l.reachable, m) }, l.drawFilter()...))
	}
	l.every(2*l.plan.ReadGap, l.readTags)
}

func (l *workload) drawFilter() virtuallog.Filter {
	tags := []uint64{12345} // No entry has this one.
	for range l.IntN(4) {
		tags = append(tags, pick(l.dice, checker.TagChoices...))
	}
	return virtuallog.NewFilter(tags)
}

func (c *client) followTags(m *machine, filter virtuallog.Filter) *follower {
	f := &follower{machine: m}
	f.task = c.outside.loop.Go(func(t *loop.Task) {
		for {
			_ = c.read(t, m, gateway.Range{From: new(f.next), Follow: true, Filter: filter}, forever, &f.next)
			t.Sleep(10 * time.Millisecond)
		}
	})
	return f
}

// readTags reads some tags' history, which is often all of it.
func (l *workload) readTags(t *loop.Task) {
	r := gateway.Range{Filter: l.drawFilter()}
	if l.chance(0.6) {
		r.From = new(batch.Position(l.Uint64N(uint64(l.tail) + 3)))
	}
	if l.chance(0.4) {
		r.To = new(batch.Position(l.Uint64N(uint64(l.tail) + 3)))
		if r.From != nil {
			*r.To = max(*r.To, *r.From)
		}
	}
	if l.chance(0.3) {
		r.Limit = new(l.Uint64N(8))
	}
	_ = l.read(t, l.anyMachine(), r, l.drawTimeout(), new(batch.Position))
}

// got records a chunk of a read.
func (c *client) got(id checker.ReadID, r gateway.Range, chunk gateway.Chunk, entries [][]byte) {
	spans, first := c.describe(chunk.Spans), 0
	for i := range spans {
		for n := 0; len(chunk.Tags) > 0 && n < spans[i].Count; n++ {
			spans[i].Tags = append(spans[i].Tags, uint64(chunk.Tags.At(first+n)))
		}
		first += spans[i].Count
	}
	if r.Filter == nil {
		c.record.Got(id, c.now, uint64(chunk.Position), entries, spans)
		return
	}
	c.reachIf(Filtered, chunk.Count > 0 && chunk.Skipped > 0)
	c.record.GotFiltered(id, c.now, uint64(chunk.Position), uint64(chunk.Next()), numbers(chunk.Positions), entries, spans)
}

func numbers[T ~uint64](list []T) (plain []uint64) {
	for _, n := range list {
		plain = append(plain, uint64(n))
	}
	return plain
}
