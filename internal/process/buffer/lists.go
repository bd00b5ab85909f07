package buffer

import (
	"math/bits"
	"sync"
)

// Lists is a pool of slices, for those that one goroutine fills and another finishes with. The zero value is ready.
// Each power of two has a pool of its own, or a small list would often take the room that a large one needs.
type Lists[T any] [bits.UintSize]sync.Pool

// Get returns a list of n items, which may hold anything.
func (l *Lists[T]) Get(n int) *[]T {
	class := bits.Len(uint(max(n, 1) - 1))
	list, _ := l[class].Get().(*[]T)
	if list == nil {
		list = new(make([]T, 1<<class))
	}
	*list = (*list)[:n]
	return list
}

// Put takes back what Get returned. Nobody may touch the items afterwards.
func (l *Lists[T]) Put(list *[]T) {
	if poisoning {
		clear(*list)
	}
	l[bits.TrailingZeros(uint(cap(*list)))].Put(list)
}
