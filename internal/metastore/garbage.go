package metastore

import (
	"fmt"

	"github.com/switchyard-log/switchyard/internal/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	deadPlacementPrefix = "dead/placements/"
	deadLogPrefix       = "dead/logs/"

	// maxBuried keeps a transaction within etcd's limit of 128 operations.
	maxBuried = 32
)

// Garbage is a placement that a change to a chain has marked dead. Only that
// mark allows data to be deleted: that no chain mentions it is not enough.
type Garbage struct {
	Placement loglet.Placement
	key       string
}

func (s *Store) condemn(p loglet.Placement) Pair {
	return Pair{Key: fmt.Sprintf("%s%016x", deadPlacementPrefix, s.endpoint.NewID()), Value: encode(p)}
}

// Garbage lists what is to be deleted, including the segments of deleted logs.
func (s *Store) Garbage(t *loop.Task) ([]Garbage, error) {
	logs, _, err := s.kv.Range(t, deadLogPrefix, 0)
	if err != nil {
		return nil, unreachable(err)
	}
	for _, log := range logs {
		if err := s.bury(t, log); err != nil {
			return nil, err
		}
	}
	pairs, _, err := s.kv.Range(t, deadPlacementPrefix, 0)
	if err != nil {
		return nil, unreachable(err)
	}
	garbage := make([]Garbage, len(pairs))
	for i, pair := range pairs {
		garbage[i].key = pair.Key
		if err := decode(pair, &garbage[i].Placement); err != nil {
			return nil, err
		}
	}
	return garbage, nil
}

// Collected forgets garbage that has been deleted.
func (s *Store) Collected(t *loop.Task, g Garbage) error {
	return s.write(t, Pair{Key: g.key})
}

// bury turns a deleted log's segments into garbage.
func (s *Store) bury(t *loop.Task, log Pair) error {
	var prefix string
	if err := decode(log, &prefix); err != nil {
		return err
	}
	segments, _, err := s.kv.Range(t, prefix, 0)
	if err != nil {
		return unreachable(err)
	}
	var pairs []Pair
	for i, pair := range segments {
		var segment chain.Segment
		if err := decode(pair, &segment); err != nil {
			return err
		}
		pairs = append(pairs, Pair{Key: pair.Key})
		for _, p := range segment.Placements() {
			pairs = append(pairs, s.condemn(p))
		}
		if (i+1)%maxBuried == 0 {
			if err := s.write(t, pairs...); err != nil {
				return err
			}
			pairs = nil
		}
	}
	return s.write(t, append(pairs, Pair{Key: log.Key})...)
}

func (s *Store) write(t *loop.Task, pairs ...Pair) error {
	if _, err := s.kv.Commit(t, Txn{Then: pairs}); err != nil {
		return unreachable(err)
	}
	return nil
}
