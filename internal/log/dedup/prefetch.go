package dedup

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/process/prefetch"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// With 60,000 writers, the one that appends next is in no cache, and neither are its slot in the index and its neighbours
// in its list. Taken one record at a time, those misses come one after another, and were a quarter of a sequencer's loop.
// A processor can wait for a dozen at once if nothing else comes between them. So the writers of a group
// of records are first fetched in short loops, whose only effect is on the caches.
const prefetchGroup = 32

// prefetch fetches the writers of a group of records, and appends those that it finds to a list.
func (r *roster) prefetch(found []*writer, group []batch.Record) []*writer {
	var hashes [prefetchGroup]uint64
	for i := range group {
		hashes[i] = hashOf(group[i].Writer)
		shard := r.shard(hashes[i])
		prefetch.Of(&shard.slots[shard.wrap(hashes[i])]).Fetch()
	}
	for _, hash := range hashes[:len(group)] {
		if w := r.shard(hash).guess(hash); w != nil {
			prefetch.Of(w).Fetch()
			found = append(found, w)
		}
	}
	return found
}

// prefetchLinked fetches what else changes when these writers remember an append.
func prefetchLinked(writers []*writer) {
	for _, w := range writers {
		if w.prev != nil {
			prefetch.Of(&w.prev.next).Fetch()
		}
		if w.next != nil {
			prefetch.Of(&w.next.prev).Fetch()
		}
		if w.larger != nil {
			prefetch.Of(w.latest(0)).Fetch()
		}
	}
}

func (t *Table) prefetchChanges(group []batch.Record) {
	var room [prefetchGroup]*writer
	prefetchLinked(t.writers.prefetch(room[:0], group))
}

// prefetchOldest is [Table.prefetchChanges] for records that are the draft's oldest decisions.
func (d *Draft) prefetchOldest(group []batch.Record) {
	var room [prefetchGroup]*writer
	oldest, found := d.uncommitted.Items()[:min(len(group), d.uncommitted.Len())], room[:0]
	for _, p := range oldest {
		prefetch.Of(p).Fetch()
	}
	for _, p := range oldest {
		if p.writer != nil {
			prefetch.Of(p.writer).Fetch()
			found = append(found, p.writer)
		}
	}
	prefetchLinked(found)
}

// Prefetch makes it quicker to decide these records soon after.
func (d *Draft) Prefetch(records []batch.Record) {
	var room [prefetchGroup]*writer
	for group := range slices.Chunk(records, prefetchGroup) {
		d.table.writers.prefetch(room[:0], group)
	}
}
