package repair_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

func TestCursorsHoldATrimBackAndItFollowsThem(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		r.append(10)
		action := func(err error, want int) {
			t.Helper()
			require.NoError(t, err)
			r.Sleep(2 * time.Second)
			require.EqualValues(t, want, r.chain().Trim)
		}
		set := func(name string, p batch.Position) error { return r.nodes["n2"].SetCursor(r.Task, theLog, name, p) }
		action(set("a", 1), 0)
		action(set("b", 3), 0)
		point, err := r.home().Trim(r.Task, theLog, 5)
		require.EqualValues(t, 1, point)
		action(err, 1)

		r.Sleep(time.Minute)
		requests := r.requests
		r.Sleep(time.Minute)
		require.Equal(t, requests, r.requests, "a trim that is held back keeps asking the store")

		action(set("a", 9), 3)
		r.kill("n3")
		action(r.home().DeleteCursor(r.Task, theLog, "b"), 5)
		action(set("a", 5), 5)
		refusal := api.AsError(set("a", 4))
		require.Equal(t, api.Error_TRIMMED, refusal.Code)
		require.EqualValues(t, 5, refusal.Value)
	})
}

// A thousand readers make their cursors in the same instant, at every node. They then move once a second, and hold back a trim that follows them.
func TestACursorStormLeavesTheChainAlone(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		const seconds, readers = 10, 1000
		r.create(chain.Layout{}, "n1")
		r.append(2 * seconds)
		setAll := func(p batch.Position) {
			require.NoError(t, loop.Each(r.Task, make([]int, readers), func(task *loop.Task, i, _ int) error {
				return r.nodes[fmt.Sprint("n", 1+i%5)].SetCursor(task, theLog, fmt.Sprint("reader.", i), p)
			}))
		}
		requests := r.requests
		setAll(0)
		require.Less(t, r.requests-requests, 15*readers, "the calls of one node competed with each other for the floor")
		r.trim(r.tail)
		r.Sleep(3 * time.Second)

		began, from := r.Now(), len(r.store.History)
		for second := range seconds {
			r.Sleep(began.Add(time.Duration(second) * time.Second).Sub(r.Now()))
			setAll(batch.Position(seconds + second))
		}
		require.Less(t, r.Since(began), seconds*time.Second, "the moves did not keep up")
		heads := slices.DeleteFunc(slices.Concat(r.store.History[from:]...), func(p metastore.Pair) bool { return !strings.HasSuffix(p.Key, "/head") })
		require.Less(t, len(heads), seconds*3/2)
		r.await("the trim has followed", func() bool { return r.chain().Trim == 2*seconds-1 })
	})
}

func TestCursorsAreLimitedForEachLogAndGoWithIt(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		require.NoError(t, r.home().CreateLog(r.Task, "other", chain.SwapRequest{ID: r.NewID()}))
		fill := func(log, owner string) (made int) {
			for ; ; made++ {
				if err := r.home().SetCursor(r.Task, engine.Ref{Name: log}, fmt.Sprint(owner, ".", made), 0); err != nil {
					require.ErrorContains(t, err, "too many cursors")
					return made
				}
			}
		}
		require.Equal(t, 1000, fill("log", "greedy"))
		require.Equal(t, 24, fill("log", "modest"))
		require.NoError(t, r.home().SetCursor(r.Task, theLog, "greedy.0", 1), "those that exist can move")
		require.Equal(t, 1000, fill("other", "greedy"))

		require.NoError(t, r.home().DeleteLog(r.Task, "other", r.NewID()))
		r.await("one log has cursors", func() bool { return slices.Equal(r.home().Store.Cursors.Logs(), []uint64{r.chain().ID}) })
	})
}

func TestLapsedAccessTokensAreDeletedByAMajorityOfTheClocks(t *testing.T) {
	for name, clockError := range map[string]time.Duration{"right": 0, "ahead": month, "behind": -month} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				r.restartWithClock("n1", clockError) // It is the first to do the job.
				store := r.home().Store
				put := func(token metastore.AccessToken) (err error) {
					_, err = store.PutAccessToken(r.Task, token)
					return err
				}
				stored := func() (digests []string) {
					for _, key := range r.store.Keys() {
						if digest, ok := strings.CutPrefix(key, "access/tokens/"); ok {
							digests = append(digests, digest)
						}
					}
					return digests
				}
				now := r.home().Peers.Now()
				require.NoError(t, put(metastore.AccessToken{Digest: "brief", Expires: now.Add(2 * time.Minute)}))
				require.NoError(t, put(metastore.AccessToken{Digest: "long", Expires: now.Add(24 * time.Hour)}))
				require.NoError(t, put(metastore.AccessToken{Digest: "never"}))
				require.NoError(t, put(metastore.AccessToken{Digest: "revoked"}))
				revoked := store.AccessTokens.Page(0).AccessTokens[3]
				revoked.Revoked = now
				require.NoError(t, put(revoked))
				revocation := store.AccessTokens.Page(0).Revision

				r.Sleep(50 * time.Second)
				require.Len(t, stored(), 4)
				r.kill("n3")
				r.start("n3")
				r.Sleep(2 * time.Minute)
				require.Equal(t, []string{"brief", "long", "never"}, stored())
				r.Sleep(20 * time.Second)
				require.Equal(t, []string{"long", "never"}, stored())
				for _, n := range r.nodes {
					page := n.Store.AccessTokens.Page(0)
					require.Len(t, page.AccessTokens, 2)
					require.Equal(t, revocation, page.Purged)
				}
			})
		})
	}
}
