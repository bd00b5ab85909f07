package metastore

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/switchyard-log/switchyard/internal/meta/cursors"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	cursorPrefix = "cursors/"
	recordPrefix = cursorPrefix + "records/"
)

func applyCursors(table *cursors.Table, pairs []Pair, revision Revision, whole bool) error {
	var records []cursors.Record
	for _, pair := range pairs {
		if name, ok := strings.CutPrefix(pair.Key, recordPrefix); ok {
			number, err := strconv.ParseUint(name, 16, 64)
			if err != nil {
				return fmt.Errorf("%s: %w", pair.Key, err)
			}
			records = append(records, cursors.Record{Number: number, Data: pair.Value})
		}
	}
	return table.Apply(records, int64(revision), whole)
}

func recordPairs(records []cursors.Record) (pairs []Pair) {
	for _, r := range records {
		pairs = append(pairs, Pair{Key: fmt.Sprintf("%s%016x", recordPrefix, r.Number), Value: r.Data})
	}
	return pairs
}

// SyncCursors brings [Store.Cursors] up to date, in one attempt.
func (s *Store) SyncCursors(t *loop.Task) error { return s.cursorFeed.sync(t) }

// CursorsRevision returns the revision of the last change to any cursor, as the store has it now.
func (s *Store) CursorsRevision(t *loop.Task) (Revision, error) { return s.cursorFeed.latest(t) }

// ChangeCursors makes the requests' changes in one transaction, and returns its plan. After
// an error the changes may have been made, or may be yet. It is harmless to ask for them again.
func (s *Store) ChangeCursors(t *loop.Task, requests []cursors.Request) (plan cursors.Plan, _ error) {
	const attempts = 8
	feed := s.cursorFeed
	for range attempts {
		if err := feed.await(t, s.cursorsWritten); err != nil {
			return plan, err
		}
		s.Aside(t, func() { plan = s.Cursors.Plan(requests) })
		revision, err := s.kv.Commit(t, Txn{
			If:   []Pair{{Key: feed.versionKey(), Revision: Revision(plan.Revision)}},
			Then: append(recordPairs(plan.Records), versionPair(cursorPrefix)),
		})
		if err == nil && revision != 0 {
			s.cursorsWritten = revision
			return plan, nil
		}
		if err := feed.sync(t); err != nil {
			return plan, err
		}
	}
	return plan, unreachable(fmt.Errorf("%d attempts to write cursors failed", attempts))
}
