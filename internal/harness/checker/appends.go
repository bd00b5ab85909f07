package checker

import (
	"iter"
	"time"
)

// decided reports whether the answer is the one that the token keeps for good.
func (s sending) decided() bool { return s.Code == ok || s.failedCondition() }

func (s sending) failedCondition() bool { return s.Code == wrongTail || s.Code == fenced }

// used reports whether the answer shows the token to be used up.
func (s sending) used() bool { return s.decided() || s.Code == alreadyLanded }

// mayHaveLanded is false for an answer that says that nothing was appended.
func (s sending) mayHaveLanded() bool {
	return s.Code == ok || s.Code == unknown || s.Code == alreadyLanded || s.Code == expired && s.Value != 1
}

// weight ranks the answers to one token by how much they settle.
func (s sending) weight() int {
	switch {
	case s.decided():
		return 3
	case s.used(), s.Code == stopped:
		return 2
	case s.mayHaveLanded():
		return 1
	}
	return 0
}

// answer returns an append as one call: from its first sending to the first of
// its weightiest answers.
func (c *checker) answer(id AppendID) sending {
	if a, found := c.retried[id]; found {
		return a
	}
	return *c.appends.at(uint64(id))
}

func (c *checker) answers() iter.Seq2[AppendID, sending] {
	return func(yield func(AppendID, sending) bool) {
		for id := range AppendID(c.appends.len()) {
			if !yield(id, c.answer(id)) {
				return
			}
		}
	}
}

// settleRetries checks that the answers to one token agree with each other.
func (c *checker) settleRetries() {
	c.retried = map[AppendID]sending{}
	for _, r := range c.Retries {
		a, again := c.answer(r.Of), r.Sending
		if again.Code != unknown && again.Code != refused {
			c.report.Retries++
		}
		switch {
		case again.Code == outOfSequence && a.used() && a.Ended < again.Began:
			c.fail(AtMostOnce, again.Ended, "append %d was answered %v, and later the log had not got as far as its token", r.Of, a.Code)
		case r.Altered && again.decided():
			c.fail(AtMostOnce, again.Ended, "the token of append %d, sent with other bytes, was answered %v %d", r.Of, again.Code, again.Value)
		case a.decided() && again.decided() && (a.Code != again.Code || a.Value != again.Value):
			c.fail(FixedPosition, again.Ended, "append %d was answered %v %d, and its retry %v %d", r.Of, a.Code, a.Value, again.Code, again.Value)
		case !r.Altered && (a.decided() && again.Code == stopped || a.Code == stopped && again.decided()):
			c.fail(HonestErrors, again.Ended, "append %d was answered %v, and its retry %v", r.Of, a.Code, again.Code)
		case !r.Altered || again.Code != tokenReused:
			c.checkAppendCode(r.Of, again)
		}
		if !r.Altered && (again.weight() > a.weight() || again.weight() == a.weight() && again.Ended < a.Ended) {
			a.Ended, a.Code, a.Value = again.Ended, again.Code, again.Value
			c.retried[r.Of] = a
		}
	}
}

func (c *checker) checkAppendCode(id AppendID, s sending) {
	switch s.Code {
	case ok, wrongTail, fenced, alreadyLanded, outOfSequence, expired, stopped, refused, unknown:
	default:
		c.fail(HonestErrors, s.Ended, "append %d, which was well formed, failed with %v", id, s.Code)
	}
}

// unconditional reports whether the append lands whenever its token is used.
func (c *checker) unconditional(id AppendID) bool { return !c.hasFences && !c.Conditions[id].Expects }

// checkAppends holds each append's answer against the log's contents.
func (c *checker) checkAppends() {
	for id, a := range c.answers() {
		c.checkAppendCode(id, *c.appends.at(uint64(id)))
		start := c.starts[id]
		switch {
		case a.Ended == never:
			c.fail(NoSilentDrop, a.Began, "append %d was never answered", id)
		case a.Code == ok:
			c.report.Appends++
		case a.failedCondition():
			c.report.FailedConditions++
		case a.Code == stopped:
			c.report.Stopped++
		case a.Code == unknown:
			c.report.Unknown++
		case a.Code == alreadyLanded && a.Entries > 0 && start == nowhere && c.complete && c.unconditional(id):
			c.fail(NoSilentDrop, a.Ended, "append %d was said to have landed, and is not in the log", id)
		}
		if start != nowhere && !a.mayHaveLanded() {
			c.fail(HonestErrors, a.Ended, "append %d failed with %v, and is at position %d", id, a.Code, start)
		}
		if start != nowhere && c.knownBeyond(start) < a.Began {
			c.fail(Order, a.Began, "append %d is at position %d, which the tail had passed at %v, before it was sent", id, start, c.knownBeyond(start))
		}
		if a.Code == ok && a.Entries == 0 || a.Code == wrongTail {
			c.checkTail("an append", a.Began, a.Value)
		}
	}
}

// checkWriters checks that each writer's appends land in the order sent, with none skipped.
func (c *checker) checkWriters() {
	type writer struct {
		last, end uint64        // the last append that landed, and where it ends
		missing   []AppendID    // the appends since then, which the log must take first
		turn      time.Duration // when the previous token was known to be used
		// Whether the pipeline has stopped: for certain, and as far as the answers leave open.
		stopped, mayBeStopped bool
	}
	writers := map[uint32]*writer{}
	for id, a := range c.answers() {
		if a.Writer == 0 {
			continue
		}
		w := writers[a.Writer]
		if w == nil {
			w = &writer{}
			writers[a.Writer] = w
		}
		if first := c.appends.at(uint64(id)); first.Code == outOfSequence && w.turn < first.Began {
			c.fail(HonestErrors, first.Ended, "append %d was its writer's next, and failed with %v", id, first.Code)
		}
		if w.turn = never; a.used() {
			w.turn = a.Ended
		}
		start := c.starts[id]
		w.stopped, w.mayBeStopped = w.stopped && a.Pipelined, w.mayBeStopped && a.Pipelined
		if w.stopped && (start != nowhere || a.decided()) {
			c.fail(PipelineStops, a.Began, "append %d of writer %d was considered, though an earlier one of its pipeline had failed", id, a.Writer)
		} else if a.Code == stopped && !w.mayBeStopped {
			c.fail(HonestErrors, a.Ended, "append %d of writer %d was stopped, though nothing in its pipeline had failed", id, a.Writer)
		}
		stoppedAlready := w.mayBeStopped
		w.stopped = w.stopped || a.failedCondition()
		w.mayBeStopped = w.mayBeStopped || a.Code != ok && start == nowhere && !c.unconditional(id)
		if start == nowhere {
			if a.Entries > 0 && !a.used() && !stoppedAlready && c.complete && c.unconditional(id) {
				w.missing = append(w.missing, id)
			}
			continue
		}
		if start < w.end {
			c.fail(Order, a.Began, "writer %d sent append %d after %d, and it is at position %d, before %d", a.Writer, id, w.last, start, w.end)
		}
		for _, skipped := range w.missing {
			c.fail(NoSilentDrop, a.Began, "append %d of writer %d is not in the log, though its later append %d is", skipped, a.Writer, id)
		}
		w.last, w.end, w.missing = uint64(id), start+uint64(a.Entries), nil
	}
}
