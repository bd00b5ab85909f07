package server

import (
	"sync"
	"time"
)

// A client whose appends are held hears from this node after two ticks at most.
const heartbeatTick = 10 * time.Millisecond

// heartbeats wakes the streams that owe an answer and have gone quiet. One clock
// serves them all, and runs only while there are any: most appends are answered
// long before a timer of their own would have been needed.
type heartbeats struct {
	mu      sync.Mutex
	owing   map[*appendStream]bool // whether it has been quiet since the last tick
	ticking bool
}

// set says whether a stream owes an answer. One that has just sent is not quiet.
func (h *heartbeats) set(a *appendStream, owing, sent bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !owing {
		delete(h.owing, a)
		return
	}
	if h.owing == nil {
		h.owing = map[*appendStream]bool{}
	}
	h.owing[a] = h.owing[a] && !sent
	if !h.ticking {
		h.ticking = true
		time.AfterFunc(heartbeatTick, h.tick)
	}
}

func (h *heartbeats) tick() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for a, quiet := range h.owing {
		if quiet {
			signal(a.beat)
		}
		h.owing[a] = true
	}
	if h.ticking = len(h.owing) > 0; h.ticking {
		time.AfterFunc(heartbeatTick, h.tick)
	}
}
