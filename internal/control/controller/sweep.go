package controller

import "time"

// Some rules depend on time alone, so each log is reviewed on a beat as well as on its own events. With 10,000 logs
// that would be most of what an idle node does. A log therefore rests once nothing has happened to it, or to any node,
// for restAfter. Resting logs take turns, restingPerBeat at each beat, so every rule still applies to them, only later.
// A change of the log's chain, of its sequencer or of any node's health has it reviewed at once, and a caller at the next beat.
const (
	restAfter      = 10 * time.Second
	restingPerBeat = 256

	// A sweep reviews sweepSlice logs at a time, and leaves the loop to other work for sweepPause in between.
	// Passing over passesPerReview resting logs counts as one review.
	sweepSlice      = 64
	sweepPause      = 2 * time.Millisecond
	passesPerReview = 32
)

// A sweep is a review of all logs that are due. It goes round [Controller.logStates].
type sweep struct {
	next, left int
	paused     bool
	// rounds counts the times that it has passed the last log, which says whose turn it is among the resting ones.
	rounds int
	// stirred is the last time that something happened which may bear on every log.
	stirred time.Time
	// owed is how many of the next logs have not been reviewed since then.
	owed int
}

// reviewAll has every log reviewed, resting or not.
func (c *Controller) reviewAll() {
	c.sweep.stirred, c.sweep.owed = c.Now(), len(c.logStates)
	c.reviewDue()
}

// reviewDue starts a sweep. One that is under way goes on from where it is, for one whole round more.
func (c *Controller) reviewDue() {
	c.placer.NotePeers()
	c.sweep.left = len(c.logStates)
	if !c.sweep.paused {
		c.sweep.next = 0
		c.reviewSlice()
	}
}

func (c *Controller) reviewSlice() {
	w, now := &c.sweep, c.Now()
	w.left = min(w.left, len(c.logStates))
	turns := (len(c.logStates) + restingPerBeat - 1) / restingPerBeat
	for room := sweepSlice * passesPerReview; w.left > 0 && room > 0; {
		i := w.next % len(c.logStates)
		s := c.logStates[i]
		if s.active() {
			s.stirred = now
		}
		if w.owed > 0 || i%turns == w.rounds%turns || now.Sub(w.stirred) < restAfter || now.Sub(s.stirred) < restAfter {
			s.review()
			room -= passesPerReview
		} else {
			room--
		}
		if w.next, w.left, w.owed = i+1, w.left-1, max(w.owed-1, 0); w.next == len(c.logStates) {
			w.rounds++
		}
	}
	if w.paused = w.left > 0; w.paused {
		c.After(sweepPause, c.reviewSlice)
	}
}

// active reports whether the log has callers, or this node has work for it.
func (s *logState) active() bool {
	if s.log.InUse() || s.stuck != nil || !s.lostSince.IsZero() || s.log.Chain.Swap != nil || s.handover.Running() || s.upkeep.Running() {
		return true
	}
	own := s.sequencers.Sequencer(s.log)
	return own != nil && (own.Err != nil || own.Stalled() > 0)
}
