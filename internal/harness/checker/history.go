// Package checker records what clients sent to a cluster and what they got
// back, and checks that record against Switchyard's promises.
//
// It has no clock, socket or goroutine of its own, and knows nothing of how the
// cluster works, so real clients and simulated ones record into it alike. Times
// are the caller's, on one clock; two equal times are taken to be concurrent.
//
// A history is checked once its cluster has healed. By then every call must
// have ended, if only with the caller giving up (any error without a code), and
// every log must have been read to its tail.
package checker

import (
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sync"
	"time"
)

// never is the end of a call that has not ended.
const never = time.Duration(math.MaxInt64)

// A History is the record of one run. It is safe for concurrent use.
type History struct {
	mu       sync.Mutex
	logs     []*Log
	events   []Event
	reported []Violation
	probed   []Promise
}

// An Event is something done to the cluster. It explains a history, and is not checked.
type Event struct {
	Kind         string
	Text         string
	Began, Ended time.Duration
}

// Log returns the record of the named log, which starts empty.
func (h *History) Log(name string) *Log {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, l := range h.logs {
		if l.name == name {
			return l
		}
	}
	l := &Log{name: name, salt: crc32.Checksum([]byte(name), castagnoli)}
	l.Conditions = map[AppendID]condition{}
	h.logs = append(h.logs, l)
	return l
}

// Note records an event.
func (h *History) Note(e Event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.events = append(h.events, e)
}

// Events returns the events in the order noted.
func (h *History) Events() []Event {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.events[:len(h.events):len(h.events)]
}

// Violate records a broken promise that no log's record can show, such as a
// node that crashed by itself.
func (h *History) Violate(p Promise, at time.Duration, format string, args ...any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.reported = append(h.reported, Violation{Promise: p, At: at, Detail: fmt.Sprintf(format, args...)})
}

// Probe records that a promise which no log's record can show has been put to the test.
func (h *History) Probe(p Promise) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.Contains(h.probed, p) {
		h.probed = append(h.probed, p)
	}
}

// Waits calls f with the send time and the wait of every append that has ended.
func (h *History) Waits(f func(sent, wait time.Duration)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, l := range h.logs {
		l.mu.Lock()
		for _, a := range l.appends.all() {
			if a.Ended != never {
				f(a.Began, a.Ended-a.Began)
			}
		}
		l.mu.Unlock()
	}
}
