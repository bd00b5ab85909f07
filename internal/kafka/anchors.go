package kafka

import (
	"math"
	"sync"
)

// A log that forgets an idle producer keeps a fingerprint, which says how many batches have landed,
// but not with which of Kafka's numbers the next begins. The gateway that sent the last one knows
// that. If the count is still what that gateway left, the batch with that number has not landed.
//
// A topic's producers use the same gateway for as long as it runs. One that finds no anchor is
// barred, so losing anchors costs service and never an answer.

// An anchor says that the batch which begins with a number has a token. The zero value says nothing.
type anchor struct {
	token uint64
	first int32
}

// follows reports whether the anchor's batch comes after b. Kafka's numbers wrap.
func (a anchor) follows(b batch) bool { return (b.first-a.first)&math.MaxInt32 > math.MaxInt32/2 }

type anchorKey struct {
	logID    uint64
	producer int64
	epoch    int16
}

// maxAnchors is several times the producers that a log of the default size remembers.
const maxAnchors = 1 << 17

// anchors has that of each recent producer's next batch, and the dates of its last ones.
type anchors struct {
	next  recent[anchor]
	dates recent[dates]
}

// advance ignores the anchor that a retry gives.
func (a *anchors) advance(key anchorKey, next anchor) {
	a.next.update(key, maxAnchors, func(last anchor) anchor {
		if next.token <= last.token {
			return last
		}
		return next
	})
}

// recent has a value for each producer that has been active lately.
type recent[V any] struct {
	mu           sync.Mutex
	newer, older map[anchorKey]V
}

func (r *recent[V]) get(key anchorKey) V {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.find(key)
}

func (r *recent[V]) find(key anchorKey) V {
	if found, ok := r.newer[key]; ok {
		return found
	}
	return r.older[key]
}

// update keeps the values of between keep and twice as many producers.
func (r *recent[V]) update(key anchorKey, keep int, change func(V) V) {
	r.mu.Lock()
	defer r.mu.Unlock()
	value := change(r.find(key))
	if r.newer == nil || len(r.newer) >= keep {
		r.newer, r.older = map[anchorKey]V{}, r.newer
	}
	r.newer[key] = value
}
