package chain

import (
	"encoding/json"
	"errors"
	"iter"
	"slices"
)

// Segments is an immutable list of segments with consecutive numbers. It is a binary
// trie on those numbers, and an edit copies one path of it. So a change to a long
// chain costs little more than one to a short chain, and so does finding what changed.
type Segments struct {
	root   *branch
	height int // the numbers are below 1<<height
	first  uint64
	last   *Segment
}

// A branch has a segment at height zero, and children above that.
type branch struct {
	children [2]*branch
	segment  *Segment
	size     size // of the sealed segments under it
}

// A size counts the bytes of batches, and the space that they take: see [Segment.Footprint].
type size struct{ bytes, footprint uint64 }

// Len is how many segments there are.
func (l Segments) Len() int {
	if l.last == nil {
		return 0
	}
	return int(l.last.Number-l.first) + 1
}

// At returns the segment at an index, which must be below Len.
func (l Segments) At(i int) *Segment {
	number, b := l.first+uint64(i), l.root
	if number == l.last.Number {
		return l.last
	}
	for h := l.height - 1; h >= 0; h-- {
		b = b.children[number>>h&1]
	}
	return b.segment
}

// All yields the segments in order.
func (l Segments) All() iter.Seq[*Segment] { return l.ChangedSince(Segments{}) }

// ChangedSince yields in order those that another list of the same log does not have, as they are in this one. The other is usually earlier.
func (l Segments) ChangedSince(old Segments) iter.Seq[*Segment] {
	return func(yield func(*Segment) bool) { l.grown(old.height).root.differences(old.grown(l.height).root, yield) }
}

// Bytes is the size of the sealed segments.
func (l Segments) Bytes() uint64 { return l.root.total().bytes }

// Footprint is the sum of the sealed segments' [Segment.Footprint].
func (l Segments) Footprint() uint64 { return l.root.total().footprint }

// footprintAfter is the footprint of the sealed segments that follow the one with a number.
func (l Segments) footprintAfter(number uint64) (bytes uint64) {
	for b, h := l.root, l.height-1; h >= 0; h-- {
		if number>>h&1 == 0 {
			bytes += b.children[1].total().footprint
		}
		b = b.children[number>>h&1]
	}
	return bytes
}

// with replaces a segment, or adds the next.
func (l Segments) with(s *Segment) Segments {
	for s.Number>>l.height > 0 {
		l = l.grown(l.height + 1)
	}
	if l.last == nil {
		l.first = s.Number
	}
	if l.last == nil || s.Number >= l.last.Number {
		l.last = s
	}
	l.root = l.root.with(s, l.height)
	return l
}

// from drops the segments before one that the list has.
func (l Segments) from(number uint64) Segments {
	if number > l.first {
		l.root, l.first = l.root.from(number, l.height), number
	}
	return l
}

func (l Segments) grown(height int) Segments {
	for ; l.height < height; l.height++ {
		l.root = join([2]*branch{l.root})
	}
	return l
}

func join(children [2]*branch) *branch {
	if children == [2]*branch{} {
		return nil
	}
	left, right := children[0].total(), children[1].total()
	return &branch{children: children, size: size{left.bytes + right.bytes, left.footprint + right.footprint}}
}

func (b *branch) total() size {
	if b == nil {
		return size{}
	}
	return b.size
}

func (b *branch) split() [2]*branch {
	if b == nil {
		return [2]*branch{}
	}
	return b.children
}

func (b *branch) with(s *Segment, height int) *branch {
	if height == 0 {
		leaf := &branch{segment: s}
		if s.End != nil {
			leaf.size = size{s.End.Bytes, s.Footprint(*s.End)}
		}
		return leaf
	}
	children, side := b.split(), s.Number>>(height-1)&1
	children[side] = children[side].with(s, height-1)
	return join(children)
}

func (b *branch) from(number uint64, height int) *branch {
	if height == 0 {
		return b
	}
	children, side := b.children, number>>(height-1)&1
	children[side] = children[side].from(number, height-1)
	if side == 1 {
		children[0] = nil
	}
	return join(children)
}

func (b *branch) differences(old *branch, yield func(*Segment) bool) bool {
	switch {
	case b == nil || b == old:
		return true
	case b.segment != nil:
		return yield(b.segment)
	}
	was := old.split()
	return b.children[0].differences(was[0], yield) && b.children[1].differences(was[1], yield)
}

// MarshalJSON writes an array.
func (l Segments) MarshalJSON() ([]byte, error) { return json.Marshal(slices.Collect(l.All())) }

// UnmarshalJSON reads one.
func (l *Segments) UnmarshalJSON(text []byte) error {
	var all []*Segment
	if err := json.Unmarshal(text, &all); err != nil {
		return err
	}
	*l = Segments{}
	for _, s := range all {
		if s == nil || l.last != nil && s.Number != l.last.Number+1 {
			return errors.New("the segments are not consecutive")
		}
		*l = l.with(s)
	}
	return nil
}
