package sequencer

import (
	"github.com/switchyard-log/switchyard/internal/flow/fifo"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/loop"
)

// Suppose that thousands of dormant logs get an append at once. If all of them woke, every loop and disk would have seconds
// of work in its queue. Busy logs and handovers would wait behind that work at each of their steps, and the last logs to be served would
// pass for stalled. So a node wakes only a few logs at a time, and the appends of the others wait at their sequencers.
const (
	maxWaking = 32
	// A log's turn ends with its first commit, or after wakeLease, so that logs which cannot commit do not hold up the others.
	wakeLease = timeouts.Queueing / 2
)

// A wakeLine has a node's dormant sequencers that have appends, in the order in which they got them.
type wakeLine struct {
	waiting fifo.Queue[*Sequencer]
	waking  int
	alarm   loop.Alarm
}

// wakeInTurn has the sequencer woken, if it is dormant. A busy log that has only paused does not wait.
func (s *Sequencer) wakeInTurn() {
	switch {
	case !s.dormant || s.inLine:
	case s.log.Busy():
		s.wake()
	default:
		s.inLine = true
		s.host.wakeLine.waiting.Push(s)
		s.host.wakeNext()
	}
}

// wakeNext wakes as many sequencers as there are turns for.
func (h *Host) wakeNext() {
	line := &h.wakeLine
	for line.waking < maxWaking && line.waiting.Len() > 0 {
		s := line.waiting.Pop()
		if !s.inLine {
			continue // It has closed or woken meanwhile.
		}
		s.endWakeTurn()
		line.waking++
		s.stopWakeLease = h.After(wakeLease, s.endWakeTurn)
		s.wake()
	}
}

// endWakeTurn gives the sequencer's turn to the next in line, if it has one.
func (s *Sequencer) endWakeTurn() {
	if s.stopWakeLease == nil {
		return
	}
	s.stopWakeLease()
	s.stopWakeLease = nil
	line := &s.host.wakeLine
	if line.waking--; line.waiting.Len() > 0 {
		line.alarm.Set(s.host.Loop, 0, s.host.wakeNext)
	}
}
