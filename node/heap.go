package node

import (
	"github.com/switchyard-log/switchyard/internal/process/heap"
	"github.com/switchyard-log/switchyard/loop"
)

// An access token keeps about 1.4 KB alive, in small objects that every collection must trace. 60,000 would use
// up most of the room that a busy node has for garbage, and it would collect five times a second.
const heapPerToken = 3 << 10

// allowForTokens raises the heap's bounds in step with the number of access tokens.
func (r *run) allowForTokens(t *loop.Task) {
	var allowed int64
	defer func() { heap.Allow(-allowed) }()
	for ; ; t.Sleep(t.UntilBeat(expiryEvery)) {
		var tokens int
		r.engine.Store.Aside(t, func() { tokens = r.keyring.Len() })
		needed := int64(tokens) * heapPerToken
		heap.Allow(needed - allowed)
		allowed = needed
	}
}
