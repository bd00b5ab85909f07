package ring

import (
	"math/bits"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
)

// A copy is forgotten once its segment has ended, and its entries may then be trimmed or deleted.
// A busy ring soon writes over them. A quiet one would keep them for good, and bring them back at
// each restart. So it frees their blocks in the table, and then fills those with zeros.

// quietHolds is the most calls of [Ring.Hold] between two of [Ring.Erase] in a quiet ring.
const quietHolds = 64

// A trace has a bit for each block in which a forgotten copy had a record, in some generation up to last.
type trace struct {
	blocks uint32
	last   generation
}

// MayHave returns a test of whether the ring has a copy, or a restart may bring that back.
func (r *Ring) MayHave() func(id uint64) bool {
	r.dropTraces(0)
	return func(id uint64) bool { return !r.loaded || r.copies[id] != nil || r.traces[id].blocks != 0 }
}

// dropTraces forgets what was in the blocks that have been reused, and in some that have been erased.
func (r *Ring) dropTraces(erased uint32) {
	for id, t := range r.traces {
		for block, b := range r.blocks {
			if erased&(1<<block) != 0 || b.generation > t.last {
				t.blocks &^= 1 << block
			}
		}
		if r.traces[id] = t; t.blocks == 0 {
			delete(r.traces, id)
		}
	}
}

// Erase starts to erase the blocks that have had a forgotten copy and have no live batch, if the ring
// is quiet. It is to be called every few seconds. Batches wait meanwhile, and a failure is tried again.
func (r *Ring) Erase() {
	quiet := r.asked-r.askedAtErase <= quietHolds
	if r.askedAtErase = r.asked; !quiet || !r.loaded || r.busy {
		return
	}
	var due uint32
	for block := range r.blocks {
		if r.forgotten&(1<<block) != 0 && r.live[block]+r.readers[block] == 0 {
			due |= 1 << block
		}
	}
	if due == 0 {
		return
	} else if r.current != noBlock && due&(1<<r.current) != 0 {
		r.closeBlock()
	}
	r.busy = true
	file, h := r.file, header{r.label, *r.nextTable(r.size)}
	r.offload(func() error { return eraseBlocks(file, &h, due) }, func(err error) {
		if err == nil {
			r.forgotten &^= due
			r.dropTraces(due)
		}
		r.busy = false
		r.flush()
	})
}

// eraseBlocks first stores a table in which the blocks are free, since zeros in any other are damage.
func eraseBlocks(file disk.File, h *header, blocks uint32) error {
	if _, err := file.WriteAt(h.table.encode(), tableAt); err != nil {
		return err
	} else if err := file.Sync(); err != nil {
		return err
	}
	for ; blocks != 0; blocks &= blocks - 1 {
		start := h.start(bits.TrailingZeros32(blocks))
		if length := min(h.blockBytes, h.size-start); length > 0 {
			if _, err := file.WriteAt(disk.Aligned(length), start); err != nil {
				return err
			}
		}
	}
	return file.Sync()
}
