package metastore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// together makes n calls in the same instant, and returns their errors. It checks that etcd would take every transaction.
func (s *stage) together(n int, call func(t *loop.Task, i int) error) []error {
	errs := make([]error, n)
	_ = loop.Each(s.Task, errs, func(t *loop.Task, i int, _ error) error {
		errs[i] = call(t, i)
		return nil
	})
	for _, pairs := range s.store.History {
		require.LessOrEqual(s.t, len(pairs), 128)
		written := map[string]bool{}
		for _, p := range pairs {
			require.False(s.t, written[p.Key], "a transaction wrote %s twice", p.Key)
			written[p.Key] = true
		}
	}
	s.must(nil, s.a.SyncCursors(s.Task))
	return errs
}

func TestCursorsThatAreMadeAtOnceShareTransactionsAndKeepToTheLimit(t *testing.T) {
	scenario(t, func(s *stage) {
		c, before, began, made := s.a.Chain("log"), s.store.Revision(), s.Now(), 0
		for _, err := range s.together(1100, func(t *loop.Task, i int) error {
			return []node{s.a, s.b}[i%2].SetCursor(t, c, fmt.Sprint("reader.", i), 0)
		}) {
			if err == nil {
				made++
			} else {
				require.ErrorContains(t, err, "too many cursors")
			}
		}
		require.Equal(t, 1000, made)
		require.Len(t, s.a.Cursors.Of(c.ID, ""), made)
		require.Less(t, s.store.Revision()-before, metastore.Revision(20), "transactions")
		require.Less(t, s.Since(began), 200*time.Millisecond)
	})
}

func TestOfATrimAndACursorInOneTransactionTheEarlierWins(t *testing.T) {
	for trimmer, want := range []batch.Position{10, 5} {
		scenario(t, func(s *stage) {
			c, before, floor := *s.a.Chain("log"), s.store.Revision(), batch.Position(0)
			c.TrimTarget = 10
			errs := s.together(2, func(t *loop.Task, i int) (err error) {
				if i != trimmer {
					return s.a.SetCursor(t, &c, "reader", 5)
				}
				floor, err = s.a.RaiseFloor(t, &c)
				return err
			})
			require.Equal(t, before+1, s.store.Revision())
			require.NoError(t, errs[trimmer])
			require.Equal(t, want, floor)
			if floor > 5 {
				require.Equal(t, api.Error_TRIMMED, api.AsError(errs[1-trimmer]).GetCode())
				require.Empty(t, s.a.Cursors.Of(c.ID, ""))
			} else {
				require.NoError(t, errs[1-trimmer])
			}
		})
	}
}

func TestChangesToOneCursorDoNotShareATransaction(t *testing.T) {
	scenario(t, func(s *stage) {
		c := s.a.Chain("log")
		s.must(nil, s.a.SetCursor(s.Task, c, "reader", 5))
		errs := s.together(3, func(t *loop.Task, i int) error {
			if i < 2 {
				return s.a.DeleteCursor(t, c, "reader")
			}
			return s.a.SetCursor(t, c, "reader", 3)
		})
		require.Equal(t, []error{nil, nil, nil}, errs)
		require.Equal(t, []metastore.Cursor{{Name: "reader", Position: 3}}, s.a.Cursors.Of(c.ID, ""))
	})
}

// The floor was never raised, so it would be untrue to tell the reader that its position is being trimmed.
func TestNoCursorIsRefusedBecauseOfATransactionThatFailed(t *testing.T) {
	scenario(t, func(s *stage) {
		c := *s.a.Chain("log")
		c.TrimTarget = 10
		s.a.kv.Divert = func(metastore.Txn) {}
		for _, err := range s.together(2, func(t *loop.Task, i int) (err error) {
			if i == 1 {
				return s.a.SetCursor(t, &c, "reader", 5)
			}
			_, err = s.a.RaiseFloor(t, &c)
			return err
		}) {
			require.Error(t, err)
			require.NotEqual(t, api.Error_TRIMMED, api.AsError(err).GetCode())
		}
	})
}
