package disk

import (
	"cmp"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/quota"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Reads share the device with the writes, which wait in no queue here, by two rules.
//
// A write waits for the reads that the device already has. So for yieldFor after a write
// the device is given only busyWindow bytes to read at once, and otherwise idleWindow. That
// room goes to the first class that wants it.
//
// But a device that the writes saturate takes tens of milliseconds over each read, and
// readers that are behind would never catch up. Nor must a greedy class starve the next.
// So each class is also guaranteed a rate, for which its reads start whatever else the
// device has, as long as no more than maxWindow of them are unanswered.
const (
	yieldFor   = 50 * time.Millisecond
	busyWindow = 256 << 10
	idleWindow = 1 << 20
	maxWindow  = 3 << 20

	// A timer that fires this late costs a class none of its rate.
	timerSlack = time.Millisecond

	// classQuota bounds the reads that a class has in hand. A log's half of it is
	// half a second's worth at the guaranteed rate.
	classQuota = 128 << 20

	// One turn in fairEvery of a flow goes to the read that has waited longest.
	fairEvery = 4
)

// guaranteed is in bytes a second.
var guaranteed = [loglet.Classes]int64{
	loglet.Critical: 1 << 40,
	loglet.Follow:   128 << 20,
	loglet.History:  128 << 20,
	loglet.Repair:   128 << 20,
}

// A turn is one use of the device for reading.
type turn struct {
	flowKey
	copy  *copyFile
	bytes int64
	// position orders the turns of a flow.
	position uint64
	// start is called once. Unless it is given an error, [Store.endTurn] must follow.
	start func(error)
}

// A flowKey names the reads that share equally with the other flows of their class.
// A log's lookups are a flow apart from its scans, so that neither stops the other.
type flowKey struct {
	loglet.Priority
	lookup bool
}

type flow struct {
	flowKey
	waiting []*turn // in order of arrival, and never empty
	served  int64   // bytes, counted from the class's start
	given   int
}

// A queue is the reads of one class.
type queue struct {
	quota   quota.Quota
	flows   []*flow
	served  int64     // of the flow that was served last, and so where a new flow begins
	reading int64     // bytes that the device has
	due     time.Time // when the guaranteed rate allows the next turn
}

// admit counts a read against its log's share of its class, or reports that it must be refused.
//
// A critical read never is. A log has only a few, so the number of logs bounds them, and when
// a node with a thousand logs is lost, a refusal would only make their seals begin again.
func (s *Store) admit(p loglet.Priority, bytes int) (leave func(), ok bool) {
	if p.Class == loglet.Critical {
		return func() {}, true
	}
	if p.Class >= loglet.Classes || !s.queues[p.Class].quota.Take(p.Log, bytes) {
		return nil, false
	}
	return func() { s.queues[p.Class].quota.Add(p.Log, -bytes) }, true
}

func (s *Store) beingWritten() bool { return s.loop.Since(s.wrote) < yieldFor }

// awaitTurn waits until a task may use the device.
func (s *Store) awaitTurn(t *loop.Task, u *turn) error {
	return t.Wait(func(done func(error)) {
		u.start = done
		s.queues[u.Class].add(u)
		s.giveTurns()
	})
}

func (s *Store) endTurn(u *turn) {
	s.queues[u.Class].reading -= u.bytes
	s.giveTurns()
}

// giveTurns starts as many of the waiting reads as may start now.
func (s *Store) giveTurns() {
	room, now := int64(idleWindow), s.loop.Now()
	if s.beingWritten() {
		room = busyWindow
	}
	for i := range s.queues {
		room -= s.queues[i].reading
	}
	var wake time.Time
	for class := range s.queues {
		q := &s.queues[class]
		for len(q.flows) > 0 && q.reading < maxWindow {
			// A window that is nearly full takes no further piece, which would all but double it.
			if room < busyWindow/2 && now.Before(q.due) {
				if wake.IsZero() || q.due.Before(wake) {
					wake = q.due
				}
				break
			}
			u := q.next()
			room, q.reading = room-u.bytes, q.reading+u.bytes
			q.due = now.Add(min(0, max(q.due.Sub(now), -timerSlack)) + time.Duration(u.bytes*int64(time.Second)/guaranteed[class]))
			u.start(nil)
		}
	}
	if s.stopWaking != nil {
		s.stopWaking()
		s.stopWaking = nil
	}
	if !wake.IsZero() {
		s.stopWaking = s.loop.After(wake.Sub(now), s.giveTurns)
	}
}

func (q *queue) add(u *turn) {
	i := slices.IndexFunc(q.flows, func(f *flow) bool { return f.flowKey == u.flowKey })
	if i < 0 {
		i, q.flows = len(q.flows), append(q.flows, &flow{flowKey: u.flowKey, served: q.served})
	}
	q.flows[i].waiting = append(q.flows[i].waiting, u)
}

// remove takes the waiting turns that match out of the queue.
func (q *queue) remove(match func(*turn) bool) (removed []*turn) {
	q.flows = slices.DeleteFunc(q.flows, func(f *flow) bool {
		f.waiting = slices.DeleteFunc(f.waiting, func(u *turn) bool {
			matches := match(u)
			if matches {
				removed = append(removed, u)
			}
			return matches
		})
		return len(f.waiting) == 0
	})
	return removed
}

// next takes a turn of the flow that has had least. Within a flow it works as an elevator
// does, from the lowest position up. So where the device cannot serve all of a log's
// readers, the hindmost gains on the next, and from then on the two share each read.
func (q *queue) next() *turn {
	f := slices.MinFunc(q.flows, func(a, b *flow) int { return cmp.Compare(a.served, b.served) })
	i := 0
	f.given++
	if f.given%fairEvery != 0 && !f.lookup && f.Class == loglet.History {
		i = slices.Index(f.waiting, slices.MinFunc(f.waiting, func(a, b *turn) int { return cmp.Compare(a.position, b.position) }))
	}
	u := f.waiting[i]
	f.waiting = slices.Delete(f.waiting, i, i+1)
	if len(f.waiting) == 0 {
		q.flows = slices.DeleteFunc(q.flows, func(other *flow) bool { return other == f })
	}
	f.served += u.bytes
	q.served = f.served
	return u
}

// dropTurns fails the reads of a deleted copy that still wait.
func (s *Store) dropTurns(c *copyFile) {
	for i := range s.queues {
		for _, u := range s.queues[i].remove(func(u *turn) bool { return u.copy == c }) {
			u.start(ErrDeleted)
		}
	}
}
