package checker

import "iter"

const pageLen = 1 << 16

// A list is a slice that grows without moving, since copying tens of millions of
// records would pause the very clients that are being watched.
type list[T any] struct {
	pages [][]T // all but the last are full
}

func (l *list[T]) len() uint64 {
	if len(l.pages) == 0 {
		return 0
	}
	last := len(l.pages) - 1
	return uint64(last*pageLen + len(l.pages[last]))
}

func (l *list[T]) at(i uint64) *T { return &l.pages[i/pageLen][i%pageLen] }

func (l *list[T]) add(v T) uint64 {
	i := l.len()
	if i%pageLen == 0 {
		// The first page grows as a slice does, to keep short histories small.
		l.pages = append(l.pages, make([]T, 0, min(i, pageLen)))
	}
	l.pages[i/pageLen] = append(l.pages[i/pageLen], v)
	return i
}

func (l *list[T]) all() iter.Seq2[uint64, *T] {
	return func(yield func(uint64, *T) bool) {
		for i := range l.len() {
			if !yield(i, l.at(i)) {
				return
			}
		}
	}
}
