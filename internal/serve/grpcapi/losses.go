package grpcapi

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// reviewLossesEvery is half of the shortest outage that ends in a loss.
const reviewLossesEvery = time.Second

// A lossMark sums up the losses that have been accepted in all logs. See [api.WatchNodeResponse.LossMark].
type lossMark struct {
	byLog map[string]uint64 // of the logs that have had a loss; used on the loop
	sum   atomic.Uint64
	// looming is set while a log waits for nodes that are lost. An append that is sent then may be caught in a loss.
	looming atomic.Bool
}

// note takes a log's latest chain, which is nil if the log is deleted, and reports whether the mark has changed.
func (m *lossMark) note(name string, c *chain.Chain) (changed bool) {
	before, now := m.byLog[name], uint64(0)
	delete(m.byLog, name)
	if c != nil && c.LostTo > 0 {
		now = uint64(c.LostTo) * (c.ID | 1) // So that one log's loss does not make up for another's deletion.
		m.byLog[name] = now
	}
	m.sum.Add(now - before)
	return now != before
}

// value is zero only while a loss looms. A writer that has been idle then asks first, and so waits out the loss with nothing sent.
func (m *lossMark) value() uint64 {
	if m.looming.Load() {
		return 0
	}
	return max(m.sum.Load()+1, 1)
}

// needsLostNodes reports whether a log's open segment may be unable to go on without some nodes.
func needsLostNodes(c *chain.Chain, lost []string) bool {
	nodes := c.Open().Placement.Nodes()
	missing := 0
	for _, node := range nodes {
		if slices.Contains(lost, node) {
			missing++
		}
	}
	return missing > 1 || missing == 1 && len(nodes) < 3
}

// followLosses keeps the mark up to date, and tells every spare's client when it changes.
func (s *Server) followLosses(t *loop.Task) {
	store := s.Engine.Store
	s.losses.byLog = map[string]uint64{}
	for _, c := range store.Chains() {
		s.losses.note(c.Name, c)
	}
	store.OnChain(func(name string) {
		if s.losses.note(name, store.Chain(name)) {
			go s.tellAll()
		}
	})
	for ; ; t.Sleep(reviewLossesEvery) {
		r := s.routing.Load()
		looming := r != nil && len(r.lost) > 0 && slices.ContainsFunc(store.Chains(), func(c *chain.Chain) bool { return needsLostNodes(c, r.lost) })
		if s.losses.looming.Swap(looming) != looming {
			go s.tellAll()
		}
	}
}

func (s *Server) tellAll() {
	s.watchers.mu.Lock()
	nodes := slices.Collect(maps.Keys(s.watchers.byNode))
	s.watchers.mu.Unlock()
	for _, node := range nodes {
		s.tell(node)
	}
}
