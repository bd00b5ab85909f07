package metastore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A subject is something that a change sets to a number.
type subject struct {
	kind metastore.ChangeKind
	set  func(s *stage, n node, to uint64) error
	// mark is the key in which a change is noted.
	mark string
}

var subjects = []subject{
	{metastore.PolicyChange, func(s *stage, n node, to uint64) error {
		s.must(n.Refresh(s.Task, "log"))
		_, err := n.Update(s.Task, "log", 1, func(c *chain.Chain) (*chain.Change, error) {
			return c.SetPolicy(chain.Policy{Retain: chain.Limit{Bytes: to}}), nil
		})
		return err
	}, "marks/logs/log/policy"},
	{metastore.CursorChange, func(s *stage, n node, to uint64) error {
		return n.SetCursor(s.Task, n.Chain("log"), "reader", batch.Position(to))
	}, "cursors/version"},
}

var errAgain = api.Errorf(api.Error_INVALID, "answered again")

// send makes one attempt at the change with an ID, which sets the subject to that number.
func (u subject) send(s *stage, n node, id uint64, since metastore.Revision) *api.Error {
	return u.attempt(s, n, id, since, func() error { return u.set(s, n, id) })
}

func (u subject) attempt(s *stage, n node, id uint64, since metastore.Revision, change func() error) *api.Error {
	a := metastore.Attempt{Kind: u.kind, Name: "log", Cursor: "reader", ID: id, Since: since, Again: func() error { return errAgain }}
	return api.AsError(n.Attempt(s.Task, a, change))
}

func TestALateAttemptLearnsWhetherItsOwnChangeWasMade(t *testing.T) {
	for _, u := range subjects {
		scenario(t, func(s *stage) {
			since := s.store.Revision()
			require.Nil(t, u.send(s, s.a, 1, since))
			require.Nil(t, u.send(s, s.a, 2, s.store.Revision()))
			require.Equal(t, errAgain, u.send(s, s.b, 1, since))
			require.True(t, u.send(s, s.b, 3, since).GetNotMade())

			// A refusal would say that the change was not made.
			refusal := api.Errorf(api.Error_FORKED, "no longer possible")
			require.Equal(t, errAgain, u.attempt(s, s.b, 1, since, func() error { return refusal }))
			require.Equal(t, refusal, u.attempt(s, s.b, 3, since, func() error { return refusal }))
		})
	}
}

func TestARefusalStopsEveryCopyOfTheRequest(t *testing.T) {
	for _, u := range subjects {
		scenario(t, func(s *stage) {
			for id := uint64(1); id < 5; id += 2 { // In the first round there is no mark, and no cursor.
				since, refusal := s.store.Revision(), api.Errorf(api.Error_PAST_TAIL, "not yet possible")
				require.Equal(t, refusal, u.attempt(s, s.a, id, since, func() error { return refusal }))
				require.True(t, u.send(s, s.b, id, since).GetNotMade())
				require.Nil(t, u.send(s, s.b, id+1, s.store.Revision()))
			}
		})
	}
}

// An older build has written the mark, and has not said for which change.
func TestAMarkWithoutAHistoryProvesNothing(t *testing.T) {
	for _, u := range subjects {
		scenario(t, func(s *stage) {
			before := s.store.Revision()
			after := s.store.Apply(metastore.Txn{Then: []metastore.Pair{{Key: u.mark, Value: []byte("2")}}})
			require.Nil(t, u.send(s, s.a, 1, after))
			require.True(t, u.send(s, s.b, 2, before).GetMayHaveChanged())
			require.True(t, u.send(s, s.b, 2, after).GetNotMade())
		})
	}
}

func TestAChangeThatHasBeenForgottenIsNotSaidToBeUnmade(t *testing.T) {
	for _, u := range subjects {
		scenario(t, func(s *stage) {
			first, recent := s.store.Revision(), metastore.Revision(0)
			for id := uint64(1); id < 100; id++ {
				if id == 50 {
					recent = s.store.Revision()
				}
				require.Nil(t, u.send(s, s.a, id, s.store.Revision()))
			}
			require.Equal(t, errAgain, u.send(s, s.b, 50, recent))
			require.True(t, u.send(s, s.b, 100, recent).GetNotMade())
			require.True(t, u.send(s, s.join("new"), 1, first).GetMayHaveChanged())
		})
	}
}
