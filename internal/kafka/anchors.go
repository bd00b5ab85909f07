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

// anchors has that of each recent producer's next batch. It keeps between one and two times maxAnchors.
type anchors struct {
	mu           sync.Mutex
	newer, older map[anchorKey]anchor
}

func (a *anchors) get(key anchorKey) anchor {
	a.mu.Lock()
	defer a.mu.Unlock()
	if found, ok := a.newer[key]; ok {
		return found
	}
	return a.older[key]
}

// advance ignores the anchor that a retry gives.
func (a *anchors) advance(key anchorKey, next anchor) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if next.token <= max(a.newer[key].token, a.older[key].token) {
		return
	}
	if a.newer == nil || len(a.newer) >= maxAnchors {
		a.newer, a.older = map[anchorKey]anchor{}, a.newer
	}
	a.newer[key] = next
}
