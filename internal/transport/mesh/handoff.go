package mesh

import "sync"

// A handoff passes items to the loop in batches, with one post for each batch and no garbage.
type handoff[T any] struct {
	postToLoop func(func())
	run        func()

	mu           sync.Mutex
	items, spare []T
	posted       bool
}

// newHandoff returns a handoff that gives its batches to take, which must not keep the slice.
func newHandoff[T any](post func(func()), take func([]T)) *handoff[T] {
	h := &handoff[T]{postToLoop: post}
	h.run = func() {
		h.mu.Lock()
		batch := h.items
		h.items, h.spare, h.posted = h.spare, nil, false
		h.mu.Unlock()
		take(batch)
		clear(batch)
		h.mu.Lock()
		h.spare = batch[:0]
		h.mu.Unlock()
	}
	return h
}

func (h *handoff[T]) add(item T) {
	h.mu.Lock()
	h.items = append(h.items, item)
	h.mu.Unlock()
}

// post has the loop take all that has been added, and whatever more is added until then.
func (h *handoff[T]) post() {
	h.mu.Lock()
	due := !h.posted && len(h.items) > 0
	h.posted = h.posted || due
	h.mu.Unlock()
	if due {
		h.postToLoop(h.run)
	}
}
