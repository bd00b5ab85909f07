// Package credit decides which appends a node lets in, and when.
//
// Credit starts at the sequencer. The rate at which a log's sequencer answers a gateway sizes that gateway's
// window (package window), and the window is the log's [Limit] at the node. The [Ledger] deals the limit out to the log's
// clients, each through an [Account]. A request holds its credit until it is answered. A stream that has no credit
// is not read, so its backlog stays in its socket, and TCP holds the writer back.
//
// Memory bounds the credit too. A log that is stuck keeps all that it was given, so each log has only a share of
// the node's memory (package quota), and waits only behind its own appends.
//
// # Who goes first
//
// Suppose that a pause has left thousands of writers with a backlog each. A writer that sends one small append
// would wait seconds behind them all, and would by then have a backlog too. So a stream's first few kilobytes need only memory.
//
// The other requests wait in the order of their accounts' tickets. A writer that has waited three seconds has by
// then three seconds' more to send, and would never catch up if that queued from the back. So a ticket is good for a quantum of bytes.
// An account waits with one request at a time, so a greedy writer gets no more tickets than any other.
//
// # Overload
//
// A writer with tokens keeps its appends until they are answered. If it were refused, it would
// connect and send them all again, which is more work for a cluster that is already behind. So its
// stream is patient: it waits for as long as its log advances, however long that is. Callers without
// tokens can do something else with a refusal, and get one within seconds.
//
// No patient stream may starve. When a turn is seconds away, the log is crowded: a ticket is good for
// one request, and the writers are told to keep that small, so that each has its turn soon.
package credit

import (
	"container/heap"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/quota"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A node holds up to maxHeld of unanswered appends, and up to maxWaiting of appends that it has read and not yet let in.
	maxHeld    = 144 << 20
	maxWaiting = 96 << 20
	quantum    = 64 << 10

	// A single append is refused after maxWait. To refuse a stream is to end it, so a stream without
	// tokens waits for up to maxStreamWait, unless its log has answered nothing for maxWait.
	maxWait       = time.Second
	maxStreamWait = 6 * time.Second
	// A patient stream is refused only if its log has answered nothing for this long, which a failover does not take.
	stuckFor = 3 * time.Second
	// A log is crowded once a new request would wait for crowdedWait, and until it has credit to spare or its queue has not stood for as long.
	// If that ended with each short lull, every writer would send its whole backlog at once.
	crowdedWait = maxStreamWait / 2
	// Credit for a request that is yet to be read is taken back if the request has not arrived within maxArrival.
	maxArrival = 250 * time.Millisecond

	sweepEvery = 50 * time.Millisecond
)

// ErrRefused means that a request got no credit, and so has not been appended.
var ErrRefused error = api.Errorf(api.Error_REFUSED, "this node has more appends of the log than it can hold; try again")

// A Limit is what a log's sequencer is taking from this node.
type Limit struct {
	// Bytes is how much is worth having unanswered. More would only wait at the gateway, where nothing can overtake or refuse it.
	Bytes int
	// Slow is set if the log's last answer was slow, so that a second without one does not show that the log is stuck.
	Slow bool
}

// A Ledger has one node's credit for appends. It belongs to the loop.
type Ledger struct {
	loop  *loop.Loop
	limit func(log string) Limit

	held, waiting quota.Quota
	logs          map[string]*logCredit
	// queued has the logs whose queues are not empty, in the order in which they are served.
	queued []*logCredit
	// expected has the accounts with credit for a request that is yet to be read.
	expected []*Account

	lastID, lastTicket uint64
	// clock advances only with the sweeps, so a pause of this node counts against nobody.
	clock                time.Duration
	nextGrant, nextSweep loop.Alarm
	grantDue             func() // is grant, bound once
}

// A logCredit is what the accounts of one log have in common. It lasts while any is open or holds credit.
type logCredit struct {
	name     string
	id       uint64 // in the quotas
	accounts int
	// small is the credit that needed only memory, and dealt is the rest.
	small, dealt int
	queue        queue
	// answered is when a request last gave its credit back.
	answered time.Duration
	// waited is the longest wait in the queue, as of the last sweep.
	waited time.Duration
	// backlog is the bytes of the requests in the queue.
	backlog int
	pace    pace
	crowded bool
	// stood is when the queue was last standing.
	stood time.Duration
}

// standing reports whether some request has waited for maxWait.
func (log *logCredit) standing() bool { return log.waited > maxWait }

// A pace is how fast a queue moves. It has the bytes that left in the period that began at since, and in the two before.
type pace struct {
	bytes [3]int
	since time.Duration
}

// wait returns how long so many bytes will take to leave the queue, or zero if nothing shows that. It goes by the best period, since
// the one in which a log was handed over would make a short backlog look like an overload.
func (p *pace) wait(now time.Duration, bytes int) time.Duration {
	if now-p.since >= maxWait {
		p.bytes, p.since = [3]int{0, p.bytes[0], p.bytes[1]}, now
	}
	if best := slices.Max(p.bytes[:]); best > 0 {
		return time.Duration(float64(maxWait) * float64(bytes) / float64(best))
	}
	return 0
}

// NewLedger returns a ledger that asks a function for each log's limit.
func NewLedger(l *loop.Loop, limit func(log string) Limit) *Ledger {
	ledger := &Ledger{loop: l, limit: limit, held: quota.Quota{Size: maxHeld}, waiting: quota.Quota{Size: maxWaiting}, logs: map[string]*logCredit{}}
	ledger.grantDue = ledger.grant
	return ledger
}

// Held is the credit that all accounts hold together.
func (l *Ledger) Held() int { return l.held.InUse() }

// Standing reports whether some log's appends wait here for over a second before they get credit.
func (l *Ledger) Standing() bool {
	return slices.ContainsFunc(l.queued, func(log *logCredit) bool { return log.standing() || log.crowded })
}

// fits reports whether a log has credit for the request that is next in turn. The queue always has a quarter of the limit,
// so small requests cannot starve it. With more, the small requests would slow down until their writers had backlogs too.
func (l *Ledger) fits(log *logCredit, bytes int) bool {
	limit := l.limit(log.name).Bytes
	return log.dealt < max(limit-log.small, limit/4) && l.held.Allows(log.id, bytes)
}

func (l *Ledger) join(a *Account) {
	if len(a.log.queue) == 0 {
		l.queued, a.log.answered, a.log.pace = append(l.queued, a.log), l.clock, pace{since: l.clock}
	}
	heap.Push(&a.log.queue, a)
	a.log.backlog += a.claim.bytes
	l.waiting.Add(a.log.id, a.claim.memory())
	l.sweepSoon()
}

func (l *Ledger) leave(a *Account) {
	log := a.log
	heap.Remove(&log.queue, a.place-1)
	log.backlog -= a.claim.bytes
	l.waiting.Add(log.id, -a.claim.memory())
	if len(log.queue) == 0 {
		log.waited = 0
		l.relieve(log)
		l.queued = slices.DeleteFunc(l.queued, func(other *logCredit) bool { return other == log })
	}
}

// relieve ends a log's crowding once it has no queue, and half of its credit is free. A queue may empty for a moment in an overload, as after a handover.
func (l *Ledger) relieve(log *logCredit) {
	log.crowded = log.crowded && (len(log.queue) > 0 || 2*log.dealt > l.limit(log.name).Bytes)
}

// grantSoon deals out credit once the rest of a round's answers have given theirs back.
func (l *Ledger) grantSoon() {
	if len(l.queued) > 0 {
		l.nextGrant.Set(l.loop, 0, l.grantDue)
	}
}

// grant lets in the first request of one log after another, for as long as any fits.
func (l *Ledger) grant() {
	for passed := 0; passed < len(l.queued); passed++ {
		log := l.queued[0]
		l.queued[copy(l.queued, l.queued[1:])] = log
		if a := log.queue[0]; l.fits(log, a.claim.bytes) {
			log.pace.bytes[0] += a.claim.bytes
			l.leave(a)
			a.deal()
			a.holder.Credited(nil)
			passed = -1
		}
	}
}

func (l *Ledger) sweepSoon() { l.nextSweep.Set(l.loop, sweepEvery, l.sweep) }

// sweep takes back the credit of requests that have not arrived, and refuses those that have waited too long.
func (l *Ledger) sweep() {
	l.clock += sweepEvery
	l.expected = slices.DeleteFunc(l.expected, func(a *Account) bool {
		if l.clock > a.arriveBy {
			a.forgo()
		}
		a.listed = a.reserved > 0
		return !a.listed
	})
	var refused []*Account
	for _, log := range l.queued {
		refused = append(refused, l.judge(log)...)
	}
	for _, a := range refused {
		if a.place > 0 { // The holder of an earlier account may have closed this one.
			l.leave(a)
			a.holder.Credited(ErrRefused)
		}
	}
	l.grantSoon() // The next request may be smaller, or a limit may have risen.
	if len(l.queued) > 0 || len(l.expected) > 0 {
		l.sweepSoon()
	}
}

// judge takes stock of a log's queue, and returns the accounts to refuse.
func (l *Ledger) judge(log *logCredit) (refused []*Account) {
	var silent, longest time.Duration
	if !l.limit(log.name).Slow {
		silent = l.clock - log.answered
	}
	var newcomers []*Account
	for _, a := range log.queue {
		switch waited := l.clock - a.claim.since; {
		case a.givesUp(waited, silent):
			refused = append(refused, a)
		case waited <= sweepEvery && !a.patient:
			newcomers = append(newcomers, a)
		default:
			longest = max(longest, waited)
		}
	}
	wait := log.pace.wait(l.clock, log.backlog)
	if log.waited = longest; log.standing() {
		log.stood, log.crowded = l.clock, log.crowded || max(wait, longest) > crowdedWait
	} else if l.clock-log.stood > crowdedWait {
		log.crowded = false
	}
	// A queue moves slowly at first after a pause, so its pace refuses nobody until some request has truly waited long.
	if wait > maxStreamWait && longest > crowdedWait {
		refused = append(refused, newcomers...)
	}
	return refused
}

// A queue is a heap of the accounts that wait, with the oldest ticket first.
type queue []*Account

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].ticket < q[j].ticket }

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i+1, j+1
}

func (q *queue) Push(x any) {
	*q = append(*q, x.(*Account))
	x.(*Account).place = len(*q)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	a := (*q)[last]
	(*q)[last], a.place = nil, 0
	*q = (*q)[:last]
	return a
}
