package disk

import "github.com/switchyard-log/switchyard/loglet"

// A cache keeps the batches most recently written to a store, by reference.
// Files bypass the page cache, so this is what readers at the tail are served from.
type cache struct {
	entries []cacheEntry // oldest first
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
	batches [][]byte
}

// cachedOverhead is roughly what it takes to keep track of a batch.
const cachedOverhead = 64

func (c *cache) add(r *recent, from loglet.Offset, batches [][]byte, maxBytes int64) {
	to, cachedTo := from+loglet.Offset(len(batches)), r.from+loglet.Offset(len(r.batches))
	switch {
	case len(batches) == 0 || to <= cachedTo:
		return
	case from > cachedTo:
		*r = recent{from: from}
	default:
		batches = batches[cachedTo-from:]
	}
	r.batches = append(r.batches, batches...)
	entry := cacheEntry{recent: r, to: to}
	for _, batch := range batches {
		entry.bytes += int64(len(batch)) + cachedOverhead
	}
	c.entries = append(c.entries, entry)
	for c.bytes += entry.bytes; c.bytes > maxBytes; {
		oldest := shift(&c.entries)
		c.bytes -= oldest.bytes
		for r := oldest.recent; len(r.batches) > 0 && r.from < oldest.to; r.from++ {
			shift(&r.batches)
		}
	}
}

// at returns the cached batches from offset from on.
func (r *recent) at(from loglet.Offset) [][]byte {
	if from < r.from || from-r.from >= loglet.Offset(len(r.batches)) {
		return nil
	}
	return r.batches[from-r.from:]
}
