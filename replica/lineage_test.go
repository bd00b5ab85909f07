package replica_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// addresses lead to one cluster at a time.
type addresses struct {
	mu        sync.Mutex
	endpoints []string
	open      []net.Conn
}

func (a *addresses) giveTo(cluster *bubbletest.Cluster) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, conn := range a.open {
		conn.Close()
	}
	a.endpoints, a.open = cluster.Endpoints(), nil
}

func (a *addresses) dial(ctx context.Context, endpoint string) (net.Conn, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	conn, err := bubbletest.Dial(ctx, a.endpoints[max(0, slices.Index(a.endpoints, endpoint))])
	if err == nil {
		a.open = append(a.open, conn)
	}
	return conn, err
}

// New machines start empty before they are restored, and whoever sets them up may even make a log of the same name.
func TestAReplicaKeepsItsStateWhileAnotherClusterAnswers(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		cluster, empty, nodes := bubbletest.Start(t), bubbletest.Start(t), new(addresses)
		nodes.giveTo(cluster)
		db := newDatabase(t, cluster.Client(), replica.Config{})
		name := db.config.Log.Name()
		db.config.Log = cluster.Client(client.WithDialer(nodes.dial)).Log(name)
		m := db.start(new(tally))
		for round := range 2 {
			m.add(3)
			nodes.giveTo(empty)
			db.await("the replica hears that there is no such log", func() bool {
				return m.Err() != nil || errors.Is(context.Cause(m.Trust()), replica.ErrRecovering)
			})
			require.ErrorIs(t, m.Sync(db.ctx), client.ErrNoSuchLog)
			require.NoError(t, m.Err())

			nodes.giveTo(cluster)
			db.await("the replica serves again", func() bool { return m.Sync(db.ctx) == nil })
			require.Equal(t, 3+3*round, m.count())
			if round == 0 {
				require.NoError(t, empty.Client().CreateLog(db.ctx, name, nil))
			}
		}
		m.add(1)
	})
}
