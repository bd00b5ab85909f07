package sim

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/metastore"
	"github.com/switchyard-log/switchyard/internal/metastore/metastoretest"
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
	// parked are the watches that wait for the next transaction.
	parked []func()
	// observe sees each transaction at the instant at which it commits.
	observe func([]metastore.Pair)
}

func (s *store) commit(txn metastore.Txn) metastore.Revision {
	revision := s.Apply(txn)
	if revision == 0 {
		s.w.reach(SwapLost)
		return 0
	}
	s.observe(s.History[revision-1])
	parked := s.parked
	s.parked = nil
	for _, wake := range parked {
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
	return call(t, c.p, storeName, "store.commit", storeTimeout, func() (metastore.Revision, error) {
		revision := c.commit(txn)
		if revision != 0 && abandoned && len(txn.If) > 0 {
			c.w.reach(SwapWonLate)
		}
		return revision, nil
	})
}

func (c storeClient) Watch(t *loop.Task, since metastore.Revision, apply func([]metastore.Pair)) error {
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
			apply(c.History[since])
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
	s.parked = append(s.parked, func() {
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

func (o omniscient) Watch(t *loop.Task, _ metastore.Revision, apply func([]metastore.Pair)) error {
	o.observe = apply
	return t.Wait(func(func(error)) {})
}
