package grpcapi

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// A lossMark sums up the losses that have been accepted in all logs. See [api.WatchNodeResponse.LossMark].
type lossMark struct {
	byLog map[string]uint64 // of the logs that have had a loss; used on the loop
	sum   atomic.Uint64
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

// value is never zero, which would say that this node tells of no losses.
func (m *lossMark) value() uint64 { return max(m.sum.Load()+1, 1) }

// followLosses keeps the mark up to date, and tells every spare's client when it changes. It runs on the loop.
func (s *Server) followLosses() {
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
}

func (s *Server) tellAll() {
	s.watchers.mu.Lock()
	nodes := slices.Collect(maps.Keys(s.watchers.byNode))
	s.watchers.mu.Unlock()
	for _, node := range nodes {
		s.tell(node)
	}
}
