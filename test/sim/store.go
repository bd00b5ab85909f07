package sim

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	storeName    = "store"
	storeTimeout = 150 * time.Millisecond
	// watchHold is how long a watch waits for news before it makes sure of the store.
	watchHold = 500 * time.Millisecond
)

// A store is the metadata store: linearizable, and at the far end of the network.
// So its outages, its lagging and broken watches, and the transactions that win
// after their callers have given up are all the network's doing.
type store struct {
	metastoretest.Store
	w *world
	// began is when it took the place of a lost one, if it did.
	began time.Duration
	// charter has its history, and restoreCommand says how each machine comes to join that.
	charter
	restoreCommand
	// full counts the faults under which it answers reads, and refuses writes.
	full int
	// waiting are the watches that wait for the next transaction.
	waiting []func()
	// observe sees each transaction at the instant at which it commits.
	observe func([]metastore.Pair)
}

func (s *store) fill() (free func()) {
	s.full++
	return func() { s.full-- }
}

// checkSeal fails the run if a sequencer seals its own working segment while the store takes no
// writes, and has not just seen it take one. The log would stop for as long as the store stays full.
func (s *store) checkSeal(p *process, d *dossier) {
	const just = 100 * time.Millisecond
	n := s.w.machine(p.name).node
	if s.full == 0 || n == nil || n.process != p || s.w.now-max(p.wrote, p.resumed) < just {
		return
	}
	if log := n.engine.Logs.Get(d.log); log != nil {
		if own := n.engine.Sequencers.Sequencer(log); own != nil && own.Segment.Placement.ID == d.placement.ID && own.Err == nil && own.Stalled() == 0 {
			s.w.violate("%s seals a working segment of log %s while the store takes no writes", p.name, d.log)
		}
	}
}

func (s *store) commit(txn metastore.Txn) metastore.Revision {
	revision := s.Apply(txn)
	if revision == 0 {
		s.w.reach(SwapLost)
		return 0
	}
	s.observe(s.History[revision-1])
	waiting := s.waiting
	s.waiting = nil
	for _, wake := range waiting {
		wake()
	}
	return revision
}

// A storeClient is one process's [metastore.KV].
type storeClient struct {
	*store
	p *process
}

func (c storeClient) Range(t *loop.Task, prefix string, since metastore.Revision) ([]metastore.Pair, metastore.Revision, error) {
	type answer struct {
		pairs    []metastore.Pair
		revision metastore.Revision
	}
	a, err := call(t, c.p, storeName, "store.range", storeTimeout, func() (answer, error) {
		return answer{c.Pairs(prefix, since), c.Revision()}, nil
	})
	return a.pairs, a.revision, err
}

func (c storeClient) Commit(t *loop.Task, txn metastore.Txn) (metastore.Revision, error) {
	abandoned := false
	defer func() { abandoned = true }()
	method := "store.commit"
	if len(txn.Then) == 1 && txn.Then[0].Key == metastore.ProbeKey {
		method = "store.probe" // So that an ambush at a commit is one at a change.
	}
	revision, err := call(t, c.p, storeName, method, storeTimeout, func() (metastore.Revision, error) {
		if c.full > 0 {
			return 0, errors.New("database space exceeded")
		}
		revision := c.commit(txn)
		if revision != 0 && abandoned && len(txn.If) > 0 {
			c.w.reach(SwapWonLate)
		}
		return revision, nil
	})
	if revision != 0 {
		c.p.wrote = c.w.now
	}
	return revision, err
}

func (c storeClient) Watch(t *loop.Task, since metastore.Revision, apply func([]metastore.Pair) error) error {
	for {
		revision, err := loop.Await(t, func(done func(metastore.Revision, error)) {
			known := since
			request(c.p, storeName, "store.watch", watchHold+storeTimeout, func(reply func(metastore.Revision, error)) {
				c.onceBeyond(known, func() { reply(c.Revision(), nil) })
			}, done)
		})
		if err != nil {
			c.w.reach(WatchBroke)
			return err
		}
		for ; since < revision; since++ {
			if err := apply(c.History[since]); err != nil {
				return err
			}
		}
	}
}

// onceBeyond calls f when the store has passed a revision, or after watchHold.
func (s *store) onceBeyond(revision metastore.Revision, f func()) {
	if s.Revision() > revision {
		f()
		return
	}
	timer := s.w.after(watchHold, f)
	s.waiting = append(s.waiting, func() {
		if timer.index >= 0 {
			s.w.cancel(timer)
			f()
		}
	})
}

// An omniscient is a [metastore.KV] with no network in between, for the auditor.
type omniscient struct{ *store }

func (o omniscient) Range(_ *loop.Task, prefix string, since metastore.Revision) ([]metastore.Pair, metastore.Revision, error) {
	return o.Pairs(prefix, since), o.Revision(), nil
}

func (o omniscient) Commit(_ *loop.Task, txn metastore.Txn) (metastore.Revision, error) {
	return o.commit(txn), nil
}

func (o omniscient) Watch(t *loop.Task, _ metastore.Revision, apply func([]metastore.Pair) error) error {
	o.observe = func(pairs []metastore.Pair) { _ = apply(pairs) }
	return t.Wait(func(func(error)) {})
}
