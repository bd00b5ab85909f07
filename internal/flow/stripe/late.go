package stripe

import (
	"slices"
	"time"
)

// A server is late while later entries wait for it. Mostly the reader should just wait too. Where links or processors are nearly
// full, every server is late by turns, and one that takes over a slot has no room for it and must first fetch its batches.
//
// So a server loses slots only if it fails, if it is late and the cluster no longer advises it, if the others
// outrun it (outrun.go), or if it stays late for seconds.
// The exception is a server that is late while all others have long been prompt, since they probably have room. If one of them is
// then late too, that guess was wrong, and the slots go back.
const (
	// A server that has been late by noticeAfter is not prompt for the next promptAfter.
	noticeAfter = 20 * time.Millisecond
	promptAfter = 10 * time.Second
	// lateAfter is how long the only late server is waited for. A reader of history waits for disks, and so historyFactor times as long.
	lateAfter     = 50 * time.Millisecond
	historyFactor = 4
	// condemnAfter is how long any other may be silent, or how much longer it may be late than it is not.
	condemnAfter = 2 * time.Second
)

// A straggler is the server that was last late, at seen. It is the only one that is not prompt from alone on.
type straggler struct {
	node        string
	seen, alone time.Duration
}

// judge takes note of the request that the reader has just waited for, and of how long later entries have waited for it.
func (s *Schedule[T]) judge(r *Request[T], waited, late time.Duration) {
	for node, owed := range s.owed {
		if node != r.Node || late < noticeAfter {
			s.owed[node] = max(owed-waited, 0)
		}
	}
	outrun := s.outrun(r.Node, waited, late)
	if late < noticeAfter {
		return
	}
	s.owed[r.Node] += waited
	last := &s.straggler
	if last.node != r.Node && last.node != "" {
		last.alone = last.seen + promptAfter
	}
	last.node, last.seen = r.Node, s.now
	patience, silence := lateAfter, s.now-r.heard
	silent := silence >= late/2
	if s.batches > 1 {
		patience *= historyFactor
	}
	if late >= 2*patience { // A request that has just begun is always somewhat late.
		for _, node := range s.advice.Servers {
			s.forgive(node)
		}
	}
	switch {
	case len(s.at(r.Node)) == len(s.requests): // No other server has done better.
	case !slices.Contains(s.advice.Servers, r.Node), late >= patience && s.now >= last.alone && (silent || s.batches == 1):
		s.condemn(r.Node, 0)
		s.penalties[r.Node].guessed = true
	case outrun && !silent:
		s.condemn(r.Node, outrunKeeps)
	case max(s.owed[r.Node], silence) < condemnAfter:
	case silent, late >= condemnAfter/2, s.penalties[r.Node] != nil: // Half of its slots would still be too many.
		s.condemn(r.Node, 0)
	default:
		s.condemn(r.Node, 0.5)
	}
}

// condemn leaves a server a part of its slots for a while.
func (s *Schedule[T]) condemn(node string, part float64) {
	held := 0
	for _, r := range s.at(node) {
		held += r.Share.Count()
	}
	s.penalize(node, int(float64(held)*part), held/2, s.now)
	s.drop(false, func(r *Request[T]) bool { return r.Node == node })
	s.owed[node], s.progressed = 0, s.now
	delete(s.trailing, node)
}

// forgive gives a server its slots back, if it lost them for a guess.
func (s *Schedule[T]) forgive(node string) {
	if p := s.penalties[node]; p != nil && p.guessed {
		delete(s.penalties, node)
		s.Reconsider()
	}
}
