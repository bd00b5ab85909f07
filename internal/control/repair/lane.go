package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/background"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// laneWidth is how many logs a lane works on at once.
	laneWidth = 2
	// gatherFor lets changes share a look at a chain, and the last writes of a
	// segment reach its slowest member before anyone asks what that lacks.
	gatherFor = 100 * time.Millisecond
	// A round takes as many segments as it copies at once, and more until they have this many bytes.
	roundBytes = 64 << 20
)

// width is how many segments a round copies at once. Each copy waits in turn for a read and for a sync, so one alone cannot keep the rate.
// A move to another protocol may take minutes, and a repair would wait for all that had begun.
func (a action) width() int {
	if a == relocate {
		return 1
	}
	return 4
}

// A lane is a queue of logs that may have work for this node. Each gets one round
// and goes to the back, so that a long chain keeps no other log waiting.
type lane struct {
	repairer *Repairer
	fills    bool // it takes the fill actions, or else the others
	queue    []*ticket
	tickets  map[*logState]*ticket
	workers  int
}

// A ticket is a log's place in a lane.
type ticket struct {
	*logState
	due    time.Time // or zero, if nothing has happened since its last round began
	active bool      // it is queued, or in a round

	// Every segment that has a job for this lane is listed under its action, in order of
	// number, unless it is stale, has changed since it was seen, or has an alarm set.
	listed [replace + 1][]uint64
	stale  []uint64
	seen   chain.Segments
}

func newLane(k *Repairer, fills bool) lane {
	return lane{repairer: k, fills: fills, tickets: map[*logState]*ticket{}}
}

func (l *lane) add(w *logState) *ticket {
	if l.tickets[w] == nil {
		l.tickets[w] = &ticket{logState: w}
	}
	l.enqueue(l.tickets[w])
	return l.tickets[w]
}

func (l *lane) enqueue(next *ticket) {
	if next.due.IsZero() {
		next.due = l.repairer.Now().Add(gatherFor)
	}
	if next.active {
		return
	}
	next.active, l.queue = true, append(l.queue, next)
	if l.workers < laneWidth {
		l.workers++
		l.repairer.Go(l.work)
	}
}

func (l *lane) work(t *loop.Task) {
	defer func() { l.workers-- }()
	for len(l.queue) > 0 {
		next := l.queue[0]
		l.queue = l.queue[1:]
		t.Sleep(max(0, -t.Since(next.due)))
		next.due = time.Time{}
		if jobs := l.pick(t, next); len(jobs) > 0 {
			l.repairer.round(t, next.logState, jobs)
			next.due = t.Now().Add(quietFor)
			for _, j := range jobs {
				l.repairer.reviewSegment(next.logState, j.Number) // A failure may have made work for the other lane.
			}
		}
		next.active = false
		switch {
		case next.Deleted:
			delete(l.tickets, next.logState)
		case !next.due.IsZero():
			l.enqueue(next)
		}
	}
}

// A job is an action, and the version of the segment that needs it.
type job struct {
	*chain.Segment
	action action
}

// pick returns a round's worth of this node's most urgent jobs on a log.
// It costs what has changed since the last time, however long the chain is.
func (l *lane) pick(t *loop.Task, log *ticket) (jobs []job) {
	looks := 0
	look := func(number uint64) job {
		looks++
		t.Breathe(looks)
		return l.jobAt(log.logState, number)
	}
	changed, stale := log.Chain.Segments.ChangedSince(log.seen), log.stale
	log.seen, log.stale = log.Chain.Segments, nil
	for s := range changed {
		log.list(look(s.Number))
	}
	for _, number := range stale {
		log.list(look(number))
	}
	for bytes := uint64(0); len(jobs) < chain.MaxRevised && (bytes < roundBytes || len(jobs) < jobs[0].action.width()); {
		action := log.mostUrgent()
		if action == rest || len(jobs) > 0 && action != jobs[0].action {
			break
		}
		if j := look(log.take(action)); j.action == action {
			jobs, bytes = append(jobs, j), bytes+j.End.Bytes
		} else {
			log.list(j)
		}
	}
	return jobs
}

func (log *ticket) list(j job) {
	if j.action == rest {
		return
	}
	if i, found := slices.BinarySearch(log.listed[j.action], j.Number); !found {
		log.listed[j.action] = slices.Insert(log.listed[j.action], i, j.Number)
	}
}

// take unlists the segment that is next for an action. Repair begins with the newest: fewest
// readers have had it, and trimming, which comes from the other end, may spare it the rest.
func (log *ticket) take(action action) (number uint64) {
	list := log.listed[action]
	if last := len(list) - 1; action == relocate {
		number, log.listed[action] = list[0], list[1:]
	} else {
		number, log.listed[action] = list[last], list[:last]
	}
	return number
}

func (log *ticket) mostUrgent() action {
	action := replace
	for action > rest && len(log.listed[action]) == 0 {
		action--
	}
	return action
}

// jobAt returns what this lane has to do for a segment now. If time alone will make
// that more, it sets an alarm.
func (l *lane) jobAt(w *logState, number uint64) job {
	k, s := l.repairer, w.Chain.Segment(number)
	if s == nil || s.End == nil || w.Deleted || k.view.cutOff || k.caretaker(s) != k.Name {
		return job{}
	}
	var wait time.Duration
	switch action := k.nextAction(w, s); {
	case action == rest && !l.fills && k.awaitsArchive(w.Chain, s) && !k.outOfReach(s.Placement):
		// It looks again within the hour, since another node may have measured more by then.
		wait = min(max(w.Chain.Policy.ArchiveAfter-w.Chain.Age(s, k.Elapsed(w.Chain)), time.Second), time.Hour)
	case action != rest && (action == fill) == l.fills:
		wait = max(w.retryState(s).left(k.Now()), k.forbearance(w, s, action))
		if wait <= 0 {
			return job{s, action}
		}
	}
	if wait > 0 {
		w.alarms[number] = cmp.Or(w.alarms[number], new(background.Timer))
		w.alarms[number].Set(k.Loop, wait, func() { k.reviewSegment(w, number) })
	}
	return job{}
}
