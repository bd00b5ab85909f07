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
	story(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		r.append(10)
		step := func(err error, want int) {
			t.Helper()
			require.NoError(t, err)
			r.Sleep(2 * time.Second)
			require.EqualValues(t, want, r.chain().Trim)
		}
		set := func(name string, p batch.Position) error { return r.nodes["n2"].SetCursor(r.Task, theLog, name, p) }
		step(set("a", 1), 0)
		step(set("b", 3), 0)
		point, err := r.home().Trim(r.Task, theLog, 5)
		require.EqualValues(t, 1, point)
		step(err, 1)

		r.Sleep(time.Minute)
		requests := r.requests
		r.Sleep(time.Minute)
		require.Equal(t, requests, r.requests, "a trim that is held back keeps asking the store")

		step(set("a", 9), 3)
		r.kill("n3") // It was writing the cursors.
		step(r.home().DeleteCursor(r.Task, theLog, "b"), 5)
		step(set("a", 5), 5)
		refusal := api.AsError(set("a", 4))
		require.Equal(t, api.Error_TRIMMED, refusal.Code)
		require.EqualValues(t, 5, refusal.Value)
	})
}

// 10,000 cursors each move once a second, and hold back a trim that follows them.
func TestACursorStormLeavesTheChainAloneAndFillsNoStore(t *testing.T) {
	for name, width := range map[string]int{"short names": 5, "the longest names": 121} {
		t.Run(name, func(t *testing.T) {
			story(t, repair.Options{}, nodes(5), func(r *rig) {
				const seconds = 10
				r.create(chain.Layout{}, "n1")
				r.append(2 * seconds)
				require.NoError(t, r.home().SetCursor(r.Task, theLog, fmt.Sprintf("reader.%0*d", width, 0), 0))
				r.trim(r.tail)
				r.Sleep(3 * time.Second)

				began, from := r.Now(), len(r.store.History)
				err := loop.Each(r.Task, make([]int, 100), func(task *loop.Task, group, _ int) error {
					for second := range seconds {
						task.Sleep(began.Add(time.Duration(100*second+group) * 10 * time.Millisecond).Sub(task.Now()))
						var moves []engine.CursorChange
						for i := range 100 {
							moves = append(moves, engine.CursorChange{Log: theLog, Name: fmt.Sprintf("reader.%0*d", width, 100*group+i), Position: batch.Position(seconds + second)})
						}
						if errs := r.nodes[fmt.Sprint("n", 1+group%5)].ChangeCursors(task, moves); errs[0] != nil && second > 0 {
							return errs[0]
						}
					}
					return nil
				})
				require.NoError(t, err)
				took := r.Since(began).Seconds()

				var heads, bytes float64
				for _, pair := range slices.Concat(r.store.History[from:]...) {
					if bytes += float64(len(pair.Value)); strings.HasSuffix(pair.Key, "/head") {
						heads++
					}
				}
				transactions := float64(len(r.store.History) - from)
				t.Logf("in %.1f s: %.0f transactions, %.0f of them on the chain, and %.0f KiB", took, transactions, heads, bytes/1024)
				require.Less(t, transactions/took, 55.0)
				require.Less(t, heads/took, 1.5)
				require.Less(t, bytes/took, 1.05*(1<<20))
				if width == 5 {
					require.Less(t, took, seconds+0.5, "the moves did not keep up")
				}
				r.await("the trim has followed", func() bool { return r.chain().Trim == 2*seconds-1 })
			})
		})
	}
}

func TestTheCursorsOfADeletedLogAreRemoved(t *testing.T) {
	story(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		require.NoError(t, r.home().CreateLog(r.Task, "other", chain.Wish{ID: r.NewID()}))
		for _, log := range []string{"log", "other"} {
			require.NoError(t, r.home().SetCursor(r.Task, engine.Ref{Name: log}, "reader", 0))
		}
		require.NoError(t, r.home().DeleteLog(r.Task, "other", r.NewID()))
		r.await("one log has cursors", func() bool { return slices.Equal(r.home().Store.Cursors.Logs(), []uint64{r.chain().ID}) })
	})
}

func TestLapsedAccessTokensAreDeletedByAMajorityOfTheClocks(t *testing.T) {
	for name, clockError := range map[string]time.Duration{"right": 0, "ahead": month, "behind": -month} {
		t.Run(name, func(t *testing.T) {
			story(t, repair.Options{}, nodes(3), func(r *rig) {
				r.restartWithClock("n1", clockError) // It is the first to do the chore.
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
				revoked := store.Tokens.Page(0).Tokens[3]
				revoked.Revoked = now
				require.NoError(t, put(revoked))
				revocation := store.Tokens.Page(0).Revision

				r.Sleep(50 * time.Second)
				require.Len(t, stored(), 4)
				r.kill("n3")
				r.start("n3")
				r.Sleep(2 * time.Minute)
				require.Equal(t, []string{"brief", "long", "never"}, stored())
				r.Sleep(20 * time.Second)
				require.Equal(t, []string{"long", "never"}, stored())
				for _, n := range r.nodes {
					page := n.Store.Tokens.Page(0)
					require.Len(t, page.Tokens, 2)
					require.Equal(t, revocation, page.Purged)
				}
			})
		})
	}
}
