package repair

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A retryState keeps a node from trying the same action on a segment over and over.
// All are forgotten when the view changes, or where the log's segments are sent.
type retryState struct {
	version int
	// filled is set once a fill has done what it can. The rest waits for a node, which
	// must not hold up the segment's other actions.
	filled   bool
	err      error
	failures int
	backoff  loop.Backoff
	until    time.Time
	// corruptions counts the failures that were put down to the move's target, which is given
	// up at more than maxCorruptions. That doubles, so a place that corrupts everything gets few copies.
	corruptions, maxCorruptions int
}

func (w *logState) retryState(s *chain.Segment) *retryState {
	if b := w.retryStates[s.Number]; b != nil && b.version == s.Version {
		return b
	}
	return nil
}

func (b *retryState) left(now time.Time) time.Duration {
	if b == nil || b.err == nil {
		return 0
	}
	return b.until.Sub(now)
}

func (b *retryState) filledForNow() bool { return b != nil && b.filled }

func (b *retryState) corruptTarget(s *chain.Segment) bool {
	return b != nil && b.corruptions > b.maxCorruptions && !replacing(s)
}

func (k *Repairer) noteFailure(w *logState, s *chain.Segment, err error) {
	b := w.retryState(s)
	if b == nil {
		b = &retryState{version: s.Version, maxCorruptions: 1, backoff: loop.Backoff{Min: 100 * time.Millisecond, Max: 30 * time.Second}}
	}
	if errors.Is(err, loglet.ErrCorrupt) && !errors.Is(err, errUnreadable) {
		b.corruptions++
	}
	if err != nil {
		b.failures++
	} else {
		b.filled = true
	}
	b.err, b.until = err, k.Now().Add(b.backoff.Next(k.Loop))
	if w.retryStates == nil {
		w.retryStates = map[uint64]*retryState{}
	}
	w.retryStates[s.Number], k.retrying[w] = b, true
}

// retryingLogs returns the logs that have retry states, in order of name.
func (k *Repairer) retryingLogs() []*logState {
	maps.DeleteFunc(k.retrying, func(w *logState, _ bool) bool { return len(w.retryStates) == 0 || w.Deleted })
	return slices.SortedFunc(maps.Keys(k.retrying), func(a, b *logState) int { return strings.Compare(a.Name(), b.Name()) })
}

// A doubt is a version of a segment whose move seems to lead to nodes that are gone, and how long that version is given.
type doubt struct {
	version  int
	since    time.Time
	patience time.Duration
}

// forbearance is how much longer a node that hears no majority leaves alone a move which it would call off. The move's nodes
// may only be cut off from it. If they are, they start another, so each gets twice as long as the last, and one is finished.
func (k *Repairer) forbearance(w *logState, s *chain.Segment, action action) time.Duration {
	if 2*(len(k.view.up)+k.view.witnesses) > len(k.logs.Store.Nodes()) {
		delete(w.doubts, s.Number)
		return 0
	}
	if action == fill || s.Moving == nil || k.onCourse(w.Chain, s, action) {
		return 0
	}
	d := w.doubts[s.Number]
	if d.version != s.Version || d.patience == 0 {
		d = doubt{s.Version, k.Now(), min(max(2*d.patience, k.options.RepairAfter), maxForbearance)}
		w.doubts[s.Number] = d
	}
	return d.patience - k.Since(d.since)
}

const maxForbearance = 24 * time.Hour
