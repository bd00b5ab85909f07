package virtuallog

import (
	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	cacheBytes = 24 << 20
	// cacheOverhead is what a batch costs the cache beyond its bytes.
	cacheOverhead = 256
	// recentBatches is how near the end of the log a read must be to be shared.
	recentBatches = 64
)

// A cache lets all of a node's readers of a log's tail share one read of each batch.
type cache struct {
	batches map[cacheKey]batch.Batch
	order   []cacheKey // oldest first
	bytes   int
	loading map[cacheKey]*loop.Signal
}

type cacheKey struct {
	segment uint64
	offset  loglet.Offset
}

// load returns the first batches of a range. If it must read them, and share is set, other
// readers wait for that read and find them here. A critical read waits for no other.
func (c *cache) load(t *loop.Task, segment uint64, r loglet.Range, share bool,
	read func() ([]batch.Batch, error),
) ([]batch.Batch, error) {
	key := cacheKey{segment, r.From}
	for c.loading[key] != nil && r.Class != loglet.Critical {
		c.loading[key].Wait(t)
	}
	var batches []batch.Batch
	for at := key; at.offset < r.To && c.batches[at] != nil && r.Limit > 0; at.offset++ {
		batches, r.Limit = append(batches, c.batches[at]), r.Limit-len(c.batches[at])
	}
	if len(batches) > 0 {
		return batches, nil
	}
	if !share || c.loading[key] != nil {
		return read()
	}

	if c.batches == nil {
		c.batches, c.loading = map[cacheKey]batch.Batch{}, map[cacheKey]*loop.Signal{}
	}
	loaded := new(loop.Signal)
	c.loading[key] = loaded
	defer func() {
		delete(c.loading, key)
		loaded.Broadcast()
	}()
	batches, err := read()
	for i, b := range batches {
		c.add(cacheKey{segment, r.From + loglet.Offset(i)}, b)
	}
	return batches, err
}

func (c *cache) add(key cacheKey, b batch.Batch) {
	if c.batches[key] != nil {
		return
	}
	c.batches[key], c.order = b, append(c.order, key)
	for c.bytes += len(b) + cacheOverhead; c.bytes > cacheBytes; c.order = c.order[1:] {
		c.bytes -= len(c.batches[c.order[0]]) + cacheOverhead
		delete(c.batches, c.order[0])
	}
}
