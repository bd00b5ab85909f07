package controller

import (
	"container/list"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// When a node with a thousand logs is lost, all of them need a handover at once. If they all started, they would
// share the processors, miss their timeouts together, and start again without end. So a node runs only a few at
// a time, each in a slot, and the others wait in line. journal/many-logs.md has the measurements.

// An urgency says which line a piece of work waits in. The most urgent comes first.
type urgency int

const (
	// awaited is a handover of a log that has stopped while it is in use.
	awaited urgency = iota
	// pressing is the first attempt for an idle log that has stopped, for a swap, or for a full segment.
	pressing
	// routine is everything else, such as replacing a replica or preparing a standby.
	routine
	urgencies
)

// Work starts while fewer slots than its limit are taken, by work of any urgency.
// So less urgent work never takes the last slots, and it yields while more urgent work is plentiful.
var slotLimits = [urgencies]int{awaited: 24, pressing: 16, routine: 8}

const (
	// Work that has run for a slotLease is overdue. It goes on, but gives up its slot, so that
	// a few handovers which wait for a timeout do not hold up the others.
	slotLease = 250 * time.Millisecond
	// If much is overdue, the cluster is probably overloaded, and more work would make that worse.
	// So the lease grows by one slotLease for every overduePerLease that are overdue in the same line.
	overduePerLease = 8
)

// slots bounds the handovers, and the preparations for them, that one node runs at once.
type slots struct {
	loop  *loop.Loop
	lines [urgencies]line
	// called is the ticket whose turn it is, while its callback runs.
	called *ticket
	alarm  loop.Alarm
}

type line struct {
	waiting        list.List // of *ticket, oldest first
	taken, overdue int
}

// A ticket is one log's place in a line.
type ticket struct {
	// onTurn is called when there is a slot for the log. It calls [slots.admit] again, if the work is still needed.
	onTurn func()
	line   *line
	place  *list.Element
}

// admit reports whether work may start now. If not, the ticket waits in line, and keeps any place that it has there.
func (s *slots) admit(t *ticket, u urgency) bool {
	l := &s.lines[u]
	if s.hasRoom(u) && (l.waiting.Len() == 0 || s.called == t) {
		t.withdraw()
		return true
	}
	if t.line != l {
		t.withdraw()
		t.line, t.place = l, l.waiting.PushBack(t)
	}
	return false
}

// withdraw takes the ticket out of its line, if it is in one.
func (t *ticket) withdraw() {
	if t.line != nil {
		t.line.waiting.Remove(t.place)
		t.line, t.place = nil, nil
	}
}

// hasRoom always allows each line one slot, so that no amount of more urgent work can starve it.
func (s *slots) hasRoom(u urgency) bool {
	taken := 0
	for i := range s.lines {
		taken += s.lines[i].taken
	}
	return taken < slotLimits[u] || s.lines[u].taken == 0
}

// take counts work as running until release is called, which may be done more than once.
func (s *slots) take(u urgency) (release func()) {
	l := &s.lines[u]
	l.taken++
	counter := &l.taken
	stop := s.loop.After(slotLease*time.Duration(1+l.overdue/overduePerLease), func() {
		l.taken--
		l.overdue++
		counter = &l.overdue
		s.alarm.Set(s.loop, 0, s.callNext)
	})
	return func() {
		if counter != nil {
			stop()
			*counter--
			counter = nil
			s.alarm.Set(s.loop, 0, s.callNext)
		}
	}
}

// callNext gives one ticket its turn, and lets the loop do other work before the next.
func (s *slots) callNext() {
	for u := range urgencies {
		if first := s.lines[u].waiting.Front(); first != nil && s.hasRoom(u) {
			s.called = first.Value.(*ticket)
			s.called.withdraw()
			s.called.onTurn()
			s.called = nil
			s.alarm.Set(s.loop, 0, s.callNext)
			return
		}
	}
}
