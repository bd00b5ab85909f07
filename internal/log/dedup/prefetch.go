package dedup

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// With 60,000 writers, the one that appends next is in no cache, and neither are its slot in the index and its neighbours
// in its list. Taken one record at a time, those misses come one after another, and were a quarter of a sequencer's loop.
// A processor can wait for a dozen at once if nothing else comes between them. So the writers of a group
// of records are first read in short loops, whose only effect is on the caches.
const prefetchGroup = 32

// prefetch reads the writers of a group of records and, if they are about to change, what they point to.
// It has a result, and is not inlined, so that the compiler keeps the reads.
//
//go:noinline
func (r *roster) prefetch(group []batch.Record, changing bool) (sum uint64) {
	var (
		hashes [prefetchGroup]uint64
		room   [prefetchGroup]*writer
		found  = room[:0]
	)
	for i := range group {
		hashes[i] = hashOf(group[i].Writer)
	}
	for _, hash := range hashes[:len(group)] {
		shard := r.shard(hash)
		sum += shard.slots[shard.wrap(hash)].hash
	}
	for _, hash := range hashes[:len(group)] {
		if w := r.shard(hash).guess(hash); w != nil {
			found = append(found, w)
		}
	}
	for _, w := range found {
		sum += uint64(w.id[0]) + w.room[1].value + w.room[3].value + w.stoppedBelow // one from each of its cache lines
	}
	for _, w := range found {
		if changing && w.prev != nil && w.prev.next == w && w.next != nil && w.next.prev == w {
			sum++
		}
		if changing && w.larger != nil {
			sum += w.latest(0).value
		}
	}
	return sum
}

// Prefetch makes it quicker to decide these records soon after.
func (d *Draft) Prefetch(records []batch.Record) {
	for group := range slices.Chunk(records, prefetchGroup) {
		d.table.writers.prefetch(group, false)
		d.pending.prefetch(group, false)
	}
}
