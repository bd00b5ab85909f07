package server

import (
	"sync"
	"time"
)

// A client whose appends are held hears from this node after so many quiet ticks.
const (
	heartbeatTick = 10 * time.Millisecond
	eagerTicks    = 2
	patientTicks  = 24
)

// heartbeats wakes the streams that owe an answer and have gone quiet. One clock
// serves them all, and runs only while there are any: most appends are answered
// long before a timer of their own would have been needed.
type heartbeats struct {
	mu      sync.Mutex
	owing   map[*appendStream]int // how many ticks it has been quiet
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
		h.owing = map[*appendStream]int{}
	}
	if _, known := h.owing[a]; sent || !known {
		h.owing[a] = 0
	}
	if !h.ticking {
		h.ticking = true
		time.AfterFunc(heartbeatTick, h.tick)
	}
}

func (h *heartbeats) tick() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for a, quiet := range h.owing {
		if quiet++; quiet >= patientTicks || quiet >= eagerTicks && !a.patient.Load() {
			signal(a.beat)
		}
		h.owing[a] = quiet
	}
	if h.ticking = len(h.owing) > 0; h.ticking {
		time.AfterFunc(heartbeatTick, h.tick)
	}
}
