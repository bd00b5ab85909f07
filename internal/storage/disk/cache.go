package disk

import (
	"github.com/switchyard-log/switchyard/internal/flow/fifo"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/loglet"
)

// A cache keeps the batches most recently written to a store, by reference.
// Files bypass the page cache, so this is what readers at the tail are served from.
type cache struct {
	entries fifo.Queue[cacheEntry]
	bytes   int64
}

// A cacheEntry is one write's share of the cache.
type cacheEntry struct {
	recent *recent
	to     loglet.Offset
	bytes  int64
}

// recent is one copy's part of the cache: its highest consecutive batches.
// Writes that fill a hole below them are for old readers, and are not kept.
type recent struct {
	from    loglet.Offset
	batches fifo.Queue[[]byte]
	// holders has a reference for each batch, to the buffer that it lies in.
	holders fifo.Queue[*buffer.Buffer]
}

// cachedOverhead is roughly what it takes to keep track of a batch.
const cachedOverhead = 64

func (c *cache) add(r *recent, w *write, maxBytes int64) {
	batches, to, cachedTo := w.batches, w.from+loglet.Offset(len(w.batches)), r.end()
	switch {
	case len(batches) == 0 || to <= cachedTo:
		return
	case w.from > cachedTo:
		r.dropBelow(cachedTo)
		r.from = w.from
	default:
		batches = batches[cachedTo-w.from:]
	}
	entry := cacheEntry{recent: r, to: to}
	for _, batch := range batches {
		r.batches.Push(batch)
		r.holders.Push(w.holder.Retain())
		entry.bytes += int64(len(batch)) + cachedOverhead
	}
	c.entries.Push(entry)
	for c.bytes += entry.bytes; c.bytes > maxBytes; {
		oldest := c.entries.Pop()
		c.bytes -= oldest.bytes
		oldest.recent.dropBelow(oldest.to)
	}
}

// Evict drops a copy's batches from memory, whether they were written or read lately. The next reads then show what is on the disk.
func (s *Store) Evict(id uint64) {
	if c := s.copies[id]; c != nil {
		c.recent.dropBelow(c.recent.end())
		s.pieces.evict(c)
	}
}

func (r *recent) end() loglet.Offset { return r.from + loglet.Offset(r.batches.Len()) }

func (r *recent) dropBelow(offset loglet.Offset) {
	for ; r.batches.Len() > 0 && r.from < offset; r.from++ {
		r.batches.Pop()
		r.holders.Pop().Release()
	}
	if r.batches.Len() == 0 {
		*r = recent{from: r.from} // Most copies are never written again.
	}
}

// has reports whether the batch at an offset is cached.
func (r *recent) has(offset loglet.Offset) bool { return r.from <= offset && offset < r.end() }
