package ring

import (
	"errors"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
)

// claim opens the file, and adds an incarnation to its label. A file without a sound header is begun again,
// and so answers for no earlier incarnation.
//
// The label is synced before the scan, which may take long, so that the ring can answer for an incarnation that soon dies.
// That sync also makes durable whatever a killed process had written.
func claim(fs disk.FS, incarnation uint64, blockBytes int64) (file disk.File, h header, err error) {
	if file, err = fs.Create(fileName); err != nil {
		return nil, h, err
	}
	h, ok, err := readHeader(file)
	if err == nil && !ok {
		h = header{label{blockBytes: blockBytes}, table{size: blocksAt}}
		// The generations begin again too, so no sector of the old ones may be left.
		if err = file.Truncate(0); err == nil {
			err = file.Sync()
		}
	}
	if err == nil {
		h.admit(incarnation)
		err = writeHeader(file, &h)
	}
	if err == nil {
		err = fs.SyncDir()
	}
	if err != nil {
		return nil, h, errors.Join(err, file.Close())
	}
	return file, h, nil
}

func readHeader(file disk.File) (h header, ok bool, err error) {
	buf := disk.Aligned(blocksAt)
	if err := disk.ReadPadded(file, buf, 0); err != nil {
		return h, false, err
	}
	return decodeHeader(buf)
}

func writeHeader(file disk.File, h *header) error {
	buf := disk.Aligned(blocksAt)
	copy(buf[labelAt:], h.label.encode())
	copy(buf[tableAt:], h.table.encode())
	if _, err := file.WriteAt(buf, 0); err != nil {
		return err
	}
	return file.Sync()
}

// scan calls found for each record in the blocks that the table does not list as free, and changes nothing on the disk.
// It makes h say what it has found: where each block ends, and which incarnations have lost a batch.
func scan(file disk.File, h *header, found func(block int, group int64, r record)) error {
	size, err := file.Size()
	if err != nil {
		return err
	}
	var buf []byte
	for i := range h.blocks {
		b, start := &h.blocks[i], h.start(i)
		if b.generation == 0 {
			continue
		}
		if buf == nil {
			buf = disk.Aligned(h.blockBytes)
		}
		data := buf[:max(0, min(h.blockBytes, roundUp(size)-start))]
		if err := disk.ReadPadded(file, data, start); err != nil {
			return err
		}
		cutShort := b.open && size < min(h.size, start+h.blockBytes)
		if g := b.generation; !scanBlock(b, data, start, func(group int64, r record) { found(i, group, r) }) || cutShort {
			h.disown(g)
		}
	}
	h.size = min(h.size, size&^(pageSize-1))
	return nil
}

// scanBlock reports whether a block, which was read at start, has all that was synced in it. It closes the block where its last whole group ends.
//
// Only the last group of the open block can be torn, and then none of it was acknowledged. So a flaw is damage if the
// table or a later group proves it synced, or if its group has a sector that no tear could have left.
func scanBlock(b *extent, data []byte, start int64, found func(group int64, r record)) (intact bool) {
	proven := b.end
	for at := int64(0); at < int64(len(data)); at += sectorSize {
		switch s, _ := stampOf(data[at:], start+at); {
		case s.generation > b.generation:
			// The block was free, and the power failed as it was reused, before the table had reached the disk.
			*b = extent{}
			return true
		case s.generation == b.generation && b.open:
			proven = max(proven, s.group)
		}
	}
	if !b.open {
		data = data[:min(b.end&^(pageSize-1), int64(len(data)))]
	}
	end, gap := int64(0), false
	for at := int64(0); at < int64(len(data)); {
		records, size := stamp{b.generation, at}.decodeGroup(data[at:], start+at)
		if size == 0 {
			at += pageSize
			continue
		}
		for _, r := range records {
			found(at, r)
		}
		gap = gap || at > end
		at += size
		end = at
	}
	intact = !gap && end >= proven && !(b.open && showsDamage(data[end:], stamp{b.generation, end}, start+end))
	b.end, b.open = end, false
	return intact
}

// showsDamage reports whether the group that would begin data, which was read at position, has a sector that is not sound.
func showsDamage(data []byte, s stamp, position int64) bool {
	for at, size := 0, min(sectorSize, len(data)); at < size; at += sectorSize {
		found, sound := stampOf(data[at:], position+int64(at))
		if !sound {
			return true
		} else if at == 0 && found == s {
			size = min(int(le.Uint32(data)), len(data))
		}
	}
	return false
}

// load opens and scans the file, unless that is under way, and then calls those who wait. After a failure the next use tries again.
func (r *Ring) load() {
	if r.loading {
		return
	}
	r.loading = true
	file, h, opts := r.file, r.header, r.opts
	found := newIndex()
	watch := r.watch()
	r.offload(func() (err error) {
		if file == nil {
			err = watch.Time(func() (err error) {
				file, h, err = claim(r.fs, r.incarnation, opts.BlockBytes)
				return err
			})
			if r.opened = file; err != nil {
				return err
			}
		}
		scanned := h
		if err := scan(file, &scanned, found.add); err != nil {
			return err
		}
		if scanned.label != h.label { // The damage must be on record before its block is reused.
			if err := writeHeader(file, &header{scanned.label, h.table}); err != nil {
				return err
			}
		}
		h = scanned
		return nil
	}, func(err error) {
		r.loading, r.loaded, r.stopwatch = false, err == nil, nil
		if r.file, r.header = file, h; err == nil {
			r.index, r.generation = found, generation(h.boot)<<32
		} else {
			err = r.fail(err)
		}
		waiting := r.waiting
		r.waiting = nil
		for _, f := range waiting {
			f(err)
		}
	})
}

// whenLoaded calls f once the index says what the file holds, or that has failed.
func (r *Ring) whenLoaded(f func(error)) {
	if r.loaded {
		f(nil)
		return
	}
	r.waiting = append(r.waiting, f)
	r.load()
}
