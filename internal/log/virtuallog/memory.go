package virtuallog

import (
	"container/list"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/quota"
	"github.com/switchyard-log/switchyard/loop"
)

// What a client is to be sent takes memory from when it is asked of a loglet until the
// client's connection has it. That memory comes from a pool, of which each log has a share.
// Each kind of read has a pool of its own, so that no kind waits for another. A sequencer's
// replay needs none: there are few of those, and they never stall.
type poolKind int

const (
	tailPool    poolKind = iota // followers at the tail
	followPool                  // followers that have fallen a little behind
	historyPool                 // other scans
	lookupPool                  // the first entries of any read, which for a short one are all
	poolKinds
)

var poolBytes = [poolKinds]int{tailPool: 48 << 20, followPool: 48 << 20, historyPool: 96 << 20, lookupPool: 64 << 20}

const (
	// A client has stalled once it has taken nothing for stallLimit. It then loses what was read
	// ahead for it. If others are waiting for the memory that it still holds, it is evicted.
	stallLimit = 500 * time.Millisecond
	// A log's new reads are refused while maxWaiting of its reads wait for a pool, or one has
	// waited so long that the stalled have all been evicted in vain. A client that has no part in that is spared.
	maxWaiting = 1024
	maxWait    = 2 * stallLimit
)

type pool struct {
	loop  *loop.Loop
	quota quota.Quota
	// queues has an entry for each log with reads that wait, in the order in which they get a turn.
	queues []*readQueue
	// sending is the reservations that wait for their clients, oldest first.
	sending  list.List
	evicting *loop.Task
}

// A readQueue is one log's reads that wait for a pool. It is never empty.
type readQueue struct {
	log          uint64
	reservations quota.Queue[*reservation]
	// turn is how long the log's clients have lately taken over their first page with a reservation. See [reservation.lasts].
	turn time.Duration
}

// A reservation is one read's memory. A nil hold takes none.
type reservation struct {
	pool  *pool
	log   uint64
	bytes int
	evict func()

	since   time.Time                  // when it began to wait, for the pool or for its client
	waiting *quota.Place[*reservation] // in its log's queue
	granted func(error)

	until time.Time // the end of its turn, if it waited for one
	sent  bool
}

func overloaded(l *Log) error {
	return api.Errorf(api.Error_REFUSED, "this node has more reads of log %q than it can serve; try again", l.Name())
}

func (p *pool) queue(log uint64) *readQueue {
	if i := slices.IndexFunc(p.queues, func(l *readQueue) bool { return l.log == log }); i >= 0 {
		return p.queues[i]
	}
	return nil
}

// full reports whether a client's new reads of a log must be refused.
func (p *pool) full(log uint64, client quota.Client) bool {
	l := p.queue(log)
	return l != nil && (l.reservations.Len() >= maxWaiting || p.loop.Since(l.reservations.Oldest().since) > maxWait) && !l.reservations.Welcomes(client)
}

// take waits until the log may hold so many more bytes. The caller must release the reservation.
func (p *pool) take(t *loop.Task, log uint64, bytes int, r Reading) *reservation {
	h, l := &reservation{pool: p, log: log, bytes: bytes, evict: r.Evict}, p.queue(log)
	if l == nil && p.quota.Take(log, bytes) {
		return h
	}
	if l == nil {
		l = &readQueue{log: log}
		p.queues = append(p.queues, l)
	}
	h.since, h.waiting = t.Now(), l.reservations.Join(r.Client, h)
	if !p.evicting.Running() {
		p.evicting = t.Go(p.evictStalled)
	}
	unclaimed := h // if the task is cancelled as it waits
	defer func() { unclaimed.release() }()
	_ = t.Wait(func(granted func(error)) { h.granted = granted })
	unclaimed = nil
	return h
}

// takeAhead is take for a reader that holds some bytes already, and would rather do without
// than wait. Readers share their log's room by the rule by which logs share the pool.
func (p *pool) takeAhead(log uint64, bytes, held int, evict func()) *reservation {
	if p.queue(log) != nil || held >= p.quota.Room(log) || !p.quota.Take(log, bytes) {
		return nil
	}
	return &reservation{pool: p, log: log, bytes: bytes, evict: evict}
}

// grant lets in the first read of one log after another, for as long as any fits.
func (p *pool) grant() {
	for passed := 0; passed < len(p.queues); passed++ {
		l := p.queues[0]
		p.queues = append(p.queues[1:], l)
		if h := l.reservations.Next().Request; p.quota.Take(l.log, h.bytes) {
			h.until = p.loop.Now().Add(l.turn)
			l.reservations.Serve(h.waiting)
			h.leftQueue()
			h.granted(nil)
			passed = -1
		}
	}
}

// evictStalled runs while reads wait. A stalled client is evicted only for the sake of its
// own log or of one that holds less, so that one log's greed costs the others nothing.
func (p *pool) evictStalled(t *loop.Task) {
	for t.Sleep(stallLimit / 8); len(p.queues) > 0; t.Sleep(stallLimit / 8) {
		least := p.quota.Size
		for _, l := range p.queues {
			least = min(least, p.quota.Of(l.log))
		}
		var stalled []*reservation
		for e := p.sending.Front(); e != nil && t.Since(e.Value.(*reservation).since) >= stallLimit; e = e.Next() {
			if h := e.Value.(*reservation); p.quota.Of(h.log) >= least {
				stalled = append(stalled, h)
			}
		}
		for _, h := range stalled {
			h.evict()
		}
	}
}

func (h *reservation) leaveQueue() {
	h.pool.queue(h.log).reservations.Leave(h.waiting)
	h.leftQueue()
}

func (h *reservation) leftQueue() {
	h.pool.queues = slices.DeleteFunc(h.pool.queues, func(l *readQueue) bool { return l.reservations.Len() == 0 })
	h.waiting = nil
}

// lasts reports whether a read may use its hold again, for about so many bytes of that pool.
//
// A stalled client keeps its memory for stallLimit, and a prompt one for milliseconds. If each
// turn were one page, the prompt one would wait behind a whole queue of stalled ones for every
// page. So a turn is a length of time: as long as the log's other clients take over a page.
// Among prompt clients that is still about one page, so their queue moves as fast as before.
func (h *reservation) lasts(p *pool, bytes int) bool {
	return h != nil && h.pool == p && bytes <= 2*h.bytes && p.loop.Now().Before(h.until)
}

// resize corrects the estimate for which a reservation was taken.
func (h *reservation) resize(bytes int) {
	if h != nil {
		h.pool.quota.Add(h.log, bytes-h.bytes)
		h.bytes = bytes
		h.pool.grant()
	}
}

// release may be repeated.
func (h *reservation) release() {
	if h != nil && h.waiting != nil {
		h.leaveQueue()
		h.bytes = 0
	}
	h.resize(0)
}

// send calls f, which returns once the client has taken what is held.
func (h *reservation) send(f func()) {
	if h != nil && h.evict != nil {
		h.since = h.pool.loop.Now()
		defer h.pool.sending.Remove(h.pool.sending.PushBack(h))
		defer h.noteSent()
	}
	f()
}

// noteSent counts only a reservation's first page, or one prompt client would outweigh many that stall.
func (h *reservation) noteSent() {
	if l := h.pool.queue(h.log); l != nil && !h.sent {
		l.turn += (min(h.pool.loop.Since(h.since), stallLimit) - l.turn) / 8
	}
	h.sent = true
}

// LimitReaders sets the size of every pool, so that a simulation can fill them with little data. It must be at least 1 MiB.
func (ls *Logs) LimitReaders(bytes int) {
	for i := range ls.pools {
		ls.pools[i].quota.Size = bytes
	}
}

// ReservedForReaders is how many bytes this node holds for the reads of clients.
func (ls *Logs) ReservedForReaders() (bytes int) {
	for i := range ls.pools {
		bytes += ls.pools[i].quota.InUse()
	}
	return bytes
}
