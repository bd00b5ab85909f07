package controller

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
)

// Some rules depend on time alone, so a log is reviewed on a beat as well as on its own events. With 10,000 logs that would
// be most of what an idle node does. So once no node has changed for a while, a beat reviews only the logs that are awake,
// and restingPerBeat of the others in turn. Every rule still applies to a resting log, only later.
const (
	restingPerBeat = 128
	// unsettledFor outlasts the rules that count from a change in a node, of which the longest is its probation.
	unsettledFor = placement.Probation + 4*reviewEvery

	// A storm wakes thousands of logs. Among more than a crowd, a log that is not busy and has no work, or is in the
	// first line already, is passed over for calmFor after each review, unless a node changes.
	crowd   = 512
	calmFor = 3*reviewEvery + reviewEvery/2

	// A sweep reviews sweepSlice logs at a time, and leaves the loop to other work for sweepPause in between.
	sweepSlice = 64
	sweepPause = 2 * time.Millisecond
)

// A sweep is the reviews that are due.
type sweep struct {
	// It goes through the busy logs, then round [Controller.logStates] from next for so many as are left, and then through the awake logs.
	next, left  int
	busy, awake []*virtuallog.Log
	paused      bool
	// stirred is the last time that something happened which may bear on every log.
	stirred time.Time
}

func (w *sweep) due() int { return len(w.busy) + w.left + len(w.awake) }

// reviewAll has every log reviewed, now and at the next beats.
//
// A round of 10,000 logs takes a third of a second. So the busy logs whose sequencers may be gone or going come first, and get the first places in line.
func (c *Controller) reviewAll() {
	c.sweep.stirred = c.Now()
	going := func(p *health.Peer) bool { return p.Down || p.Doubted() || p.Draining }
	if len(c.logStates) > sweepSlice && slices.ContainsFunc(c.peers.All(), going) {
		c.sweep.busy = slices.DeleteFunc(c.logs.Busiest(), func(log *virtuallog.Log) bool { return !going(c.peers.Get(log.Chain.Open().Sequencer)) })
	}
	c.reviewDue()
}

// reviewDue starts a sweep. One that is under way goes on from where it is.
func (c *Controller) reviewDue() {
	c.placer.NotePeers()
	w, awake := &c.sweep, c.logs.Awake()
	if len(c.logStates) <= restingPerBeat || c.Since(w.stirred) < unsettledFor {
		if w.left, w.awake = len(c.logStates), nil; !w.paused {
			w.next = 0
		}
	} else if !w.paused {
		w.left, w.awake = restingPerBeat, awake
	}
	if !w.paused {
		c.reviewSlice()
	}
}

func (c *Controller) reviewSlice() {
	w, now := &c.sweep, c.Now()
	w.left = min(w.left, len(c.logStates))
	for range min(w.due(), sweepSlice) {
		var s *logState
		if len(w.busy) > 0 {
			s, w.busy = c.byLog[w.busy[0]], w.busy[1:]
		} else if w.left > 0 {
			i := w.next % len(c.logStates)
			s, w.next, w.left = c.logStates[i], i+1, w.left-1
		} else {
			s, w.awake = c.byLog[w.awake[0]], w.awake[1:]
		}
		if s == nil {
			continue // It has been deleted.
		}
		if len(c.logStates) > crowd && s.calmAt.After(w.stirred) && now.Sub(s.calmAt) < calmFor {
			continue
		}
		s.review()
		work := s.hasWork()
		if work {
			s.log.Stir()
		}
		if s.calmAt = now; (work || s.log.Busy()) && s.ticket.line != &c.slots.lines[awaited] {
			s.calmAt = time.Time{}
		}
	}
	if w.paused = w.due() > 0; w.paused {
		c.After(sweepPause, c.reviewSlice)
	}
}

// hasWork reports whether this node is doing something for the log, or may have to soon.
func (s *logState) hasWork() bool {
	if s.stuck != nil || !s.lostSince.IsZero() || s.log.Chain.Swap != nil || s.handover.Running() || s.upkeep.Running() {
		return true
	}
	own := s.sequencers.Sequencer(s.log)
	return own != nil && (own.Err != nil || own.Stalled() > 0)
}
