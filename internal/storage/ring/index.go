package ring

import (
	"cmp"
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
)

// An index says where the live records are.
type index struct {
	copies map[uint64]*heldCopy
	// live counts each block's live records, and bytes is the size of all their batches.
	live  [maxBlocks]int
	bytes int64
}

func newIndex() *index { return &index{copies: map[uint64]*heldCopy{}} }

// A heldCopy is what the ring has of one copy.
type heldCopy struct {
	places          []place // in order of offset, and none below covered
	covered, commit loglet.Offset
	// blocks has a bit for each block in which it has had a record.
	blocks uint32
	// damaged is set once a read has found one of its batches damaged.
	damaged bool
}

// A place is where a batch lies: in which block, in the group at which position of that, and among which of the group's bytes.
type place struct {
	offset            loglet.Offset
	block             int
	group, at, length int64
	// lost is set once a read has found the batch damaged.
	lost bool
}

func (x *index) copy(id uint64) *heldCopy {
	c := x.copies[id]
	if c == nil {
		c = new(heldCopy)
		x.copies[id] = c
	}
	return c
}

func (c *heldCopy) find(offset loglet.Offset) (int, bool) {
	return slices.BinarySearchFunc(c.places, offset, func(p place, offset loglet.Offset) int { return cmp.Compare(p.offset, offset) })
}

// add takes in a record that is synced. It is not live if it is covered already, or a repeat.
func (x *index) add(block int, group int64, r record) {
	c := x.copy(r.copy)
	c.commit, c.blocks = max(c.commit, r.commit), c.blocks|1<<block
	if i, repeat := c.find(r.offset); !repeat && r.offset >= c.covered {
		c.places = slices.Insert(c.places, i, place{r.offset, block, group, r.at, int64(len(r.batch)), false})
		x.live[block]++
		x.bytes += int64(len(r.batch))
	}
}

// drop forgets the first n batches of a copy.
func (x *index) drop(c *heldCopy, n int) {
	for _, p := range c.places[:n] {
		x.live[p.block]--
		x.bytes -= p.length
	}
	if c.places = c.places[n:]; len(c.places) == 0 {
		c.places = nil
	}
}

func (c *heldCopy) contents() disk.Contents {
	contents := disk.Contents{Commit: c.commit, Damaged: c.damaged}
	for _, p := range c.places {
		if n := len(contents.Stored); p.lost {
			continue
		} else if n > 0 && contents.Stored[n-1].To == p.offset {
			contents.Stored[n-1].To++
		} else {
			contents.Stored = append(contents.Stored, disk.Range{From: p.offset, To: p.offset + 1})
		}
	}
	return contents
}
