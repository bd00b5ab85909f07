package mvcc

import (
	"iter"
	"sort"
)

// blockLength is how many changes one block of history holds.
const blockLength = 1024

// history is a queue of changes, oldest first. It is kept in blocks because a slice that
// is full gets copied: for a few million changes that held up every write for tens of
// milliseconds. A copy of a history stays as it is while the original only grows.
type history struct {
	blocks []*[blockLength]change
	// first is the index of the oldest change in the first block.
	first, length int
	// spent is the cost of every change ever added.
	spent int64
}

// A change costs the memory that pruning it frees: the version that it replaced.
type change struct {
	*version
	spentBefore int64
}

func (h *history) at(i int) *change {
	i += h.first
	return &h.blocks[i/blockLength][i%blockLength]
}

func (h *history) add(v *version, cost int64) {
	if h.first+h.length == len(h.blocks)*blockLength {
		h.blocks = append(h.blocks, new([blockLength]change))
	}
	*h.at(h.length) = change{v, h.spent}
	h.length++
	h.spent += cost
}

// startsBefore reports whether there is a change older than a revision.
func (h *history) startsBefore(revision int64) bool {
	return h.length > 0 && h.at(0).modified < revision
}

func (h *history) takeOldest() *version {
	v := h.at(0).version
	*h.at(0) = change{}
	h.length--
	h.first++
	if h.first == blockLength {
		h.blocks, h.first = dropFirst(h.blocks), 0
	}
	return v
}

// index is that of the first change at or after a revision.
func (h *history) index(revision int64) int {
	return sort.Search(h.length, func(i int) bool { return h.at(i).modified >= revision })
}

// from yields the changes from index i on.
func (h history) from(i int) iter.Seq[*version] {
	return func(yield func(*version) bool) {
		for i := i; i < h.length && yield(h.at(i).version); i++ {
		}
	}
}

// costFrom is the cost of the changes from index i on.
func (h *history) costFrom(i int) int64 {
	if i == h.length {
		return 0
	}
	return h.spent - h.at(i).spentBefore
}
