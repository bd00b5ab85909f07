package metastore

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/loop"
)

// Cursors move too often for each move to read and write a mark. A cursor's own key makes its attempts late, and the
// [history] of all cursors is in the mirror's memory: each transaction lists its changes' IDs in the version key.

const (
	cursorHistory = 1 << 16
	// changesItem begins that list. Older builds take it for the key of a deleted cursor of no log, and pass over it.
	changesItem = "changes/"
)

// cursorsVersion is the version key of a transaction that deletes some keys, and makes the changes with some IDs.
// It names the keys because a watch would not tell of the deletion of one that is absent.
func cursorsVersion(deleted []string, ids []uint64) Pair {
	item := []byte(changesItem)
	for _, id := range ids {
		item = fmt.Appendf(item, "%x ", id)
	}
	version := versionPair(cursorPrefix)
	version.Value = encode(append(deleted, string(item)))
	return version
}

// noteChanges takes the items of a version key, and returns the deleted keys. The lock is held.
func (m *Cursors) noteChanges(items []string, at Revision) (deleted []string) {
	last := len(items) - 1
	if last < 0 || !strings.HasPrefix(items[last], changesItem) { // The transaction may have made any change.
		m.history.From = max(m.history.From, at)
		return items
	}
	for hex := range strings.FieldsSeq(items[last][len(changesItem):]) {
		id, _ := strconv.ParseUint(hex, 16, 64)
		m.history.add(id, at, cursorHistory)
	}
	return items[:last]
}

func (m *Cursors) fate(a *Attempt) fate {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.history.fate(a.ID, a.Since)
}

// CheckCursorAttempt is [Store.CheckAttempt] for a cursor, whose own key shows neither that the revision is another
// store's, nor that the name is another log's. It follows a [Store.Refresh], and reads nothing if neither can be so.
func (s *Store) CheckCursorAttempt(t *loop.Task, identified bool) error {
	if a := s.attempts[t]; a == nil || a.Since == 0 || identified && a.Since <= s.lastRead {
		return nil
	}
	return s.CheckAttempt(t)
}

// shutOutOfCursor is [Store.shutOut] for a cursor. Unless the cursor has changed since the attempt's
// revision, it writes the cursor again as it is, or deletes it again if there is none.
func (s *Store) shutOutOfCursor(t *loop.Task, a *Attempt, outcome error) (fate, error) {
	c := s.chains[a.Name]
	if outcome == nil {
		return made, nil // The cursor has been written, by this attempt or since its revision.
	} else if CheckName("cursor", a.Cursor) != nil || CheckName("log", a.Name) != nil {
		return notMade, nil
	} else if c == nil || api.AsError(outcome).Code == api.Error_NO_SUCH_LOG {
		return uncertain, nil
	}
	marks, now, err := s.readMarks(t, a)
	if err != nil || now < a.Since {
		return uncertain, err
	}
	untouched := false
	err = s.updateCursors(t, c.ID, func(_ *Cursors, log *logCursors, _ Revision) (*cursorWrite, error) {
		old, exists := log.named[a.Cursor]
		if untouched = false; old.revision > a.Since || log.deleted[a.Cursor] > a.Since {
			return nil, nil
		}
		untouched = (exists || log.forgotten <= a.Since) && !a.passed(marks)
		write := &cursorWrite{key: cursorKey(c.ID, a.Cursor), replaces: old.revision, forwards: exists}
		if exists {
			write.value = encode(old.position)
		}
		return write, nil
	})
	if err != nil || untouched {
		return notMade, err
	}
	err = s.SyncCursors(t)
	return s.Cursors.fate(a), err
}
