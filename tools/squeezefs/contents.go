package main

import (
	"slices"
	"sort"
	"sync"
)

// contents are the bytes of one file. The methods are safe for concurrent use.
type contents struct {
	mu sync.RWMutex
	// extents are in order and do not overlap. What lies between them is zeros.
	extents []extent
	size    int64
}

// An extent is a part of a chunk. No chunk is ever changed.
type extent struct {
	at         int64
	size, skip int32
	chunk      []byte
}

func (e extent) end() int64 { return e.at + int64(e.size) }

// between returns the indexes of the extents that have a byte in a range.
func (c *contents) between(from, to int64) (i, j int) {
	return sort.Search(len(c.extents), func(i int) bool { return c.extents[i].end() > from }),
		sort.Search(len(c.extents), func(i int) bool { return c.extents[i].at >= to })
}

// replace removes a range that is not empty, and puts some extents there.
func (c *contents) replace(from, to int64, with []extent) {
	i, j := c.between(from, to)
	if i < j {
		if e := c.extents[i]; e.at < from {
			with = slices.Insert(with, 0, extent{e.at, int32(from - e.at), e.skip, e.chunk})
		}
		if e := c.extents[j-1]; e.end() > to {
			with = append(with, extent{to, int32(e.end() - to), e.skip + int32(to-e.at), e.chunk})
		}
	}
	c.extents = slices.Replace(c.extents, i, j, with...)
}

// write returns by how much the file has grown.
func (c *contents) write(data []byte, at int64) (growth int64) {
	if len(data) == 0 {
		return 0
	}
	var written []extent
	end := at
	for part := range slices.Chunk(data, maxChunk) {
		written = append(written, extent{at: end, size: int32(len(part)), chunk: encode(part, end)})
		end += int64(len(part))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.replace(at, end, written)
	growth = max(0, end-c.size)
	c.size += growth
	return growth
}

// truncate returns by how much the file has grown, which may be negative.
func (c *contents) truncate(size int64) (growth int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if size < c.size {
		c.replace(size, c.size, nil)
	}
	growth, c.size = size-c.size, size
	return growth
}

// read returns as much of buf as the file could fill.
func (c *contents) read(buf []byte, at int64) []byte {
	c.mu.RLock()
	defer c.mu.RUnlock()
	end, done := min(at+int64(len(buf)), c.size), at
	if end <= at {
		return nil
	}
	i, j := c.between(at, end)
	for _, e := range c.extents[i:j] {
		origin, from := e.at-int64(e.skip), max(e.at, at)
		clear(buf[done-at : from-at])
		done = min(e.end(), end)
		decode(buf[from-at:done-at], e.chunk, origin, int(from-origin))
	}
	clear(buf[done-at : end-at])
	return buf[:end-at]
}

func (c *contents) length() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.size
}
