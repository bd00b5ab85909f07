package keeper

import (
	"errors"
	"maps"
	"math"
	"time"

	"github.com/switchyard-log/switchyard/internal/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// laneWidth is how many logs a lane works on at once.
	laneWidth = 2
	// gatherFor lets changes share a look at a chain, and the last writes of a
	// segment reach its slowest member before anyone asks what that lacks.
	gatherFor = 100 * time.Millisecond
	// A round takes segments until they have this many bytes.
	roundBytes = 64 << 20
)

// A lane is a queue of logs that may have work for this node. Each gets one round
// and goes to the back, so that a long chain keeps no other log waiting.
type lane struct {
	keeper  *Keeper
	fills   bool // it takes the fill steps, or else the others
	queue   []*ticket
	tickets map[*ward]*ticket
	workers int
}

// A ticket is a log's place in a lane.
type ticket struct {
	*ward
	due    time.Time // or zero, if nothing has happened since its last round began
	active bool      // it is queued, or in a round
	alarm  alarm
}

func newLane(k *Keeper, fills bool) lane {
	return lane{keeper: k, fills: fills, tickets: map[*ward]*ticket{}}
}

func (l *lane) add(w *ward) {
	if l.tickets[w] == nil {
		l.tickets[w] = &ticket{ward: w}
	}
	l.enqueue(l.tickets[w])
}

func (l *lane) enqueue(next *ticket) {
	if next.due.IsZero() {
		next.due = l.keeper.Now().Add(gatherFor)
	}
	if next.active {
		return
	}
	next.active, l.queue = true, append(l.queue, next)
	if l.workers < laneWidth {
		l.workers++
		l.keeper.Go(l.work)
	}
}

func (l *lane) work(t *loop.Task) {
	defer func() { l.workers-- }()
	for len(l.queue) > 0 {
		next := l.queue[0]
		l.queue = l.queue[1:]
		t.Sleep(max(0, -t.Since(next.due)))
		next.due = time.Time{}
		jobs, wait := l.pick(t, next.ward)
		if len(jobs) > 0 {
			l.keeper.round(t, next.ward, jobs)
			next.due = t.Now().Add(quietFor)
			l.keeper.review(next.ward) // A failure may have made work for the other lane.
		}
		switch next.active = false; {
		case next.Deleted:
			delete(l.tickets, next.ward)
		case !next.due.IsZero():
			l.enqueue(next)
		case wait != never:
			next.alarm.set(t.Loop, wait, func() { l.enqueue(next) })
		}
	}
}

const never = time.Duration(math.MaxInt64)

// A job is a step, and the edition of the segment that needs it.
type job struct {
	*chain.Segment
	step step
}

// pick returns a round's worth of this node's most urgent jobs on a log. If there
// are none, wait is how long until time alone makes one.
func (l *lane) pick(t *loop.Task, w *ward) (jobs []job, wait time.Duration) {
	k, c, bytes := l.keeper, w.Chain, uint64(0)
	wait = never
	maps.DeleteFunc(w.setbacks, func(number uint64, _ *setback) bool { return number < c.First })
	for i, s := range c.Segments[:len(c.Segments)-1] {
		if breathe(t, i); w.Deleted {
			return nil, never
		}
		step := k.nextStep(w, s)
		if step == rest && !l.fills && k.awaitsArchive(c, s) {
			wait = min(wait, max(c.Policy.ArchiveAfter-t.Since(s.Sealed), time.Second))
		}
		if step == rest || (step == fill) != l.fills || k.caretaker(s) != k.Name {
			continue
		}
		if left := w.setback(s).left(t.Now()); left > 0 {
			wait = min(wait, left)
			continue
		}
		if len(jobs) > 0 && step > jobs[0].step {
			jobs, bytes = nil, 0
		}
		if len(jobs) == 0 || step == jobs[0].step && len(jobs) < chain.MaxRevised && bytes < roundBytes {
			jobs, bytes = append(jobs, job{s, step}), bytes+s.End.Bytes
		}
	}
	return jobs, wait
}

// A setback keeps a node from trying the same step on a segment over and over.
// All are forgotten when the view changes, or where the log's segments are sent.
type setback struct {
	edition int
	// filled is set once a fill has done what it can. The rest waits for a node, which
	// must not hold up the segment's other steps.
	filled   bool
	err      error
	failures int
	backoff  loop.Backoff
	until    time.Time
	// spoils counts the failures that were put down to the move's target, which is given
	// up at more than spoilsBorne. That doubles, so a place that spoils all gets few copies.
	spoils, spoilsBorne int
}

func (w *ward) setback(s *chain.Segment) *setback {
	if b := w.setbacks[s.Number]; b != nil && b.edition == s.Edition {
		return b
	}
	return nil
}

func (b *setback) left(now time.Time) time.Duration {
	if b == nil || b.err == nil {
		return 0
	}
	return b.until.Sub(now)
}

func (b *setback) filledForNow() bool { return b != nil && b.filled }

func (b *setback) spoiledTarget(s *chain.Segment) bool {
	return b != nil && b.spoils > b.spoilsBorne && !replacing(s)
}

func (k *Keeper) setBack(w *ward, s *chain.Segment, err error) {
	b := w.setback(s)
	if b == nil {
		b = &setback{edition: s.Edition, spoilsBorne: 1, backoff: loop.Backoff{Min: 100 * time.Millisecond, Max: 30 * time.Second}}
	}
	if errors.Is(err, loglet.ErrSpoiled) && !errors.Is(err, errUnreadable) {
		b.spoils++
	}
	if err != nil {
		b.failures++
	} else {
		b.filled = true
	}
	b.err, b.until = err, k.Now().Add(b.backoff.Next(k.Loop))
	if w.setbacks == nil {
		w.setbacks = map[uint64]*setback{}
	}
	w.setbacks[s.Number] = b
}
