package ring

import (
	"errors"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
)

// Read returns a copy's batches from an offset on, for as long as they follow without a gap, lie
// below to, and fit in limit bytes. It returns at least one, or [disk.ErrAbsent] or [disk.ErrDamaged].
// Only a seal reads, so reads wait in no queue.
func (r *Ring) Read(id uint64, from, to loglet.Offset, limit int, done func([][]byte, error)) {
	r.whenLoaded(func(err error) {
		c := r.copies[id]
		places := c.run(from, to, int64(limit))
		if err == nil && len(places) == 0 {
			err = disk.ErrAbsent
		}
		if err != nil {
			done(nil, err)
			return
		}
		for _, p := range places {
			r.readers[p.block]++
		}
		var batches [][]byte
		file, h := r.file, r.header
		r.offload(func() error {
			for _, p := range places {
				batch, err := readBatch(file, &h, p)
				if err != nil {
					return err
				}
				batches = append(batches, batch)
			}
			return nil
		}, func(err error) {
			for _, p := range places {
				r.readers[p.block]--
			}
			if errors.Is(err, disk.ErrDamaged) {
				c.damaged = true
				if i, ok := c.find(places[len(batches)].offset); ok {
					c.places[i].lost = true // It stays live, so that a restart finds the damage too.
				}
			}
			if len(batches) > 0 {
				err = nil
			}
			done(batches, err)
		})
	})
}

// run returns the places of the batches that [Ring.Read] is to return. The copy may be nil.
func (c *heldCopy) run(from, to loglet.Offset, limit int64) (places []place) {
	if c == nil {
		return nil
	}
	i, _ := c.find(from)
	for _, p := range c.places[i:] {
		if limit -= p.length; p.offset != from+loglet.Offset(len(places)) || p.offset >= to || limit < 0 && len(places) > 0 {
			break
		}
		places = append(places, p)
	}
	return places
}

func readBatch(file disk.File, h *header, p place) ([]byte, error) {
	const pageData = pageSize / sectorSize * sectorData
	position, skip := h.start(p.block)+p.group+p.at/pageData*pageSize, p.at%pageData
	buf := disk.Aligned(sizeOf(skip + p.length))
	if err := disk.ReadPadded(file, buf, position); err != nil {
		return nil, err
	}
	first := skip / sectorData * sectorSize // Damage to an earlier batch in the page does not matter.
	skip %= sectorData
	data := stamp{h.blocks[p.block].generation, p.group}.gather(buf[:0], buf[first:], position+first)
	if int64(len(data)) < skip+p.length {
		return nil, disk.ErrDamaged
	}
	return data[skip : skip+p.length : skip+p.length], nil
}
