package auth

import (
	"container/heap"
	"context"
	"time"
)

// A shownKey is the caller of a token that has been shown to this process.
//
// Every node knows all 60,000 tokens, and most are never shown to it. So a token has no context until it is, and none has
// a timer of its own: Go's runtime goes through all of a processor's timers whenever any one of them has been reset.
type shownKey struct {
	Caller
	lapse   context.CancelCauseFunc
	expires time.Time
	place   int // in the keyring's heap, or -1
}

// stands reports whether there is a caller that has not lapsed. One may have lapsed while the keyring had the wrong time.
func (s *shownKey) stands() bool { return s != nil && s.valid.Err() == nil }

// show makes a token's caller. The lock is held.
func (k *Keyring) show(found key) *shownKey {
	s := &shownKey{Caller: Caller{principal: found.principal, grants: found.grants}, expires: found.expires, place: -1}
	s.valid, s.lapse = context.WithCancelCause(context.Background())
	if !s.expires.IsZero() {
		if heap.Push(&k.shown, s); s.place == 0 {
			k.expire(k.Now())
		}
	}
	return s
}

// cutOff ends a caller's calls. The lock is held.
func (k *Keyring) cutOff(s *shownKey, reason error) {
	if s.lapse(reason); s.place >= 0 {
		heap.Remove(&k.shown, s.place)
	}
}

// expire cuts off the callers whose tokens have expired, and sets the timer for the next. The lock is held.
func (k *Keyring) expire(now time.Time) {
	for len(k.shown) > 0 && !now.Before(k.shown[0].expires) {
		k.cutOff(k.shown[0], expired(k.shown[0].expires))
	}
	for now = now.Add(k.Doubt()); len(k.shown) > 0 && !now.Before(k.shown[0].expires); {
		k.cutOff(k.shown[0], ErrTimeInDoubt)
	}
	if len(k.shown) == 0 {
		return
	}
	if k.expiry != nil {
		k.expiry.Stop()
	}
	k.expiry = time.AfterFunc(k.shown[0].expires.Sub(now), func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.expire(k.Now())
	})
}

// shownKeys is a [heap.Interface] with the first to expire at the top.
type shownKeys []*shownKey

func (h shownKeys) Len() int           { return len(h) }
func (h shownKeys) Less(i, j int) bool { return h[i].expires.Before(h[j].expires) }

func (h shownKeys) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *shownKeys) Push(x any) {
	s := x.(*shownKey)
	s.place, *h = len(*h), append(*h, s)
}

func (h *shownKeys) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	s.place, (*h)[last], *h = -1, nil, (*h)[:last]
	return s
}
