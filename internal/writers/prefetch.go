package writers

import "github.com/switchyard-log/switchyard/internal/batch"

// With 60,000 writers, the one that appends next is in no cache, and neither are its neighbours in its list. Taken
// one record at a time, those misses come one after another, and were a quarter of a sequencer's loop.
// A processor can wait for a dozen at once if nothing else comes between them. So the writers of a group
// of records are first read in short loops, whose only effect is on the caches.
const prefetchGroup = 32

// lookUp returns the writers of a group of records, with nil for those that the table lacks.
func (t *Table) lookUp(group []batch.Record) (found [prefetchGroup]*writer) {
	for i := range group {
		found[i] = t.writers[group[i].Writer]
	}
	touch(found[:len(group)], false)
	return found
}

// touch reads each cache line of the writers, or else of what they point to. It has a result, and is not inlined, so that the compiler keeps the reads.
//
//go:noinline
func touch(writers []*writer, beyond bool) (sum uint64) {
	for _, w := range writers {
		switch {
		case w == nil:
		case !beyond:
			sum += uint64(w.id[0]) + w.first + uint64(w.longest)
		default:
			if w.prev != nil && w.prev.next == w && w.next != nil && w.next.prev == w {
				sum++
			}
			if len(w.answers) > 0 {
				sum += w.answers[len(w.answers)-1].value
			}
		}
	}
	return sum
}

// Prefetch makes it quicker to decide these records soon after.
func (d *Draft) Prefetch(records []batch.Record) {
	for ; len(records) > 1; records = records[min(len(records), prefetchGroup):] {
		d.table.lookUp(records[:min(len(records), prefetchGroup)])
	}
}
