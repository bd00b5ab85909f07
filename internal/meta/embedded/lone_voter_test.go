package embedded_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// The disk goes back to when its member had the only vote, and so needs no message to be elected.
func TestAMemberThatForgetsTheSecondVoterDoesNotElectItself(t *testing.T) {
	t.Parallel()
	cluster := etcdtest.New(t, etcd.Metadata)
	a, b := cluster.Members[0].Config, cluster.Members[1].Config
	a.Token, b.Token = "grown", "grown"
	a.Peers = map[string]string{a.Name: a.ListenPeer}
	b.Peers, b.Existing = map[string]string{a.Name: a.ListenPeer, b.Name: b.ListenPeer}, true
	client, err := embedded.NewClientOf(a, []string{a.ListenClient}, nil)
	require.NoError(t, err)
	defer client.Close()
	try := func(call func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		return call(ctx)
	}

	first := startLocal(t, a)
	eventually(t, func() error {
		if len(first.Memberships()) == 2 {
			return nil
		}
		return try(func(ctx context.Context) error { return client.AddLearner(ctx, b.ListenPeer) })
	})
	second := startLocal(t, b)
	first.Close()
	older := filepath.Join(t.TempDir(), "older")
	require.NoError(t, os.CopyFS(older, os.DirFS(a.Dir)))

	first = startLocal(t, a)
	eventually(t, func() error {
		if all := first.Memberships(); len(all) == 2 && !all[0].Learner && !all[1].Learner {
			return nil
		}
		return try(func(ctx context.Context) error { return client.Promote(ctx, second.ID()) })
	})
	newNode(t, second, nil, "/").put(pair{Key: "a", Value: []byte("1")})
	second.Close()
	first.Close()

	floor, err := embedded.ReadPosition(b.Dir)
	require.NoError(t, err)
	a.Dir, a.Shut = older, true
	first = startLocal(t, a)
	n := newNode(t, first, nil, "/")
	for _, when := range []string{"before it has a floor", "below its floor"} {
		for began := time.Now(); time.Since(began) < 2*time.Second; { // Raft's own wait for a leader is shorter.
			_, _, err := n.tryList("", 0)
			require.Error(t, err, "it serves alone %s", when)
		}
		first.HoldTo(floor)
	}
	startLocal(t, b)
	pairs, _ := n.list("", 0)
	require.Len(t, pairs, 1)
}
