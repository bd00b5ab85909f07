package metastore

import (
	"errors"
	"maps"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// All drains share one key, so that two which would together cost a majority cannot both be granted. No backup has the key.
const drainsKey = livePrefix + "drains"

// A Drain is a node's maintenance. It lasts until it is removed, which some node does once the time is up.
type Drain struct {
	Until time.Time `json:"until"`
	// Request identifies the call that asked for it.
	Request uint64 `json:"request"`
}

// Drains are by the node's name.
type Drains map[string]Drain

// Drains returns those in force. The caller must not change them.
func (s *Store) Drains() Drains { return s.drains }

// Drained reports whether a node is in maintenance. [Store.OnNodes] tells of changes.
func (s *Store) Drained(name string) bool {
	_, drained := s.drains[name]
	return drained
}

// UpdateDrains edits the drains by compare-and-swap. Like [Store.Update], it goes on until the store answers.
func (s *Store) UpdateDrains(t *loop.Task, edit func(Drains) error) error {
	for {
		if err := Persist(t, func() error { return s.Sync(t) }); err != nil {
			return err
		}
		was, revision, next := s.drains, s.drainsAt, Drains{}
		maps.Copy(next, was)
		if err := edit(next); err != nil || maps.Equal(next, was) {
			return err
		}
		// The next round finds out what became of it.
		txn := Txn{If: []Pair{{Key: drainsKey, Revision: revision}}, Then: []Pair{{Key: drainsKey, Value: encode(next)}}}
		if _, err := s.commit(t, txn); errors.Is(err, errStale) {
			return err
		}
	}
}

func (s *Store) absorbDrains(pair Pair) error {
	var drains Drains
	if err := decode(pair, &drains); err != nil || pair.Revision <= s.drainsAt {
		return err
	}
	s.drains, s.drainsAt = drains, pair.Revision
	for _, f := range s.onNodes {
		f()
	}
	return nil
}
