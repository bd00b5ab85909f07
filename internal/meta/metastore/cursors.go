package metastore

import (
	"cmp"
	"fmt"
	"maps"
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
	_, err := s.MoveCursor(t, c, name, p)
	return err
}

// MoveCursor is [Store.SetCursor], and also reports whether the cursor existed and has gone forwards.
func (s *Store) MoveCursor(t *loop.Task, c *chain.Chain, name string, p batch.Position) (advanced bool, _ error) {
	return s.changeCursor(t, c, name, &p)
}

// DeleteCursor is [Store.SetCursor] for removing one, if it exists.
func (s *Store) DeleteCursor(t *loop.Task, c *chain.Chain, name string) error {
	_, err := s.changeCursor(t, c, name, nil)
	return err
}

func (s *Store) changeCursor(t *loop.Task, c *chain.Chain, name string, to *batch.Position) (advanced bool, err error) {
	attempt := cmp.Or(s.attempts[t], new(Attempt))
	since := attempt.Since
	err = s.updateCursors(t, c.ID, func(all *Cursors, log *logCursors, began Revision) (*cursorWrite, error) {
		old, exists := log.named[name]
		switch {
		case since != 0 && old.revision > since && to != nil && *to == old.position: // An earlier attempt may have set it.
			return nil, nil
		case since != 0 && (old.revision > since || to != nil && !exists && log.deletedAt(name) > since):
			return nil, errStale
		case old.revision > began:
			// This node may have been frozen while the reader retried elsewhere and went on. A late deletion would
			// then remove a cursor that has been set again, and let the log be trimmed under its reader.
			return nil, api.Errorf(api.Error_UNKNOWN, "cursor %q has been changed meanwhile; try again", name)
		case to != nil && *to < log.floor.position:
			return nil, api.Errorf(api.Error_TRIMMED, "position %d of log %q is being trimmed, to %d", *to, c.Name, log.floor.position).With(uint64(log.floor.position))
		case to != nil && !exists:
			if err := all.checkRoom(log, name); err != nil {
				return nil, err
			}
		}
		write := &cursorWrite{key: cursorKey(c.ID, name), replaces: old.revision, change: attempt.ID}
		if to != nil {
			write.value, write.forwards = encode(*to), exists && *to >= old.position
			advanced = exists && *to > old.position
		}
		return write, nil
	})
	return advanced, err
}

// CursorsRevision is the store's revision as of which [Store.Cursors] is, at least. It is zero until any cursor has been heard of.
func (s *Store) CursorsRevision() Revision { return s.cursorMirror.revision }

// RestoreCursors sets cursors of the log with a name and an ID, provided that its chain is still the one
// which the mirror gave, or that it has none. So a slow rebuild sets none back once the log has gone on.
func (s *Store) RestoreCursors(t *loop.Task, old *chain.Chain, name string, id uint64, cursors map[string]batch.Position) error {
	unchanged := Pair{Key: headKey(name)}
	if old != nil {
		unchanged.Revision = Revision(old.Version)
	}
	for names := range slices.Chunk(slices.Sorted(maps.Keys(cursors)), maxWrites-1) {
		var pairs []Pair
		for _, cursor := range names {
			pairs = append(pairs, Pair{Key: cursorKey(id, cursor), Value: encode(cursors[cursor])})
		}
		if err := fill(t, s.kv, unchanged, append(pairs, versionPair(cursorPrefix))); err != nil {
			return err
		}
	}
	return nil
}

// RaiseFloor raises a log's floor as far towards the chain's trim target as the cursors allow, and returns how far the log may now be trimmed.
//
// The trim may be withdrawn meanwhile, so the first try needs the chain to be unchanged. A busy chain would
// starve such tries, so the next need only that no withdrawal has left its mark since the chain was read again.
func (s *Store) RaiseFloor(t *loop.Task, c *chain.Chain) (floor batch.Position, _ error) {
	var unwithdrawn *Pair
	reread := func(t *loop.Task) error {
		mark := Pair{Key: withdrawalKey(c.Name)}
		found, _, err := s.kv.Range(t, mark.Key, 0)
		if err != nil {
			return unreachable(err)
		} else if len(found) > 0 {
			mark.Revision = found[0].Revision
		}
		if _, err = s.Refresh(t, c.Name); err == nil {
			unwithdrawn = &mark
		}
		return err
	}
	err := s.updateCursors(t, c.ID, func(_ *Cursors, log *logCursors, _ Revision) (*cursorWrite, error) {
		switch latest := s.chains[c.Name]; {
		case latest == nil || latest.ID != c.ID:
			return nil, NoSuchLog(c.Name)
		case latest.Version != c.Version:
			c = latest
		}
		floor = log.reach(c)
		if floor == log.floor.position {
			return nil, nil
		}
		write := log.floorWrite(c.ID, floor)
		write.condition, write.reread = cmp.Or(unwithdrawn, &Pair{Key: headKey(c.Name), Revision: s.versions[c.Name]}), reread
		return write, nil
	})
	return min(floor, c.TrimTarget), err
}

func withdrawalKey(log string) string { return (&Attempt{Name: log}).key(withdrawal) }

// settleFloor adds to a change that withdraws a trim what keeps the floor and the trim point together.
//
// A floor never falls, since a node that has raised it may yet trim to there. Left above the trim point, it would refuse cursors
// at entries that stay. So what the floor has passed is too late to withdraw, and is trimmed now. The rest can no longer raise it.
func (s *Store) settleFloor(c *chain.Chain, head *chain.Head) (txn Txn) {
	if head.TrimTarget >= c.TrimTarget && head.Overrule >= c.Overrule {
		return txn
	}
	s.Cursors.view(c.ID, func(log *logCursors) {
		txn.If = []Pair{{Key: floorKey(c.ID), Revision: log.floor.revision}}
		if !c.TrimPaused {
			head.Trim = max(head.Trim, min(log.floor.position, c.TrimTarget))
			head.TrimTarget = max(head.TrimTarget, head.Trim)
		}
	})
	txn.Then = []Pair{{Key: withdrawalKey(c.Name), Value: []byte{'0' + format}}}
	return txn
}

// A cursorWrite is a compare-and-swap on the key of a cursor or of a floor.
type cursorWrite struct {
	key      string
	value    []byte // nil deletes
	replaces Revision
	forwards bool   // It moves a cursor forwards.
	change   uint64 // the ID of the client's change that it makes, if any
	// condition, if set, is another key that must still have its revision. If the write loses, reread is called.
	condition *Pair
	reread    func(*loop.Task) error
}

func (log *logCursors) floorWrite(id uint64, floor batch.Position) *cursorWrite {
	return &cursorWrite{key: floorKey(id), value: encode(floor), replaces: log.floor.revision}
}

// A cursorPlan says what a call must write, if anything, given the cursors and the revision at which the call began.
// It is called with the cursors locked, and again whenever they turn out to have been behind.
type cursorPlan func(all *Cursors, log *logCursors, began Revision) (*cursorWrite, error)

func (plan cursorPlan) on(all *Cursors, id uint64, began Revision) (write *cursorWrite, err error) {
	all.view(id, func(log *logCursors) { write, err = plan(all, log, began) })
	return write, err
}

// updateCursors makes the write that plan asks for.
func (s *Store) updateCursors(t *loop.Task, id uint64, plan cursorPlan) error {
	began, err := s.cursorMirror.latest(t)
	if err != nil {
		return err
	}
	if err := s.cursorMirror.await(t, began); err != nil {
		return err
	}
	write, err := plan.on(s.Cursors, id, began)
	if write == nil {
		return err
	}
	if write.forwards {
		if won, err := s.commitCursors(t, write); won || err != nil {
			return err
		}
	}
	return s.commitInGroup(t, id, &floorCall{plan: plan, began: began})
}

// commitCursors makes all of the writes or none, and says which. Either way it lets the mirror catch up, or the next plan would lose too.
func (s *Store) commitCursors(t *loop.Task, writes ...*cursorWrite) (won bool, _ error) {
	var (
		txn     Txn
		deleted []string
		changes []uint64
		raise   *cursorWrite // the one that has a condition
	)
	for _, w := range writes {
		if w.value == nil {
			deleted = append(deleted, w.key)
		}
		if w.change != 0 {
			changes = append(changes, w.change)
		}
		if w.condition != nil {
			raise, txn.If = w, append(txn.If, *w.condition)
		}
		txn.If = append(txn.If, Pair{Key: w.key, Revision: w.replaces})
		txn.Then = append(txn.Then, Pair{Key: w.key, Value: w.value})
	}
	txn.Then = append(txn.Then, cursorsVersion(deleted, changes))
	revision, err := s.commitChecked(t, txn)
	if err != nil {
		return false, unreachable(err)
	} else if revision == 0 {
		if raise != nil {
			if err := raise.reread(t); err != nil {
				return false, err
			}
		}
		return false, s.SyncCursors(t)
	}
	_ = s.cursorMirror.await(t, revision)
	return true, nil
}

// DeleteOrphanedCursors removes the cursors and the floors of the logs that have been deleted.
func (s *Store) DeleteOrphanedCursors(t *loop.Task) error {
	s.AwaitInventoried(t) // A rebuild stores a log's cursors before its chain.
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
			if _, err := s.commitChecked(t, Txn{Then: append(some, cursorsVersion(nil, nil))}); err != nil {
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
