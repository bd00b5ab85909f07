package metastore_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// The first node has found its attempt timely, and its transaction is still on the way when the second answers without changing the chain.
func TestATransactionThatIsHeldUpLosesToAnAttemptThatChangedNothing(t *testing.T) {
	for _, outcome := range []error{nil, api.Errorf(api.Error_PAST_TAIL, "past the tail")} {
		scenario(t, func(s *stage) {
			attempt := metastore.Attempt{Kind: metastore.TrimChange, Name: "log", Since: s.store.Revision()}
			var held []metastore.Txn
			s.a.kv.Divert = func(txn metastore.Txn) { held = append(held, txn) }
			first := loop.Spawn(s.Task, func(t *loop.Task) (any, error) {
				return nil, s.a.Attempt(t, attempt, func() error {
					_, err := s.a.Update(t, "log", 1, func(c *chain.Chain) (*chain.Change, error) { return c.RequestTrim(3), nil })
					return err
				})
			})
			for len(held) == 0 {
				s.Sleep(time.Millisecond)
			}
			require.Equal(t, outcome, s.b.Attempt(s.Task, attempt, func() error { return outcome }))

			require.Zero(t, s.store.Apply(held[0]))
			s.a.kv.Divert = nil
			_, err := first.Wait(s.Task)
			require.Equal(t, api.Error_STALE, api.AsError(err).GetCode())
			require.Zero(t, s.a.Chain("log").TrimTarget)
		})
	}
}

func TestALateAttemptDoesNotMakeACursorAgainHoweverLittleTheNodeRemembers(t *testing.T) {
	scenario(t, func(s *stage) {
		c, since := s.a.Chain("log"), s.store.Revision()
		set := func(n node, since metastore.Revision) error {
			attempt := metastore.Attempt{Kind: metastore.CursorChange, Name: "log", Cursor: "reader", Since: since}
			return n.Attempt(s.Task, attempt, func() error { return n.SetCursor(s.Task, c, "reader", 0) })
		}
		s.must(nil, s.b.DeleteCursor(s.Task, c, "reader"))
		for i := range 300 {
			s.must(nil, s.b.DeleteCursor(s.Task, c, fmt.Sprint("other", i)))
		}
		for _, n := range []node{s.a, s.join("new")} {
			require.Equal(t, api.Error_STALE, api.AsError(set(n, since)).GetCode())
		}
		require.NoError(t, set(s.a, s.store.Revision()))
	})
}

// The node that had the first attempt was killed, and the retry reaches it when it has started again.
func TestARetryMakesACursorAtANodeThatHasJustStarted(t *testing.T) {
	scenario(t, func(s *stage) {
		c := s.a.Chain("log")
		s.must(nil, s.b.DeleteCursor(s.Task, c, "reader"))
		attempt := metastore.Attempt{Kind: metastore.CursorChange, Name: "log", Since: s.store.Revision()}
		other := *c
		other.ID++
		s.must(nil, s.b.SetCursor(s.Task, &other, "reader", 0))
		n := s.join("new")
		require.NoError(t, n.Attempt(s.Task, attempt, func() error { return n.SetCursor(s.Task, c, "reader", 0) }))
	})
}

func TestALateRetirementSparesANodeThatHasJoinedSince(t *testing.T) {
	scenario(t, func(s *stage) {
		attempt := metastore.Attempt{Kind: metastore.Retirement, Name: "new", Since: s.store.Revision()}
		s.join("new")
		err := s.a.Attempt(s.Task, attempt, func() error {
			return s.a.UpdateNode(s.Task, "new", func(n *metastore.Node) error { n.State = metastore.Retiring; return nil })
		})
		require.Equal(t, api.Error_STALE, api.AsError(err).GetCode())
	})
}

func TestALateCreationDoesNothingOnceItsRetryHasBeenRefused(t *testing.T) {
	scenario(t, func(s *stage) {
		attempt := metastore.Attempt{Kind: metastore.Creation, Name: "new", Since: s.store.Revision()}
		refusal := api.Errorf(api.Error_INVALID, "too many logs")
		require.Equal(t, refusal, s.b.Attempt(s.Task, attempt, func() error { return refusal }))

		create := func() error {
			first := *s.a.Chain("log").Open()
			first.ID++
			_, err := s.a.Create(s.Task, "new", chain.Create(chain.SwapRequest{ID: 1}, first))
			return err
		}
		require.Equal(t, api.Error_STALE, api.AsError(s.a.Attempt(s.Task, attempt, create)).GetCode())
		require.Nil(t, s.a.Chain("new"))
		attempt.Since = s.store.Revision()
		require.NoError(t, s.a.Attempt(s.Task, attempt, create))
	})
}

func TestARefusedCreationMakesOnlyItsOwnPrincipalsLate(t *testing.T) {
	scenario(t, func(s *stage) {
		s.b.LearnClusterVersion(version.V5)
		acme := metastore.Attempt{Kind: metastore.Creation, Name: "new", Principal: "acme", Since: s.store.Revision()}
		bolt := acme
		bolt.Principal = "bolt"
		refusal := api.Errorf(api.Error_INVALID, "too many logs")
		require.Equal(t, refusal, s.b.Attempt(s.Task, acme, func() error { return refusal }))

		create := func() error {
			first := *s.a.Chain("log").Open()
			first.ID++
			_, err := s.a.Create(s.Task, "new", chain.Create(chain.SwapRequest{ID: 1}, first))
			return err
		}
		require.Equal(t, api.Error_STALE, api.AsError(s.a.Attempt(s.Task, acme, create)).GetCode())
		require.NoError(t, s.a.Attempt(s.Task, bolt, create))
	})
}

func TestALateAttemptDoesNotMakeACursorOnceItsRetryHasFoundNoRoom(t *testing.T) {
	scenario(t, func(s *stage) {
		c := s.a.Chain("log")
		for i := 0; s.b.SetCursor(s.Task, c, fmt.Sprint("reader.", i), 0) == nil; i++ {
		}
		attempt := metastore.Attempt{Kind: metastore.CursorChange, Name: "log", Cursor: "reader.late", Since: s.store.Revision()}
		set := func(n node) api.Error_Code {
			return api.AsError(n.Attempt(s.Task, attempt, func() error { return n.SetCursor(s.Task, c, "reader.late", 0) })).GetCode()
		}
		require.Equal(t, api.Error_INVALID, set(s.b))
		s.must(nil, s.b.DeleteCursor(s.Task, c, "reader.0"))
		require.Equal(t, api.Error_STALE, set(s.a))
	})
}

// The node was paused after it had stored the trim's target, and wakes to carry on.
func TestATrimThatHasBeenWithdrawnRefusesNoCursor(t *testing.T) {
	scenario(t, func(s *stage) {
		id := s.a.Chain("log").ID
		s.must(nil, s.b.SetCursor(s.Task, s.b.Chain("log"), "reader", 0))
		old, err := s.a.Update(s.Task, "log", id, func(c *chain.Chain) (*chain.Change, error) { return c.RequestTrim(3), nil })
		require.NoError(t, err)
		s.must(s.b.Refresh(s.Task, "log"))
		s.must(s.b.Update(s.Task, "log", id, func(c *chain.Chain) (*chain.Change, error) { return c.CancelTrim(), nil }))
		s.must(nil, s.b.DeleteCursor(s.Task, old, "reader"))

		_, err = s.a.RaiseFloor(s.Task, old)
		require.NoError(t, err)
		require.NoError(t, s.b.SetCursor(s.Task, old, "reader", 0))
	})
}

// The node was paused, or died, after it had raised the floor and before it raised the trim point.
func TestAWithdrawalLeavesNoFloorAboveTheTrimPoint(t *testing.T) {
	for name, withdraw := range map[string]func(*chain.Chain) *chain.Change{
		"cancel": (*chain.Chain).CancelTrim,
		"policy": func(c *chain.Chain) *chain.Change {
			return c.SetPolicy(chain.Policy{Retain: chain.Limit{Bytes: 1 << 40}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(s *stage) {
				s.must(nil, s.b.SetCursor(s.Task, s.b.Chain("log"), "reader", 2))
				s.must(s.a.RaiseFloor(s.Task, s.update(s.a, func(c *chain.Chain) *chain.Change {
					change := c.RequestTrim(3)
					if change != nil && name == "policy" {
						change.Head.TrimAsked = 0
					}
					return change
				})))
				s.must(s.b.Refresh(s.Task, "log"))
				c := s.update(s.b, withdraw)
				require.Equal(t, c.Trim, c.TrimTarget)
				require.NoError(t, s.b.SetCursor(s.Task, c, "other", c.Trim))
			})
		})
	}
}

// The chain is busy, so the floor is raised by a later try. The withdrawal comes at any moment of that.
func TestAFloorDoesNotRiseAfterAWithdrawal(t *testing.T) {
	for delay := time.Duration(0); delay < 20*time.Millisecond; delay += 200 * time.Microsecond {
		scenario(t, func(s *stage) {
			old := s.update(s.a, func(c *chain.Chain) *chain.Change { return c.RequestTrim(3) })
			s.must(s.b.Refresh(s.Task, "log"))
			other := loop.Spawn(s.Task, func(t *loop.Task) (*chain.Chain, error) {
				s.must(s.b.Update(t, "log", old.ID, func(c *chain.Chain) (*chain.Change, error) { return &chain.Change{Head: c.Head}, nil }))
				t.Sleep(delay)
				return s.b.Update(t, "log", old.ID, func(c *chain.Chain) (*chain.Change, error) { return c.CancelTrim(), nil })
			})
			s.must(s.a.RaiseFloor(s.Task, old))
			c, err := other.Wait(s.Task)
			require.NoError(t, err)
			require.NoError(t, s.b.SetCursor(s.Task, c, "reader", c.Trim), "withdrawn after %v", delay)
		})
	}
}

func TestAChainThatNeverRestsDoesNotHoldTheFloorBack(t *testing.T) {
	scenario(t, func(s *stage) {
		id := s.a.Chain("log").ID
		c, err := s.a.Update(s.Task, "log", id, func(c *chain.Chain) (*chain.Change, error) { return c.RequestTrim(3), nil })
		require.NoError(t, err)
		busy := loop.Spawn(s.Task, func(t *loop.Task) (any, error) {
			for range 200 {
				s.must(s.b.Update(t, "log", id, func(c *chain.Chain) (*chain.Change, error) { return &chain.Change{Head: c.Head}, nil }))
			}
			return nil, nil
		})
		floor, err := s.a.RaiseFloor(s.Task, c)
		require.NoError(t, err)
		require.EqualValues(t, 3, floor)
		require.Less(t, s.b.Chain("log").Version, c.Version+20)
		s.must(busy.Wait(s.Task))
	})
}

// The node's transaction wins unheard, and another caller has withdrawn the trim by the time that the node looks.
func TestAnAttemptThatMayHaveWonSaysSo(t *testing.T) {
	scenario(t, func(s *stage) {
		attempt := metastore.Attempt{Kind: metastore.TrimChange, Name: "log", Since: s.store.Revision(), ID: 7}
		change := func(t *loop.Task, n *metastore.Store, a metastore.Attempt, edit func(*chain.Chain) *chain.Change) error {
			return n.Attempt(t, a, func() error {
				_, err := n.Refresh(t, "log")
				if err != nil {
					return err
				}
				_, err = n.Update(t, "log", 1, func(c *chain.Chain) (*chain.Change, error) { return edit(c), nil })
				return err
			})
		}
		s.a.kv.Divert = func(txn metastore.Txn) {
			s.a.kv.Divert = nil
			require.NotZero(t, s.store.Apply(txn))
			withdrawal := metastore.Attempt{Kind: metastore.TrimChange, Name: "log"}
			require.NoError(t, change(s.Task, s.b.Store, withdrawal, (*chain.Chain).CancelTrim))
		}
		err := change(s.Task, s.a.Store, attempt, func(c *chain.Chain) *chain.Change { return c.RequestTrim(3) })
		require.Equal(t, api.Error_STALE, api.AsError(err).GetCode())
		require.EqualValues(t, 1, api.AsError(err).GetValue())
	})
}

// A node has died half way through a change, and the retry finishes it.
func TestOnlyTheStepThatDecidesAChangeStopsItsRetry(t *testing.T) {
	scenario(t, func(s *stage) {
		attempt := metastore.Attempt{Kind: metastore.TrimChange, Name: "log", Since: s.store.Revision()}
		ask := func(p batch.Position) func() error {
			return func() error {
				_, err := s.a.Update(s.Task, "log", 1, func(c *chain.Chain) (*chain.Change, error) { return c.RequestTrim(p), nil })
				return err
			}
		}
		died := api.Errorf(api.Error_UNKNOWN, "died")
		prepare := func() error { return cmp.Or[error](s.a.Prepare(s.Task, ask(1)), died) }
		require.Equal(t, died, s.a.Attempt(s.Task, attempt, prepare))
		require.NoError(t, s.a.Attempt(s.Task, attempt, ask(2)))
		require.NoError(t, s.a.Attempt(s.Task, attempt, func() error { return s.a.CarryOut(s.Task, ask(3)) }))
		err := s.a.Attempt(s.Task, attempt, func() error { return s.a.Prepare(s.Task, ask(4)) })
		require.Equal(t, api.Error_STALE, api.AsError(err).GetCode())
	})
}

// A handover or a migration needs one round trip to the store for each change. A client's change that needed two would lose every race.
func TestAChainThatSeldomRestsDoesNotHoldAChangeBack(t *testing.T) {
	scenario(t, func(s *stage) {
		c := s.a.Chain("log")
		busy := loop.Spawn(s.Task, func(t *loop.Task) (any, error) {
			for i := range 200 {
				s.must(s.b.Update(t, "log", c.ID, func(c *chain.Chain) (*chain.Change, error) { return &chain.Change{Head: c.Head}, nil }))
				t.Sleep(time.Duration(i%7) * time.Millisecond / 2)
			}
			return nil, nil
		})
		attempt := metastore.Attempt{Kind: metastore.TrimChange, Name: "log", Since: s.store.Revision()}
		require.NoError(t, s.a.Attempt(s.Task, attempt, func() error {
			_, err := s.a.Update(s.Task, "log", c.ID, func(c *chain.Chain) (*chain.Change, error) { return c.RequestTrim(3), nil })
			return err
		}))
		require.Less(t, s.a.Chain("log").Version, c.Version+20)
		s.must(busy.Wait(s.Task))
	})
}

func TestALateCopyDoesNotBringBackAnAccessTokenThatWasRevoked(t *testing.T) {
	scenario(t, func(s *stage) {
		token, since := metastore.AccessToken{Digest: "digest", Principal: "shop"}, s.store.Revision()
		stored, err := s.a.CreateAccessToken(s.Task, token, since)
		s.must(nil, err)
		stored.Revoked = s.Now()
		s.must(s.a.PutAccessToken(s.Task, stored))
		if again, err := s.b.CreateAccessToken(s.Task, token, since); err != nil || again.Revoked.IsZero() {
			t.Errorf("a copy after the revocation got %+v, %v", again, err)
		}
		s.must(s.a.DeleteLapsedAccessTokens(s.Task, s.Now(), nil))
		if _, err := s.b.CreateAccessToken(s.Task, token, since); !api.AsError(err).GetNotMade() {
			t.Errorf("a copy after the deletion got %v", err)
		}
	})
}
