package virtuallog

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/fifo"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// cacheBytes is nearly a second of a log at 150 MB/s. A reader that
	// falls behind by less than that, as when a link hiccups, catches up from memory.
	cacheBytes = 128 << 20
	// What is read for followers that are far behind has room of its own, or a fast replay would flush out the tail.
	historyBytes = 64 << 20
	// Beyond restingBytes, a batch is kept only for cacheTime. A stripe server has only its part of the
	// log, so its room lasts for seconds, and readers that are further apart than this each fetch their own.
	restingBytes = 16 << 20
	cacheTime    = 8 * time.Second
	// cacheOverhead is what a batch costs the cache beyond its bytes.
	cacheOverhead = 256
	// recentBatches is how near the end of the log a read must be to be shared, unless it follows.
	recentBatches = 64
)

// A cache lets all of a node's followers of a log share one read of each batch. It has one reference to each parcel, and
// gives another with each that it returns. It may have batches beyond the commit point, which no caller asks for.
type cache struct {
	room          int // for the tail
	loop          *loop.Loop
	segments      map[uint64]*cachedSegment // by ID
	tail, history queue
}

// A queue is the batches that share some room, oldest first.
type queue struct {
	entries  fifo.Queue[cacheEntry]
	bytes    int
	expiring *loop.Task
}

// A cachedSegment has at least one batch or one load.
type cachedSegment struct {
	batches map[loglet.Offset]*Parcel
	// top is beyond the highest batch that it has had.
	top   loglet.Offset
	loads []*load
}

type cacheEntry struct {
	segment uint64
	parcel  *Parcel
	added   time.Time
}

// A load is a read that is under way. No two of a segment overlap.
type load struct {
	from, to loglet.Offset
	done     loop.Signal
}

// load returns the first batches of a range. If it must read them, and share is set, other
// readers wait for that read and find them here.
func (c *cache) load(t *loop.Task, segment uint64, r loglet.Range, share bool, read func(loglet.Range) ([]*Parcel, error)) ([]*Parcel, error) {
	for {
		if batches := c.get(segment, r); len(batches) > 0 {
			return batches, nil
		}
		other := c.segments[segment].loading(r.From)
		if other == nil && share {
			break
		} else if other == nil {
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
	for _, p := range batches {
		c.add(segment, p, r.Class)
	}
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
func (c *cache) get(segment uint64, r loglet.Range) (batches []*Parcel) {
	s := c.segments[segment]
	for at := r.From; s != nil && at < r.To && s.batches[at] != nil && r.Limit > 0; at++ {
		batches, r.Limit = append(batches, s.batches[at]), r.Limit-s.batches[at].size
		s.batches[at].Buffer.Retain()
	}
	return batches
}

func (c *cache) has(segment uint64, offset loglet.Offset) bool {
	s := c.segments[segment]
	return s != nil && s.batches[offset] != nil
}

// find returns the offset of the batch that holds a position, if it is among the latest here and before end.
func (c *cache) find(segment uint64, p batch.Position, end loglet.Offset) (loglet.Offset, bool) {
	s := c.segments[segment]
	if s == nil {
		return 0, false
	}
	offset := loglet.Offset(sort.Search(int(s.top), func(i int) bool {
		b := s.batches[loglet.Offset(i)]
		return b != nil && b.End.Position > p
	}))
	b := s.batches[offset]
	return offset, offset < end && b != nil && b.Start.Position <= p
}

func (c *cache) segment(id uint64) *cachedSegment {
	if c.segments == nil {
		c.segments = map[uint64]*cachedSegment{}
	}
	if c.segments[id] == nil {
		c.segments[id] = &cachedSegment{batches: map[loglet.Offset]*Parcel{}}
	}
	return c.segments[id]
}

func (c *cache) tidy(id uint64) {
	if s := c.segments[id]; s != nil && len(s.batches)+len(s.loads) == 0 {
		delete(c.segments, id)
	}
}

func (c *cache) add(segment uint64, p *Parcel, class loglet.Class) {
	q, room := &c.tail, c.room
	if class == loglet.History {
		q, room = &c.history, historyBytes
	}
	if s, offset := c.segment(segment), p.Start.Offset; s.batches[offset] == nil {
		p.Buffer.Retain()
		s.batches[offset], s.top = p, max(s.top, offset+1)
		q.entries.Push(cacheEntry{segment, p, c.loop.Now()})
		q.bytes += p.size + cacheOverhead
	}
	for q.bytes > room {
		c.dropOldest(q)
	}
	if q.bytes > restingBytes && !q.expiring.Running() {
		q.expiring = c.loop.Go(func(t *loop.Task) { c.expire(t, q) })
	}
}

func (c *cache) expire(t *loop.Task, q *queue) {
	for q.bytes > restingBytes {
		t.Sleep(cacheTime / 4)
		for q.bytes > restingBytes && t.Since(q.entries.Items()[0].added) > cacheTime {
			c.dropOldest(q)
		}
	}
}

func (c *cache) dropOldest(q *queue) {
	oldest := q.entries.Pop()
	if s, offset := c.segments[oldest.segment], oldest.parcel.Start.Offset; s != nil && s.batches[offset] == oldest.parcel {
		delete(s.batches, offset)
		c.tidy(oldest.segment)
	}
	q.bytes -= oldest.parcel.size + cacheOverhead
	oldest.parcel.Buffer.Release()
}

// dropFrom makes sure that a segment's batches from an offset on are never returned. Their memory goes in its turn.
func (c *cache) dropFrom(segment uint64, offset loglet.Offset) {
	if s := c.segments[segment]; s != nil {
		maps.DeleteFunc(s.batches, func(at loglet.Offset, _ *Parcel) bool { return at >= offset })
		s.top = min(s.top, offset)
		c.tidy(segment)
	}
}

// LimitCache sets the room for the tail, so that a simulation can overflow the cache with little data.
func (ls *Logs) LimitCache(bytes int) { ls.cache.room = bytes }
