package credit

import (
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/loop"
)

// Overhead is what an append costs beyond its bytes.
const Overhead = 256

// A Holder is told when the wait of its account is over, with nil or [ErrRefused].
type Holder interface{ Credited(err error) }

// An Account takes credit for one stream of appends to a log, or for a single append. It waits with one request at a time.
type Account struct {
	ledger *Ledger
	log    *logCredit
	holder Holder
	stream bool
	closed bool
	// patient is set if the stream's appends have tokens.
	patient bool

	// held is the credit of the unanswered requests, of which small needed only memory.
	held, small int
	// ticket is good for so many more bytes as are left.
	ticket uint64
	left   int

	claim claim // the latest
	place int   // one more than its index in the log's queue, or zero if it does not wait

	// reserved is the credit for a request that is yet to be read, and listed is set while the ledger watches that.
	reserved int
	arriveBy time.Duration
	listed   bool
}

type claim struct {
	bytes  int
	unread bool
	since  time.Duration
	// waited is how long an unread request took to get its credit. If it must wait again once it is read, it does not get as long again.
	waited time.Duration
}

func (c claim) memory() int {
	if c.unread {
		return 0
	}
	return c.bytes
}

// Stream opens an account for a stream without tokens. The log is given by name, since a request takes memory before its log has been found.
func (l *Ledger) Stream(log string, holder Holder) *Account {
	a := l.Single(log, holder)
	a.stream = true
	return a
}

// Patient opens an account for a stream whose appends have tokens. It is not refused for waiting while its log advances.
func (l *Ledger) Patient(log string, holder Holder) *Account {
	a := l.Stream(log, holder)
	a.patient = true
	return a
}

// givesUp reports whether a request is to be refused after a wait, when its log has answered nothing for some time.
func (a *Account) givesUp(waited, silent time.Duration) bool {
	switch {
	case a.patient:
		return min(waited, silent) > stuckFor
	case a.stream:
		return min(waited, silent) > maxWait || waited > maxStreamWait
	}
	return waited > maxWait
}

// Single opens an account for one append.
func (l *Ledger) Single(log string, holder Holder) *Account {
	shared := l.logs[log]
	if shared == nil {
		l.lastID++
		shared = &logCredit{name: log, id: l.lastID}
		l.logs[log] = shared
	}
	shared.accounts++
	return &Account{ledger: l, log: shared, holder: holder}
}

// Take asks for the credit of a request that has been read. If it returns neither true nor [ErrRefused], the holder is told later.
func (a *Account) Take(bytes int) (bool, error) {
	l, log := a.ledger, a.log
	expected := a.reserved > 0 && bytes <= 2*a.reserved // Many small batches cost far more than their size.
	a.forgo()
	a.claim = claim{bytes: bytes, since: l.clock - a.claim.waited}
	if a.stream && a.held+bytes <= api.SmallRequestBytes && l.held.Take(log.id, bytes) {
		a.held, a.small, log.small = a.held+bytes, a.small+bytes, log.small+bytes
		return true, nil
	}
	if expected && l.held.Allows(log.id, bytes) {
		a.deal()
		return true, nil
	}
	a.renewTicket()
	switch {
	case len(log.queue) == 0 && l.fits(log, bytes):
		a.deal()
		return true, nil
	case !l.waiting.Allows(log.id, bytes), log.standing() && !a.stream:
		return false, ErrRefused
	}
	l.join(a)
	return false, nil
}

// Expect asks whether a request of some size may be read, which is to be given to [Account.Take] next. If it returns false, the holder is told later.
//
// Suppose that 12,000 writers each have a backlog of 100 KB. If the node read their requests and refused those that did not fit, each
// writer would connect and send it all again, and the node would do little but read and refuse. A request that is unread takes no memory while it waits.
func (a *Account) Expect(bytes int) bool {
	a.forgo() // The last request that was expected may have had no batches, and so have taken nothing.
	if len(a.log.queue) == 0 && a.ledger.fits(a.log, bytes) {
		return true // Nothing is reserved, or callers that never send their requests could make a queue.
	}
	a.claim = claim{bytes: bytes, unread: true, since: a.ledger.clock}
	a.renewTicket()
	a.ledger.join(a)
	return false
}

// Waited is how long the latest request has waited for credit, to within 50 ms. It is for the holder to ask when it is told.
func (a *Account) Waited() time.Duration { return a.ledger.clock - a.claim.since }

// Crowded reports whether the log's requests queue for so long that its writers should send only [api.TurnBytes] at a time.
func (a *Account) Crowded() bool { return a.log.crowded }

func (a *Account) renewTicket() {
	if a.left <= 0 || a.log.crowded && a.left < quantum {
		a.ledger.lastTicket++
		a.ticket, a.left = a.ledger.lastTicket, quantum
	}
}

// deal gives the account the credit that it has claimed.
func (a *Account) deal() {
	l, bytes := a.ledger, a.claim.bytes
	l.held.Add(a.log.id, bytes)
	a.log.dealt += bytes
	if !a.claim.unread {
		a.held, a.left = a.held+bytes, a.left-bytes
		return
	}
	a.reserved, a.arriveBy = bytes, l.clock+maxArrival
	a.claim.waited = l.clock - a.claim.since
	if !a.listed {
		a.listed, l.expected = true, append(l.expected, a)
		l.sweepSoon()
	}
}

// forgo gives back the credit of a request that was yet to be read.
func (a *Account) forgo() {
	if a.reserved > 0 {
		a.ledger.held.Add(a.log.id, -a.reserved)
		a.log.dealt, a.reserved = a.log.dealt-a.reserved, 0
		a.ledger.grantSoon()
	}
}

// Give gives back the credit of a request that has been answered, or dropped.
func (a *Account) Give(bytes int) {
	l, log, small := a.ledger, a.log, min(bytes, a.small)
	l.held.Add(log.id, -bytes)
	a.held, a.small = a.held-bytes, a.small-small
	log.small, log.dealt, log.answered = log.small-small, log.dealt-(bytes-small), l.clock
	l.relieve(log)
	l.grantSoon()
	a.settle()
}

// Close ends the account's wait, of which the holder is not told. The credit that it holds must still be given back.
func (a *Account) Close() {
	if a.closed {
		return
	}
	if a.place > 0 {
		a.ledger.leave(a)
		a.ledger.grantSoon()
	}
	a.forgo()
	a.closed = true
	a.settle()
}

func (a *Account) settle() {
	if a.closed && a.held == 0 {
		if a.log.accounts--; a.log.accounts == 0 {
			delete(a.ledger.logs, a.log.name)
		}
	}
}

// Await is [Account.Take] for a task, which takes the place of the account's holder. A task that is cancelled must close the account.
func (a *Account) Await(t *loop.Task, bytes int) error {
	if ok, err := a.Take(bytes); ok || err != nil {
		return err
	}
	credited, heard := false, false
	defer func() {
		if credited && !heard { // The task was cancelled just after the credit came.
			a.Give(bytes)
		}
	}()
	err := t.Wait(func(done func(error)) {
		a.holder = holderFunc(func(err error) {
			credited = err == nil
			done(err)
		})
	})
	heard = true
	return err
}

type holderFunc func(error)

func (f holderFunc) Credited(err error) { f(err) }
