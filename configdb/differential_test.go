package configdb_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

var (
	seed     = flag.Uint64("seed", 0, "the seed of the random requests, in place of the usual ones")
	requests = flag.Int("requests", 2000, "how many random requests to compare with etcd")
)

func startEtcd(t *testing.T) string { return startEtcdIn(t, t.TempDir()) }

func startEtcdIn(t *testing.T, dir string) string {
	config := embed.NewConfig()
	config.Dir, config.UnsafeNoFsync = dir, true
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.ListenClientUrls, config.ListenPeerUrls = anyPort, anyPort
	config.EnableGRPCGateway = false
	server, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	return server.Clients[0].Addr().String()
}

var sameAnswer = cmp.Options{
	protocmp.Transform(),
	protocmp.IgnoreFields(&pb.ResponseHeader{}, "cluster_id", "member_id", "raft_term"),
	// These depend on the clock.
	protocmp.IgnoreFields(&pb.LeaseTimeToLiveResponse{}, "TTL"),
	protocmp.SortRepeated(func(a, b *pb.LeaseStatus) bool { return a.ID < b.ID }),
	protocmp.SortRepeatedFields(&pb.LeaseTimeToLiveResponse{}, "keys"),
}

// Each random request goes to etcd and to one of two replicas. The answers, the
// errors and the events must be the same.
func TestAnswersAsEtcdDoes(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(1, 9025009905503532322) { // The second draws a watch response of 6.8 MB.
		answersAsEtcdDoes(t, seed)
	}
}

// seeds returns the one of the flag, or else the usual ones.
func seeds(usual ...uint64) []uint64 {
	if *seed != 0 {
		return []uint64{*seed}
	}
	return randtest.Seeds(usual...)
}

func answersAsEtcdDoes(t *testing.T, seed uint64) {
	g := generator{revision: 1}
	g.Rand = rand.New(rand.NewPCG(seed, 0))
	t.Logf("-seed %d", seed)

	ctx, log := t.Context(), newLog(t, startCluster(t))
	etcd := connect(t, startEtcd(t)).ActiveConnection()
	var replicas []*grpc.ClientConn
	for range 2 {
		replicas = append(replicas, connect(t, serve(t, log, configdb.Config{})).ActiveConnection())
	}

	outcomes := map[string]int{}
	for i := range *requests {
		method, req, want := g.request()
		got := want.ProtoReflect().New().Interface()
		wantErr := etcd.Invoke(ctx, method, req, want)
		gotErr := pick(&g, replicas...).Invoke(ctx, method, req, got)
		require.Equal(t, fmt.Sprint(wantErr), fmt.Sprint(gotErr), "request %d: %s %v", i, method, req)
		require.Empty(t, cmp.Diff(want, got, sameAnswer), "request %d: %s %v", i, method, req)
		outcomes[status.Convert(wantErr).Message()]++

		g.revision = max(g.revision, want.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader().GetRevision())
		if compaction, ok := req.(*pb.CompactionRequest); ok && wantErr == nil {
			g.compacted = compaction.Revision
		}
		if i%100 == 0 {
			watch := g.watch()
			wantEvents := watchAll(t, etcd, watch, g)
			require.Empty(t, cmp.Diff(wantEvents, watchAll(t, pick(&g, replicas...), watch, g), sameAnswer), "after request %d: %v", i, watch)
		}
	}
	require.GreaterOrEqual(t, len(outcomes), 10, "too few kinds of error came up: %v", outcomes)
}

// watchAll makes a watch, and returns all that it is told about the past as one response.
func watchAll(t *testing.T, conn *grpc.ClientConn, req *pb.WatchCreateRequest, g generator) *pb.WatchResponse {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	must(pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("catch up")}))(t)
	stream := must(pb.NewWatchClient(conn).Watch(ctx, grpc.MaxCallRecvMsgSize(math.MaxInt32)))(t) // As etcd's own client does.
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: req}}))
	all := must(stream.Recv())(t)
	go func() { // etcd ignores the question until the watch has caught up.
		for stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}) == nil {
			time.Sleep(5 * time.Millisecond)
		}
	}()
	for !all.Canceled {
		resp := must(stream.Recv())(t)
		if resp.WatchId == -1 {
			require.Equal(t, g.revision, resp.Header.Revision)
			break
		}
		all.Events, all.Canceled, all.CompactRevision = append(all.Events, resp.Events...), resp.Canceled, resp.CompactRevision
	}
	return all
}

// A generator draws requests on a few keys and leases, so that they interfere.
// With more than twelve keys, etcd's sort would order ties arbitrarily.
type generator struct {
	*rand.Rand
	revision, compacted int64
}

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

func sometimes[T any](g *generator, oneIn int, value T) (zero T) {
	if g.oneIn(oneIn) {
		return value
	}
	return zero
}

func several[T any](g *generator, draw func() T) (list []T) {
	for range g.IntN(4) {
		list = append(list, draw())
	}
	return list
}

func (g *generator) key() []byte {
	if g.oneIn(200) {
		return nil
	}
	return []byte(pick(g, "\x00", "a", "a/1", "a/2", "a0", "b", "b/1", "c", "d", "\xff"))
}

func (g *generator) end() []byte   { return sometimes(g, 2, g.key()) }
func (g *generator) value() []byte { return []byte(pick(g, "", "x", "y", "z")) }
func (g *generator) lease() int64  { return 1 + g.Int64N(4) }

// recent is a revision from before the compacted one to after the newest.
func (g *generator) recent() int64 {
	return pick(g, g.revision+2-g.Int64N(12), g.compacted-2+g.Int64N(g.revision-g.compacted+4))
}

func (g *generator) request() (method string, req, resp proto.Message) {
	switch n := g.IntN(100); {
	case n < 25:
		return pb.KV_Range_FullMethodName, g.rangeRequest(), new(pb.RangeResponse)
	case n < 55:
		return pb.KV_Put_FullMethodName, g.put(), new(pb.PutResponse)
	case n < 60:
		return pb.KV_DeleteRange_FullMethodName, g.deleteRange(), new(pb.DeleteRangeResponse)
	case n < 88:
		return pb.KV_Txn_FullMethodName, g.txn(2), new(pb.TxnResponse)
	case n < 90:
		return pb.KV_Compact_FullMethodName, &pb.CompactionRequest{Revision: g.recent(), Physical: true}, new(pb.CompactionResponse)
	case n < 95:
		return pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{ID: g.lease(), TTL: pick[int64](g, 3600, 7200, 1e10)}, new(pb.LeaseGrantResponse)
	case n < 97:
		return pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: g.lease()}, new(pb.LeaseRevokeResponse)
	case n < 99:
		return pb.Lease_LeaseTimeToLive_FullMethodName, &pb.LeaseTimeToLiveRequest{ID: g.lease(), Keys: g.oneIn(2)}, new(pb.LeaseTimeToLiveResponse)
	}
	return pb.Lease_LeaseLeases_FullMethodName, new(pb.LeaseLeasesRequest), new(pb.LeaseLeasesResponse)
}

func (g *generator) rangeRequest() *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: g.key(), RangeEnd: g.end(), Limit: sometimes(g, 3, g.Int64N(5)-1), Revision: sometimes(g, 4, g.recent()),
		SortOrder:  sometimes(g, 2, pb.RangeRequest_SortOrder(g.IntN(3)+sometimes(g, 50, 3))),
		SortTarget: sometimes(g, 2, pb.RangeRequest_SortTarget(g.IntN(5))),
		KeysOnly:   g.oneIn(5), CountOnly: g.oneIn(10),
		MinModRevision: sometimes(g, 10, g.recent()), MaxModRevision: sometimes(g, 10, g.recent()),
		MinCreateRevision: sometimes(g, 10, g.recent()), MaxCreateRevision: sometimes(g, 10, g.recent()),
	}
}

func (g *generator) put() *pb.PutRequest {
	return &pb.PutRequest{
		Key: g.key(), Value: g.value(), Lease: sometimes(g, 4, g.lease()),
		PrevKv: g.oneIn(2), IgnoreValue: g.oneIn(15), IgnoreLease: g.oneIn(15),
	}
}

func (g *generator) deleteRange() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: g.key(), RangeEnd: sometimes(g, 2, g.end()), PrevKv: g.oneIn(2)}
}

func (g *generator) txn(depth int) *pb.TxnRequest {
	op := func() *pb.RequestOp {
		switch n := g.IntN(10); {
		case n < 4:
			put := g.put()
			put.IgnoreValue, put.IgnoreLease = false, false // etcd would not survive the key's deletion in the same transaction.
			return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
		case n < 5:
			return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.deleteRange()}}
		case n < 7 && depth > 0:
			return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: g.txn(depth - 1)}}
		}
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: g.rangeRequest()}}
	}
	txn := &pb.TxnRequest{Compare: several(g, g.compare), Success: several(g, op), Failure: several(g, op)}
	if g.oneIn(300) {
		txn.Compare = slices.Repeat([]*pb.Compare{g.compare()}, 126+g.IntN(5))
	}
	return txn
}

func (g *generator) compare() *pb.Compare {
	c := pick(g,
		&pb.Compare{Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: g.value()}},
		&pb.Compare{Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: g.Int64N(3)}},
		&pb.Compare{Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: sometimes(g, 2, g.recent())}},
		&pb.Compare{Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: sometimes(g, 2, g.recent())}},
		&pb.Compare{Target: pb.Compare_LEASE, TargetUnion: &pb.Compare_Lease{Lease: sometimes(g, 2, g.lease())}},
	)
	c.Key, c.RangeEnd, c.Result = g.key(), sometimes(g, 2, g.end()), pb.Compare_CompareResult(g.IntN(4))
	return c
}

func (g *generator) watch() *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{
		Key: g.key(), RangeEnd: pick(g, g.end(), []byte{0}), StartRevision: min(g.recent(), g.revision), PrevKv: g.oneIn(2),
		WatchId: sometimes[int64](g, 2, 7),
		Filters: sometimes(g, 4, []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_FilterType(g.IntN(2))}),
	}
}
