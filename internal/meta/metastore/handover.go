package metastore

import (
	"errors"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A handover is decided when its successor's begin commits, and the store hears of it
// afterwards, or much later if it is down. Until then this node shows the chain as it
// will be, and any change that it makes to that chain records the handover first.
//
// Only the open segment of the store's own chain gets a successor, so a log has
// at most one handover that is not recorded.
type unrecorded struct {
	handover *chain.Handover
	stored   *chain.Chain
}

// Learn takes note of a handover whose begin is known to have committed. It reports
// whether the log's chain has that handover now, which it cannot if this node is far behind.
func (s *Store) Learn(name string, h *chain.Handover) bool {
	c := s.chains[name]
	if c != nil && c.Open().ID == h.From && s.Recorded(name) {
		s.unrecorded[name] = unrecorded{h, c}
		s.show(name, c)
		s.announceChain(name)
	}
	return c != nil && s.chains[name].Open().Number >= h.Next.Number
}

// Recorded reports whether the store has every handover of the log that this node knows of.
func (s *Store) Recorded(name string) bool { return s.unrecorded[name].handover == nil }

// Record returns once the store has every handover of the log that this node knows of.
func (s *Store) Record(t *loop.Task, name string) error {
	_, err := s.update(t, name, func(*chain.Chain) (*Txn, error) { return nil, nil })
	return err
}

// stored returns a log's chain as the store has it.
func (s *Store) stored(name string) *chain.Chain {
	if u, ahead := s.unrecorded[name]; ahead {
		return u.stored
	}
	return s.chains[name]
}

// show takes in a log's chain from the store, which is nil if the log is deleted.
func (s *Store) show(name string, stored *chain.Chain) {
	h, had := s.unrecorded[name].handover, segmentsOf(s.chains[name])
	delete(s.unrecorded, name)
	switch {
	case stored == nil:
		delete(s.chains, name)
	case h != nil && stored.Open().ID == h.From && !stored.GaveUp(h):
		s.unrecorded[name], s.chains[name] = unrecorded{h, stored}, stored.After(h)
	default:
		s.chains[name] = stored
	}
	s.segments += segmentsOf(s.chains[name]) - had
	s.keepSorted(name)
}

// keepSorted brings one log's place in [Store.Chains] up to date.
func (s *Store) keepSorted(name string) {
	i, found := slices.BinarySearchFunc(s.sorted, name, func(c *chain.Chain, name string) int { return strings.Compare(c.Name, name) })
	switch c := s.chains[name]; {
	case c != nil && found:
		s.sorted[i] = c
	case c != nil:
		s.sorted = slices.Insert(s.sorted, i, c)
	case found:
		s.sorted = slices.Delete(s.sorted, i, i+1)
	}
}

var errNotNamed = errors.New("this node's copy of the chain does not name the successor that has taken over")

// recording returns the transaction that records a log's unrecorded handover.
func (s *Store) recording(name string) (*Txn, error) {
	u := s.unrecorded[name]
	change := u.stored.Promote(u.handover)
	if change == nil {
		return nil, errNotNamed
	}
	return s.encodeChange(name, u.stored, change)
}
