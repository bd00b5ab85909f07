package metastore

import (
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// Each cursor is a key. Each log also has a floor, below which no cursor can be set, and beyond which the log is never trimmed.
//
// Suppose that a reader sets a cursor at 5 while a trim to 10 is under way. Whatever creates a cursor, deletes one, moves one
// back or raises the floor does so by compare-and-swap on the floor's key. So either the cursor holds the floor back, or the
// floor refuses the cursor. A move forwards can only help a trim, so it compares only its own key, and competes with nobody.

const cursorPrefix = "cursors/"

func floorKey(log uint64) string { return fmt.Sprintf("%s%016x/", cursorPrefix, log) }

func cursorKey(log uint64, name string) string { return floorKey(log) + name }

// SyncCursors brings [Store.Cursors] up to date, in one attempt.
func (s *Store) SyncCursors(t *loop.Task) error { return s.cursorMirror.sync(t) }

// SetCursor creates or moves a cursor of a log. After an error the change may have been made, or may be yet.
func (s *Store) SetCursor(t *loop.Task, c *chain.Chain, name string, p batch.Position) error {
	return s.changeCursor(t, c, name, &p)
}

// DeleteCursor is [Store.SetCursor] for removing one, if it exists.
func (s *Store) DeleteCursor(t *loop.Task, c *chain.Chain, name string) error {
	return s.changeCursor(t, c, name, nil)
}

func (s *Store) changeCursor(t *loop.Task, c *chain.Chain, name string, to *batch.Position) error {
	return s.updateCursors(t, c.ID, func(log *logCursors, began Revision) (*Txn, error) {
		old, exists := log.named[name]
		switch {
		case old.revision > began:
			// This node may have been frozen while the reader retried elsewhere and went on. A late deletion would
			// then remove a cursor that has been set again, and let the log be trimmed under its reader.
			return nil, api.Errorf(api.Error_UNKNOWN, "cursor %q has been changed meanwhile; try again", name)
		case to != nil && *to < log.floor.position:
			return nil, api.Errorf(api.Error_TRIMMED, "position %d of log %q is being trimmed, to %d", *to, c.Name, log.floor.position).With(uint64(log.floor.position))
		case to != nil && !exists:
			if err := s.Cursors.checkRoom(log, name); err != nil {
				return nil, err
			}
		}
		key := cursorKey(c.ID, name)
		txn := &Txn{If: []Pair{{Key: key, Revision: old.revision}}, Then: []Pair{{Key: key}}}
		if to != nil {
			txn.Then[0].Value = encode(*to)
		}
		if forwards := exists && to != nil && *to >= old.position; !forwards {
			log.swapFloor(txn, c.ID, log.floor.position)
		}
		return txn, nil
	})
}

// RaiseFloor raises a log's floor as far towards the chain's trim target as the cursors allow, and returns how far the log may now be trimmed.
func (s *Store) RaiseFloor(t *loop.Task, c *chain.Chain) (floor batch.Position, _ error) {
	err := s.updateCursors(t, c.ID, func(log *logCursors, _ Revision) (*Txn, error) {
		floor = log.reach(c)
		if floor == log.floor.position {
			return nil, nil
		}
		txn := new(Txn)
		log.swapFloor(txn, c.ID, floor)
		return txn, nil
	})
	return min(floor, c.TrimTarget), err
}

func (log *logCursors) swapFloor(txn *Txn, id uint64, floor batch.Position) {
	txn.If = append(txn.If, Pair{Key: floorKey(id), Revision: log.floor.revision})
	txn.Then = append(txn.Then, Pair{Key: floorKey(id), Value: encode(floor)})
}

// updateCursors commits the transaction that plan makes, if it makes one, and plans again whenever the mirror turns out
// to have been behind. Plan is given the revision at which the call began, and is called with the mirror locked.
func (s *Store) updateCursors(t *loop.Task, id uint64, plan func(log *logCursors, began Revision) (*Txn, error)) error {
	began, err := s.cursorMirror.latest(t)
	for known, hasTurn := began, false; err == nil; {
		if err := s.cursorMirror.await(t, known); err != nil {
			return err
		}
		var txn *Txn
		s.Cursors.view(id, func(log *logCursors) { txn, err = plan(log, began) })
		if txn == nil {
			return err
		}
		if !hasTurn && slices.ContainsFunc(txn.If, func(p Pair) bool { return p.Key == floorKey(id) }) {
			// Of a thousand readers that all made their cursors at once, one would win each round.
			own := new(loop.Signal)
			s.floorTurns[id] = append(s.floorTurns[id], own)
			defer s.endFloorTurn(id, own)
			for s.floorTurns[id][0] != own {
				own.Wait(t)
			}
			hasTurn = true
			continue
		}
		txn.Then = append(txn.Then, versionPair(cursorPrefix))
		revision, failure := s.kv.Commit(t, *txn)
		if failure != nil {
			return unreachable(failure)
		} else if revision != 0 {
			_ = s.cursorMirror.await(t, revision) // The next in the queue would lose a round without it.
			return nil
		}
		known, err = s.cursorMirror.latest(t)
	}
	return err
}

// endFloorTurn takes a call out of the queue of this node's calls that write a log's floor.
// One that gives up while it waits lets no other go early, or a slow store would get them all at once.
func (s *Store) endFloorTurn(id uint64, turn *loop.Signal) {
	queue := slices.DeleteFunc(s.floorTurns[id], func(other *loop.Signal) bool { return other == turn })
	if len(queue) == 0 {
		delete(s.floorTurns, id)
		return
	}
	s.floorTurns[id] = queue
	queue[0].Broadcast()
}

// DeleteOrphanedCursors removes the cursors and the floors of the logs that have been deleted.
func (s *Store) DeleteOrphanedCursors(t *loop.Task) error {
	s.AwaitLoaded(t)
	if err := s.SyncCursors(t); err != nil {
		return err
	}
	orphans := s.withoutChains(s.Cursors.Logs())
	if len(orphans) == 0 {
		return nil
	}
	// This node may have heard of a new log's cursors before it has heard of the log.
	if err := s.Sync(t); err != nil {
		return err
	}
	for _, id := range s.withoutChains(orphans) {
		var keys []Pair
		for _, c := range s.Cursors.Of(id, "") {
			keys = append(keys, Pair{Key: cursorKey(id, c.Name)})
		}
		for some := range slices.Chunk(append(keys, Pair{Key: floorKey(id)}), maxWrites) {
			if _, err := s.kv.Commit(t, Txn{Then: append(some, versionPair(cursorPrefix))}); err != nil {
				return unreachable(err)
			}
		}
	}
	return nil
}

func (s *Store) withoutChains(logs []uint64) []uint64 {
	living := map[uint64]bool{}
	for _, c := range s.chains {
		living[c.ID] = true
	}
	return slices.DeleteFunc(logs, func(id uint64) bool { return living[id] })
}
