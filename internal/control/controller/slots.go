package controller

import (
	"container/list"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/loop"
)

// When a node with a thousand logs is lost, all of them need a handover at once. If they all started, they would
// share the processors, miss their timeouts together, and start again without end. So a node runs only a few at
// a time, each in a slot, and the others wait in line. journal/many-logs.md has the measurements.

// An urgency says which line a piece of work waits in. The most urgent comes first.
type urgency int

const (
	// foremost is the first attempt for a busy log that has stopped, or whose node is stopping.
	foremost urgency = iota
	// awaited is any other handover of a log that has stopped while it is in use.
	awaited
	// pressing is the first attempt for an idle log that has stopped or is about to, for any other busy log, for a swap, or for a full segment.
	pressing
	// routine is everything else, such as replacing a replica or preparing a standby.
	routine
	urgencies
)

// Work starts while fewer slots than its limit are taken, by work of any urgency.
// So less urgent work never takes the last slots, and it yields while more urgent work is plentiful.
var slotLimits = [urgencies]int{foremost: 64, awaited: 24, pressing: 16, routine: 8}

const (
	// Work that has run for a slotLease is overdue. It goes on, but gives up its slot, so that
	// a few handovers which wait for a timeout do not hold up the others.
	slotLease = 250 * time.Millisecond
	// Work may also be slow because the cluster is overloaded, which more work would make worse. So the
	// lease is renewed while this node's loop runs more than busyLag late. And since it may be other nodes
	// that are overloaded, the lease doubles for every overduePerDoubling that are overdue in the same line.
	busyLag            = 5 * time.Millisecond
	overduePerDoubling = 8
	// No work keeps its slot for longer than this.
	longestLease = timeouts.Write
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
	var (
		began     = s.loop.Now()
		doublings = l.overdue / overduePerDoubling
		stop      func()
		renew     func()
	)
	renew = func() {
		due := s.loop.Now().Add(slotLease)
		stop = s.loop.After(slotLease, func() {
			held := s.loop.Since(began)
			overloaded := s.loop.Since(due) > busyLag || held>>doublings < slotLease
			if overloaded && held < longestLease {
				renew()
				return
			}
			l.taken--
			l.overdue++
			counter = &l.overdue
			s.alarm.Set(s.loop, 0, s.callNext)
		})
	}
	renew()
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
