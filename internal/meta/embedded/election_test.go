package embedded_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// etcd has no call that starts an election, so a member hands Raft one of its own messages. A version of
// etcd that dropped those would give no error. Here nothing else can depose the leader, which is well.
func TestAMajorityDeposesALeaderThatAnswers(t *testing.T) {
	cluster := etcdtest.New(t, etcd.Data)
	members := make([]*embedded.Member, 3)
	var all sync.WaitGroup
	for i, m := range cluster.Members {
		all.Go(func() { members[i] = startLocal(t, m.Config) })
	}
	all.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, members[0].MoveLeader(ctx, "e1"))

	eventually(t, func() error {
		for _, m := range members[1:] {
			all.Go(m.Campaign)
		}
		if all.Wait(); !members[1].Leads() && !members[2].Leads() {
			return errors.New("e1 still leads")
		}
		return nil
	})
}
