package metastore

import (
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// The loss of a node with thousands of logs has each of them read its chain and change it several times. A request to etcd
// costs every member much the same whether it has one key or a hundred. So the calls that come while others are out
// travel together, in a convoy. A convoy leaves only after all its calls were made, so its answer is as fresh as each one's own would be.
//
// The changes of a convoy become one transaction, with all their conditions. If that wins, each has won. If it gets no answer,
// each may have. If a condition fails, nothing was written, and each is sent again alone, so one contested chain fails no other.
const (
	// A call leaves at once while fewer than convoysOut are out, so a lone handover waits for nothing.
	convoysOut = 2
	// convoyWait bounds the wait for those, which may have been lost.
	convoyWait = 20 * time.Millisecond
	// An operator's own etcd need allow only 128 operations and 1.5 MiB in a transaction, and the client adds a few conditions.
	convoyPairs = 100
	convoyBytes = 256 << 10
)

// A convoyLine gathers the calls of one kind.
type convoyLine struct {
	loop *loop.Loop
	// send makes one request for a whole convoy. Calls that are all alike, such as reads of the revision, have empty transactions.
	send func(*loop.Task, Txn) (Revision, error)

	waiting []*convoyCall // oldest first
	out     int
	alarm   loop.Alarm
}

type convoyCall struct {
	Txn
	// answer is nil once the caller has gone.
	answer func(Revision, error)
	// alone is set if no other call's conditions went with this one's.
	alone bool
}

// call has the same contract as the line's send.
func (l *convoyLine) call(t *loop.Task, txn Txn) (Revision, error) {
	if l.out < convoysOut && len(l.waiting) == 0 {
		l.out++
		defer l.returned()
		return l.send(t, txn)
	}
	c := &convoyCall{Txn: txn}
	defer func() { c.answer = nil }()
	revision, err := loop.Await(t, func(done func(Revision, error)) {
		c.answer, l.waiting = done, append(l.waiting, c)
		l.alarm.Set(l.loop, convoyWait, l.depart)
	})
	if revision == 0 && err == nil && !c.alone {
		return l.send(t, txn)
	}
	return revision, err
}

func (l *convoyLine) returned() {
	if l.out--; len(l.waiting) > 0 && l.out < convoysOut {
		l.alarm.Set(l.loop, 0, l.depart)
	}
}

// depart sends all the calls that wait. Each convoy has a task of its own, so a caller that gives up affects no other.
func (l *convoyLine) depart() {
	rest := slices.DeleteFunc(l.waiting, func(c *convoyCall) bool { return c.answer == nil })
	for l.waiting = nil; len(rest) > 0; {
		txn, n := merge(rest)
		calls := rest[:n]
		rest = rest[n:]
		l.out++
		l.loop.Go(func(t *loop.Task) {
			defer l.returned()
			revision, err := l.send(t, txn)
			for _, c := range calls {
				if c.alone = n == 1 || len(txn.If) == 0; c.answer != nil {
					c.answer(revision, err)
				}
			}
		})
	}
}

// merge returns one transaction for as many of the first calls as can share it. No two of those
// touch a key that either writes, so together they do what they would have done one after another.
func merge(calls []*convoyCall) (all Txn, n int) {
	written, bytes := map[string]bool{}, 0 // The map has false for a key that is only compared.
	for _, c := range calls {
		clashes := slices.ContainsFunc(c.If, func(p Pair) bool { return written[p.Key] })
		for _, p := range c.Then {
			_, touched := written[p.Key]
			clashes, bytes = clashes || touched, bytes+len(p.Key)+len(p.Value)
		}
		if n > 0 && (clashes || bytes > convoyBytes || max(len(all.If)+len(c.If), len(all.Then)+len(c.Then)) > convoyPairs) {
			break
		}
		for _, p := range c.If { // Most chains have the same conditions on the nodes' records.
			if !slices.ContainsFunc(all.If, func(other Pair) bool { return other.Revision == p.Revision && other.Key == p.Key }) {
				all.If, written[p.Key] = append(all.If, p), false
			}
		}
		for _, p := range c.Then {
			all.Then, written[p.Key] = append(all.Then, p), true
		}
		n++
	}
	return all, n
}

// commitInConvoy is [KV.Commit]. Only changes to chains share a revision, which is harmless because versions are compared only within one log.
func (s *Store) commitInConvoy(t *loop.Task, txn Txn) (Revision, error) {
	ofChain := func(p Pair) bool { return strings.HasPrefix(p.Key, logPrefix) && p.Value != nil }
	ofCursors := func(p Pair) bool { return strings.HasPrefix(p.Key, cursorPrefix) }
	if slices.ContainsFunc(txn.Then, ofChain) && !slices.ContainsFunc(txn.Then, ofCursors) {
		return s.changes.call(t, txn)
	}
	return s.kv.Commit(t, txn)
}
