package dedup

import (
	"hash/maphash"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A roster makes writers, and finds them by ID. They are made in blocks, since visiting
// 60,000 that are strewn over the heap is one cache miss after another.
type roster struct {
	// A writer's hash picks its shard. An index stops the loop while it doubles, which took 3 ms with 60,000
	// writers in one. The shards are a sixteenth of that, and double at different moments.
	shards [1 << shardBits]index
	count  int
	blocks [][]writer
	room   int     // for so many writers, in all the blocks
	spare  *writer // lists those that are not in use
}

const blockWriters, shardBits = 32, 4

func newRoster() (r roster) {
	for i := range r.shards {
		r.shards[i] = newIndex()
	}
	return r
}

func (r *roster) shard(hash uint64) *index { return &r.shards[hash>>(64-shardBits)] }

func (r *roster) get(id batch.WriterID) *writer {
	hash := hashOf(id)
	return r.shard(hash).get(hash, id)
}

// add makes a writer that has nothing but its ID.
func (r *roster) add(id batch.WriterID) *writer {
	if r.spare == nil {
		block := make([]writer, min(max(r.room, 1), blockWriters)) // Most of 10,000 logs have one writer.
		for i := range block {
			block[i].next, r.spare = r.spare, &block[i]
		}
		r.blocks, r.room = append(r.blocks, block), r.room+len(block)
	}
	w := r.spare
	r.spare, w.next, w.id = w.next, nil, id
	if hash := hashOf(id); r.shard(hash).put(hash, w) {
		r.count++
	}
	return w
}

// free takes back a writer that is in no list.
func (r *roster) free(w *writer) {
	hash := hashOf(w.id)
	r.shard(hash).remove(hash, w)
	r.count--
	*w = writer{next: r.spare}
	r.spare = w
}

// An index finds a table's writers by ID. It is a hash table with linear probing, where Go's
// own map would do but for one thing: a lookup's cache misses can be started ahead of it. See [prefetchGroup].
//
// Nothing may depend on the order of its slots, which differs from one process to the next.
type index struct {
	slots []slot // a power of two of them, at most half in use
	count int
}

type slot struct {
	hash   uint64
	writer *writer // nil if the slot is free
}

// Clients choose their writers' names, so they must not know which collide.
var indexSeed = maphash.MakeSeed()

func hashOf(id batch.WriterID) uint64 { return maphash.Comparable(indexSeed, id) }

func newIndex() index { return index{slots: make([]slot, 2)} }

func (x *index) wrap(i uint64) uint64 { return i & uint64(len(x.slots)-1) }

// place returns the slot that has the writer, or else the free one where it belongs.
func (x *index) place(hash uint64, id batch.WriterID) uint64 {
	i := x.wrap(hash)
	for s := x.slots[i]; s.writer != nil && (s.hash != hash || s.writer.id != id); s = x.slots[i] {
		i = x.wrap(i + 1)
	}
	return i
}

func (x *index) get(hash uint64, id batch.WriterID) *writer { return x.slots[x.place(hash, id)].writer }

// guess returns the writer that has the hash, without reading any writer to make sure.
func (x *index) guess(hash uint64) *writer {
	i := x.wrap(hash)
	for x.slots[i].writer != nil && x.slots[i].hash != hash {
		i = x.wrap(i + 1)
	}
	return x.slots[i].writer
}

// put adds a writer, or replaces the one that has its ID.
func (x *index) put(hash uint64, w *writer) (added bool) {
	if old := x.slots; 2*x.count >= len(old) {
		x.slots = make([]slot, 2*len(old))
		for _, s := range old {
			if s.writer != nil {
				i := x.wrap(s.hash)
				for x.slots[i].writer != nil {
					i = x.wrap(i + 1)
				}
				x.slots[i] = s
			}
		}
	}
	s := &x.slots[x.place(hash, w.id)]
	if added = s.writer == nil; added {
		x.count++
	}
	*s = slot{hash, w}
	return added
}

// remove takes a writer that the index has. Each later writer that had to pass its slot moves back, so no search ends early at the hole.
func (x *index) remove(hash uint64, w *writer) {
	hole := x.place(hash, w.id)
	for i := x.wrap(hole + 1); x.slots[i].writer != nil; i = x.wrap(i + 1) {
		if x.wrap(i-x.slots[i].hash) >= x.wrap(i-hole) {
			x.slots[hole], hole = x.slots[i], i
		}
	}
	x.slots[hole] = slot{}
	x.count--
}
