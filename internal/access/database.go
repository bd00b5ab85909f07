package access

import (
	"context"

	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// DatabaseRules are those of etcd's API on a log. Whoever may write may read,
// since a write's conditions and its answer give away what was there.
var DatabaseRules = map[string]Need{
	"/etcdserverpb.KV/Range":       DBRead,
	"/etcdserverpb.KV/RangeStream": DBRead,
	"/etcdserverpb.KV/Put":         DBWrite,
	"/etcdserverpb.KV/DeleteRange": DBWrite,
	"/etcdserverpb.KV/Txn":         DBWrite,
	"/etcdserverpb.KV/Compact":     DBAdmin,

	"/etcdserverpb.Watch/Watch": DBRead,

	"/etcdserverpb.Lease/LeaseTimeToLive": DBRead,
	"/etcdserverpb.Lease/LeaseLeases":     DBRead,
	"/etcdserverpb.Lease/LeaseGrant":      DBWrite,
	"/etcdserverpb.Lease/LeaseRevoke":     DBWrite,
	"/etcdserverpb.Lease/LeaseKeepAlive":  DBWrite,

	"/etcdserverpb.Maintenance/Status": DBRead,
	"/etcdserverpb.Maintenance/Alarm":  DBRead,
	"/etcdserverpb.Maintenance/Hash":   DBRead,
	"/etcdserverpb.Maintenance/HashKV": DBRead,

	"/grpc.health.v1.Health/Check": Known,
	"/grpc.health.v1.Health/Watch": Known,
}

// Refresh takes in the tokens that bear on a log, for a process that is not a
// node. If there is no news, it waits a moment for some.
func (k *Keyring) Refresh(ctx context.Context, cluster *client.Client, log string) error {
	k.mu.RLock()
	request := &api.MirrorAccessTokensRequest{Log: log, After: k.revision}
	known := k.cluster
	k.mu.RUnlock()
	return cluster.Do(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		response, err := api.NewAccessClient(conn).MirrorAccessTokens(ctx, request)
		if err == nil && request.After > 0 && response.Cluster != known {
			// A restore has made another cluster, whose revisions start again.
			response, err = api.NewAccessClient(conn).MirrorAccessTokens(ctx, &api.MirrorAccessTokensRequest{Log: log})
			if err == nil {
				k.startOver(response.AccessTokens)
			}
		}
		if err == nil {
			k.Update(response.Cluster, response.Revision, response.AccessTokens)
		}
		return err
	})
}
