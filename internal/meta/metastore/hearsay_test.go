package metastore_test

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// accepted follows which access tokens a node takes to be valid.
func (s *stage) accepted(n node) map[string]bool {
	valid := map[string]bool{}
	n.AccessTokens.Observe(func(news metastore.AccessTokenNews) {
		for _, token := range news.Changed {
			valid[token.Digest] = token.Revoked.IsZero()
		}
		for _, digest := range append(news.Withdrawn, news.Deleted...) {
			valid[digest] = false
		}
	})
	s.Go(n.FollowRevocations)
	return valid
}

func (s *stage) issue(digests ...string) {
	for _, digest := range digests { // They are large, so that a few fill a page.
		s.must(s.a.PutAccessToken(s.Task, metastore.AccessToken{Digest: digest, Principal: strings.Repeat("p", 400<<10)}))
	}
	s.Sleep(time.Second)
}

func (s *stage) revoke(digest string) {
	token := s.a.AccessTokens.Where(func(token *metastore.AccessToken) bool { return token.Digest == digest })[0]
	token.Revoked = s.Now()
	s.must(s.a.PutAccessToken(s.Task, token))
}

func TestANodeThatIsCutOffFromTheStoreHearsOfARevocationFromAnother(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		t.Run(fmt.Sprint("deleted ", deleted), func(t *testing.T) {
			scenario(t, func(s *stage) {
				s.issue("1", "2", "3", "4", "5", "6", "7")
				s.b.kv.Deaf = true
				s.revoke("2")
				if deleted {
					s.must(s.a.DeleteLapsedAccessTokens(s.Task, s.Now(), nil))
				}
				valid := s.accepted(s.b)
				s.Sleep(10 * time.Second)
				require.Equal(t, map[string]bool{"1": true, "2": false, "3": true, "4": true, "5": true, "6": true, "7": true}, valid)
				require.True(t, s.b.AccessTokens.Behind())

				s.revoke("7")
				s.Sleep(10 * time.Second)
				require.False(t, valid["7"])

				s.b.kv.Deaf = false
				s.Sleep(10 * time.Second)
				require.False(t, s.b.AccessTokens.Behind())
			})
		})
	}
}

// cutOff leaves some nodes with no store and with only each other, and returns which of all take themselves to be cut off.
func (s *stage) cutOff(all map[string]node, names ...string) map[string]bool {
	refusing := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		n := all[name]
		n.kv.Deaf, n.kv.Cut = slices.Contains(names, name), slices.Contains(names, name)
		n.OnCutOff = func(cutOff bool) { refusing[name] = cutOff }
	}
	s.Intercept = func(from, to string, _ rpc.Frame, deliver func()) {
		if slices.Contains(names, from) == slices.Contains(names, to) {
			deliver()
		}
	}
	return refusing
}

// following returns so many nodes, which follow each other's revocations.
func (s *stage) following(count int) map[string]node {
	all := map[string]node{"a": s.a, "b": s.b}
	for _, name := range []string{"c", "d", "e"}[:count-2] {
		all[name] = s.join(name)
	}
	s.issue("1")
	for _, name := range slices.Sorted(maps.Keys(all)) {
		s.Go(all[name].FollowRevocations)
	}
	return all
}

func TestANodeThatReachesNobodyStopsAcceptingARevokedToken(t *testing.T) {
	for count, minority := range map[int][]string{2: {"b"}, 3: {"b"}, 5: {"b", "c"}} {
		scenario(t, func(s *stage) {
			all := s.following(count)
			refusing := s.cutOff(all, minority...)
			s.revoke("1")
			s.Sleep(12 * time.Second)
			require.ElementsMatch(t, minority, slices.Collect(maps.Keys(refusing)))
			require.True(t, refusing["b"])

			s.Intercept = nil
			s.Sleep(3 * time.Second)
			require.False(t, refusing["b"])
			require.True(t, s.b.AccessTokens.Behind(), "it has heard of the revocation")
		})
	}
}

// The majority that saved the revocation is a, which is out of reach, and the disk that b has lost.
func TestANodeOnAnEmptyDiskIsNoReasonToAcceptTokensAgain(t *testing.T) {
	scenario(t, func(s *stage) {
		all := s.following(3)
		refusing := s.cutOff(all, "c")
		s.revoke("1")
		s.must(s.a.Spread(s.Task))
		s.Sleep(12 * time.Second)
		require.True(t, refusing["c"])

		s.b.kv.Deaf, s.b.kv.Cut = true, true
		wiped := metastore.New(s.Join("b"), s.b.kv, slog.New(slog.DiscardHandler))
		s.Isolate("a")
		s.Sleep(time.Minute)
		require.True(t, refusing["c"])

		wiped.Intact = func([]string) bool { return true }
		s.Sleep(3 * time.Second)
		require.False(t, refusing["c"], "a disk that is vouched for counts")
	})
}

// They cannot tell that from a store that is down for everybody, so the revocation must not be acknowledged.
func TestMostNodesGoOnWithoutTheStoreAndARevocationWaitsForThem(t *testing.T) {
	for count, most := range map[int][]string{3: {"b", "c"}, 4: {"b", "c"}, 5: {"b", "c", "d"}} {
		scenario(t, func(s *stage) {
			refusing := s.cutOff(s.following(count), most...)
			s.revoke("1")
			_, err := s.a.Spread(s.Task)
			require.ErrorContains(t, err, "start or retire them")
			s.Sleep(time.Minute)
			require.Empty(t, refusing)
		})
	}
}

// They cannot tell that from a store and two nodes that are down, which must stop no append.
func TestHalfOfTheNodesThatAreCutOffTogetherStopAcceptingARevokedToken(t *testing.T) {
	if knownbug.Open(t, "revoked-token-at-cut-off-node", `expected: map[string]bool{"c":true, "d":true}`) {
		return
	}
	scenario(t, func(s *stage) {
		refusing := s.cutOff(s.following(4), "c", "d")
		s.revoke("1")
		s.Sleep(time.Minute)
		require.Equal(t, map[string]bool{"c": true, "d": true}, refusing)
	})
}

// Those that are cut off do not hear of the change, and still count two of four.
func TestARevocationWaitsForHalfOfTheNodesAsTheyCountThem(t *testing.T) {
	leave := func(s *stage, name string, state metastore.NodeState) {
		s.must(nil, s.a.UpdateNode(s.Task, name, func(n *metastore.Node) error { n.State = state; return nil }))
	}
	for name, change := range map[string]func(*stage){
		"another joins": func(s *stage) { s.Go(s.join("e").FollowRevocations) },
		"one retires":   func(s *stage) { leave(s, "d", metastore.Retiring) },
		"one retired":   func(s *stage) { leave(s, "d", metastore.Retired) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(s *stage) {
				all := s.following(4)
				s.Sleep(time.Second)
				refusing := s.cutOff(all, "c", "d")
				change(s)
				s.revoke("1")
				s.Sleep(time.Minute)
				require.Empty(t, refusing)
				_, err := s.a.Spread(s.Task)
				require.ErrorContains(t, err, "start or retire them")

				leave(s, "c", metastore.Retiring)
				leave(s, "d", metastore.Retired)
				s.must(s.a.Spread(s.Task))
			})
		})
	}
}

func TestARevocationDoesWithoutANodeThatHadHeardOfARetirement(t *testing.T) {
	scenario(t, func(s *stage) {
		all := s.following(4)
		s.must(nil, s.a.UpdateNode(s.Task, "d", func(n *metastore.Node) error { n.State = metastore.Retired; return nil }))
		s.Sleep(time.Second)
		refusing := s.cutOff(all, "c", "d")
		s.revoke("1")
		s.must(s.a.Spread(s.Task))
		s.Sleep(12 * time.Second)
		require.Equal(t, map[string]bool{"c": true, "d": true}, refusing)
	})
}

type noMarks struct{ metastore.Marks }

// withOwnEtcd returns three nodes. One that is alone cannot tell whether the others would find that the store has gone back.
func (s *stage) withOwnEtcd() map[string]node {
	all := s.following(3)
	for _, n := range all {
		n.Guard(noMarks{}, func() [][]string { return [][]string{{"a", "b", "c"}} })
	}
	s.Sleep(time.Second)
	return all
}

func TestANodeThatIsAloneWithAnOwnEtcdTakesNoAccessToken(t *testing.T) {
	scenario(t, func(s *stage) {
		refusing := s.cutOff(s.withOwnEtcd(), "b", "c")
		s.Sleep(12 * time.Second)
		require.Equal(t, map[string]bool{"a": true}, refusing)
	})
}

func TestANodeThatIsAloneWithAnOwnEtcdWritesNoVersionKey(t *testing.T) {
	scenario(t, func(s *stage) {
		s.must(s.a.PutAccessToken(s.Task, metastore.AccessToken{Digest: "lapsed", Expires: s.Now()}))
		s.cutOff(s.withOwnEtcd(), "b", "c")
		before := s.store.Revision()
		require.Error(t, s.Within(time.Minute, func(t *loop.Task) error {
			_, err := s.a.PutAccessToken(t, metastore.AccessToken{Digest: "new"})
			return err
		}))
		_, err := s.a.DeleteLapsedAccessTokens(s.Task, s.Now(), nil)
		require.Error(t, err)
		require.Equal(t, before, s.store.Revision())
	})
}

// Until it has, the nodes give no database replica any token.
func TestAnOwnEtcdThatLacksARevocationIsToldOfIt(t *testing.T) {
	scenario(t, func(s *stage) {
		s.withOwnEtcd()
		valid := s.a.AccessTokens.Where(func(*metastore.AccessToken) bool { return true })[0]
		s.revoke("1")
		valid.Revision = s.a.AccessTokens.Page(0).Revision
		s.must(s.a.PutAccessToken(s.Task, valid))
		require.True(t, s.a.AccessTokens.Behind())
		s.Sleep(10 * time.Second)
		require.False(t, s.a.AccessTokens.Behind())
	})
}
