package embedded

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy/adapter"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// Local is the way in which a client in this process reaches the member. It is nil for a nil member.
func (m *Member) Local() etcd.Local {
	if m == nil {
		return nil
	}
	return local{m}
}

type local struct{ *Member }

func (l local) Endpoint() string { return l.config.AdvertiseClient }

func (l local) Services() (pb.KVClient, pb.WatchClient, pb.ClusterClient) {
	return adapter.KvServerToKvClient(admitting{v3rpc.NewQuotaKVServer(l.server), l.Member}),
		adapter.WatchServerToWatchClient(v3rpc.NewWatchServer(l.server)),
		adapter.ClusterServerToClusterClient(v3rpc.NewClusterServer(l.server))
}

func (l local) Promising() bool {
	return l.stopping.Err() == nil && l.server.Lead() != 0 && !l.withheld.Load()
}

func (l local) Use(ctx context.Context, f func(context.Context) error) error { return l.use(ctx, f) }

func (l local) NoteDamage() { l.suspect.Store(true) }

func (l local) Condemn(damage error) { l.condemn(damage) }
