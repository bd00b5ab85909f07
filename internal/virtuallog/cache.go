package virtuallog

import (
	"slices"
	"sort"
	"time"

	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// CacheBytes is nearly a second of a log at 150 MB/s. A reader or another node that
	// falls behind by less than that, as when a link hiccups, catches up from memory.
	CacheBytes = 128 << 20
	// Beyond restingBytes, a batch is kept only for cacheTime.
	restingBytes = 24 << 20
	cacheTime    = 2 * time.Second
	// cacheOverhead is what a batch costs the cache beyond its bytes.
	cacheOverhead = 256
	// recentBatches is how near the end of the log a read must be to be shared, unless it follows.
	recentBatches = 64
)

// A cache lets all of a node's followers of a log share one read of each batch.
type cache struct {
	loop     *loop.Loop
	segments map[uint64]*cachedSegment // by ID
	order    []cacheEntry              // oldest first
	bytes    int
	expiring *loop.Task
}

// A cachedSegment has at least one batch or one load.
type cachedSegment struct {
	batches map[loglet.Offset]batch.Batch
	// top is beyond the highest batch that it has had.
	top   loglet.Offset
	loads []*load
}

type cacheEntry struct {
	segment uint64
	offset  loglet.Offset
	added   time.Time
}

// A load is a read that is under way. No two of a segment overlap.
type load struct {
	from, to loglet.Offset
	done     loop.Signal
}

// load returns the first batches of a range. If it must read them, and share is set, other
// readers wait for that read and find them here. A critical read waits for no other.
func (c *cache) load(t *loop.Task, segment uint64, r loglet.Range, share bool, read func(loglet.Range) ([]batch.Batch, error)) ([]batch.Batch, error) {
	for {
		if batches := c.get(segment, r); len(batches) > 0 {
			return batches, nil
		}
		other := c.segments[segment].loading(r.From)
		if other == nil && share {
			break
		} else if other == nil || r.Class == loglet.Critical {
			return read(r)
		}
		other.done.Wait(t)
	}

	// Readers that lag are at different places, so their ranges overlap in part. Each batch is still read once.
	s := c.segment(segment)
	for at := r.From + 1; at < r.To; at++ {
		if s.batches[at] != nil || s.loading(at) != nil {
			r.To = at
		}
	}
	own := &load{from: r.From, to: r.To}
	s.loads = append(s.loads, own)
	defer func() {
		s.loads = slices.DeleteFunc(s.loads, func(other *load) bool { return other == own })
		c.tidy(segment)
		own.done.Broadcast()
	}()
	batches, err := read(r)
	c.add(segment, batches)
	return batches, err
}

func (s *cachedSegment) loading(offset loglet.Offset) *load {
	if s != nil {
		for _, l := range s.loads {
			if l.from <= offset && offset < l.to {
				return l
			}
		}
	}
	return nil
}

// get returns the first batches of a range, as far as they are here.
func (c *cache) get(segment uint64, r loglet.Range) (batches []batch.Batch) {
	s := c.segments[segment]
	for at := r.From; s != nil && at < r.To && s.batches[at] != nil && r.Limit > 0; at++ {
		batches, r.Limit = append(batches, s.batches[at]), r.Limit-len(s.batches[at])
	}
	return batches
}

// find returns the offset of the batch that holds a position, if it is among the latest here and before end.
func (c *cache) find(segment uint64, p batch.Position, end loglet.Offset) (loglet.Offset, bool) {
	s := c.segments[segment]
	if s == nil {
		return 0, false
	}
	offset := loglet.Offset(sort.Search(int(s.top), func(i int) bool {
		b := s.batches[loglet.Offset(i)]
		return b != nil && b.End().Position > p
	}))
	b := s.batches[offset]
	return offset, offset < end && b != nil && b.Start().Position <= p
}

func (c *cache) segment(id uint64) *cachedSegment {
	if c.segments == nil {
		c.segments = map[uint64]*cachedSegment{}
	}
	if c.segments[id] == nil {
		c.segments[id] = &cachedSegment{batches: map[loglet.Offset]batch.Batch{}}
	}
	return c.segments[id]
}

func (c *cache) tidy(id uint64) {
	if s := c.segments[id]; len(s.batches)+len(s.loads) == 0 {
		delete(c.segments, id)
	}
}

func (c *cache) add(segment uint64, batches []batch.Batch) {
	for _, b := range batches {
		s, offset := c.segment(segment), b.Start().Offset
		if s.batches[offset] == nil {
			s.batches[offset], s.top = b, max(s.top, offset+1)
			c.order, c.bytes = append(c.order, cacheEntry{segment, offset, c.loop.Now()}), c.bytes+len(b)+cacheOverhead
		}
	}
	for c.bytes > CacheBytes {
		c.dropOldest()
	}
	if c.bytes > restingBytes && !c.expiring.Running() {
		c.expiring = c.loop.Go(c.expire)
	}
}

func (c *cache) expire(t *loop.Task) {
	for c.bytes > restingBytes {
		t.Sleep(cacheTime / 4)
		for c.bytes > restingBytes && t.Since(c.order[0].added) > cacheTime {
			c.dropOldest()
		}
	}
}

func (c *cache) dropOldest() {
	oldest := c.order[0]
	s := c.segments[oldest.segment]
	c.order, c.bytes = c.order[1:], c.bytes-len(s.batches[oldest.offset])-cacheOverhead
	delete(s.batches, oldest.offset)
	c.tidy(oldest.segment)
}
