package auth

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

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

	"/etcdserverpb.Maintenance/Snapshot":   DBAdmin,
	"/etcdserverpb.Maintenance/Defragment": DBAdmin,

	"/etcdserverpb.Cluster/MemberList":   DBRead,
	"/etcdserverpb.Cluster/MemberRemove": DBAdmin,

	"/v3lockpb.Lock/Lock":   DBWrite,
	"/v3lockpb.Lock/Unlock": DBWrite,

	"/v3electionpb.Election/Leader":   DBRead,
	"/v3electionpb.Election/Observe":  DBRead,
	"/v3electionpb.Election/Campaign": DBWrite,
	"/v3electionpb.Election/Proclaim": DBWrite,
	"/v3electionpb.Election/Resign":   DBWrite,

	"/grpc.health.v1.Health/Check": Known,
	"/grpc.health.v1.Health/Watch": Known,
}

// AuthenticateForEtcd is [Authorizer.Authenticate] for etcd's clients, which it sends to another replica if this one cannot judge their token.
// They repeat a read after any Unavailable, and a write only after exactly these words.
func (a *Authorizer) AuthenticateForEtcd(ctx context.Context, call *tap.Info) (context.Context, error) {
	ctx, err := a.Authenticate(ctx, call)
	if need := a.Rules[call.FullMethodName]; !cannotTell(err) {
		return ctx, err
	} else if need == DBRead || need == Known {
		return nil, status.Error(codes.Unavailable, api.AsError(err).Message)
	}
	return nil, status.Error(codes.Unavailable, "there is no connection available")
}

// refreshPatience outlasts a node's wait for news, and a change to another node.
const refreshPatience = 10 * time.Second

// Refresh takes in the tokens that bear on a log, for a process that is not a
// node. If there is no news, it waits a moment for some. While no node answers, the keyring is suspended.
func (k *Keyring) Refresh(ctx context.Context, cluster *client.Client, log string) error {
	k.mu.RLock()
	known, reached := k.cluster, k.revision
	k.mu.RUnlock()
	suspended := make(chan struct{})
	overdue := time.AfterFunc(refreshPatience, func() {
		k.Suspend(true)
		close(suspended)
	})
	err := cluster.Do(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		news, err := fetchTokens(ctx, conn, log, reached)
		// A restore makes another cluster, whose revisions start again. And a
		// process that has been away may have missed a revocation for good.
		anew := reached > 0 && err == nil && (news.Cluster != known || news.Purged > reached)
		if anew {
			news, err = fetchTokens(ctx, conn, log, 0)
		}
		if err != nil {
			return err
		}
		k.SetTime(news.Now.AsTime(), 0)
		if anew {
			k.Replace(news.Cluster, news.Revision, news.AccessTokens)
		} else {
			k.Update(news.Cluster, news.Revision, news.AccessTokens)
		}
		k.dropLapsed()
		return nil
	})
	if !overdue.Stop() {
		<-suspended
	}
	if err == nil {
		k.Suspend(false)
	}
	return err
}

// fetchTokens returns all the pages after a revision as one.
func fetchTokens(ctx context.Context, conn grpc.ClientConnInterface, log string, after int64) (all *api.MirrorAccessTokensResponse, _ error) {
	for all == nil || all.More {
		page, err := api.NewAccessClient(conn).MirrorAccessTokens(ctx, &api.MirrorAccessTokensRequest{Log: log, After: after})
		if err != nil {
			return nil, err
		}
		if all != nil && page.Purged != all.Purged {
			return nil, api.Errorf(api.Error_UNKNOWN, "access tokens were deleted while they were being read")
		}
		page.AccessTokens = append(all.GetAccessTokens(), page.AccessTokens...)
		all, after = page, page.Revision
	}
	return all, nil
}
