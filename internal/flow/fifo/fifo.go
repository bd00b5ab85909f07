// Package fifo is a first-in, first-out queue that makes no garbage while items pass through it.
package fifo

// idleItems is the most room that an empty queue keeps. A queue that has had a burst gives the rest back.
const idleItems = 1024

// A Queue keeps its items side by side in one array, and moves them to its start when they reach its end.
// The zero value is an empty queue.
type Queue[T any] struct {
	// IdleItems, if larger than the usual, is the most room that this queue keeps while it is empty.
	IdleItems int

	array []T
	head  int // the items before this one have left
}

// Len is how many items there are.
func (q *Queue[T]) Len() int { return len(q.array) - q.head }

// Items returns the items, oldest first. The slice is valid until the queue next changes.
func (q *Queue[T]) Items() []T { return q.array[q.head:] }

// Push adds an item at the end.
func (q *Queue[T]) Push(item T) {
	if len(q.array) == cap(q.array) && q.head > 0 && q.head >= q.Len() {
		n := copy(q.array, q.Items())
		clear(q.array[n:])
		q.array, q.head = q.array[:n], 0
	}
	q.array = append(q.array, item)
}

// Pop removes and returns the oldest item. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	var none T
	item := q.array[q.head]
	q.array[q.head] = none
	if q.head++; q.head == len(q.array) {
		if q.array, q.head = q.array[:0], 0; cap(q.array) > max(idleItems, q.IdleItems) {
			q.array = nil
		}
	}
	return item
}
