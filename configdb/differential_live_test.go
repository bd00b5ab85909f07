package configdb_test

// This compares the database with a real etcd where TestAnswersAsEtcdDoes does not reach: watches that stay open and come and go,
// thousands of keys, streamed ranges, renewals, odd numbers, and replicas that start from snapshots and from an import.
// It takes -requests and -seed too.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/replica"
)

func TestAnswersAsEtcdDoesThroughRestartsAndOpenWatches(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(1) {
		answersAsEtcdDoesThroughRestarts(t, seed)
	}
}

func answersAsEtcdDoesThroughRestarts(t *testing.T, seed uint64) {
	t.Logf("-seed %d", seed)
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 1)), revision: 1}
	ctx, etcd := t.Context(), connect(t, startEtcd(t))
	ask := func(method string, req, resp proto.Message) error {
		err := askOnce(ctx, etcd.ActiveConnection(), method, req, resp)
		g.revision = max(g.revision, resp.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader().GetRevision())
		if compaction, ok := req.(*pb.CompactionRequest); ok && err == nil {
			g.compacted = compaction.Revision
		}
		return err
	}

	// The database begins as an import of what etcd has after some requests of its own.
	for range 300 {
		_ = ask(g.widerRequest())
	}
	file := filepath.Join(t.TempDir(), "etcd.snapshot")
	saved := must(etcd.SnapshotWithVersion(ctx))(t).Snapshot
	require.NoError(t, os.WriteFile(file, must(io.ReadAll(saved))(t), 0o600))
	saved.Close()
	log := newLog(t, startCluster(t))
	// The etcd is a single member, which never loses its leader and is never overtaken. So a replica that stalls must
	// not count as cut off, and a cursor keeps the trims behind those that run. Those that start find the log trimmed.
	require.NoError(t, log.SetCursor(ctx, "running", 0))
	config := configdb.Config{LogTimeout: testTimeout, Replica: replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true, SnapshotBytes: 32 << 10, ReportInterval: 200 * time.Millisecond}}
	first, endpoint := serveDB(t, log, config)
	must(first.Import(ctx, file))(t)
	second, secondEndpoint := serveDB(t, log, config)
	replicas := []*grpc.ClientConn{connect(t, endpoint).ActiveConnection(), connect(t, secondEndpoint).ActiveConnection(), nil}
	theirs, ours := newOpenWatches(t, etcd.ActiveConnection()), newOpenWatches(t, replicas[0])

	var restarting *configdb.DB
	restores, outcomes := 0, map[string]int{}
	for i := range *requests {
		if i%250 == 0 {
			if restarting != nil {
				require.Empty(t, restarting.Status().Diverged)
				restarting.Close()
			}
			restarting, endpoint = serveDB(t, log, config)
			replicas[2], restores = connect(t, endpoint).ActiveConnection(), restores+restarting.Status().Restores
		}
		method, req, want := g.widerRequest()
		if _, compaction := req.(*pb.CompactionRequest); compaction || g.oneIn(10) {
			// Otherwise the race between a watch and a compaction would decide what it is told.
			must(pb.NewKVClient(replicas[0]).Range(ctx, &pb.RangeRequest{Key: []byte("catch up")}))(t)
			a, b := theirs.catchUp(g.revision), ours.catchUp(g.revision)
			require.Equal(t, slices.Sorted(maps.Keys(a)), slices.Sorted(maps.Keys(b)), "the watches that had news, before request %d", i)
			for id := range a {
				requireEqualAnswers(t, a[id], b[id], "watch %d, before request %d", id, i)
			}
			change := g.watchRequest(slices.Sorted(maps.Keys(theirs.open)))
			requireEqualAnswers(t, theirs.change(change), ours.change(change), "before request %d: %v", i, change)
			// etcd tells a new watch of no progress before the next write.
			tick := &pb.PutRequest{Key: []byte("b/1")}
			require.NoError(t, errors.Join(ask(pb.KV_Put_FullMethodName, tick, new(pb.PutResponse)), askOnce(ctx, replicas[0], pb.KV_Put_FullMethodName, tick, new(pb.PutResponse))))
			if compaction {
				theirs.kept, ours.kept = theirs.catchUp(g.revision), ours.catchUp(g.revision)
			}
		}
		got := want.ProtoReflect().New().Interface()
		wantErr, gotErr := ask(method, req, want), askOnce(ctx, pick(g, replicas...), method, req, got)
		require.Equal(t, fmt.Sprint(wantErr), fmt.Sprint(gotErr), "request %d: %s %.2000v", i, method, req)
		requireEqualAnswers(t, want, got, "request %d: %s %.2000v", i, method, req)
		outcomes[status.Convert(wantErr).Message()]++

		if i%50 == 0 { // A replica that has restored a snapshot has the same history.
			require.NoError(t, log.SetCursor(ctx, "running", min(first.Status().Position, second.Status().Position, restarting.Status().Position)))
			watch := g.watch()
			requireEqualAnswers(t, watchAll(t, etcd.ActiveConnection(), watch, *g), watchAll(t, replicas[2], watch, *g), "after request %d: %v", i, watch)
		}
	}
	t.Logf("revision %d, %d restores, trimmed to %d, %d events on open watches, outcomes: %v",
		g.revision, restores, must(log.Bounds(ctx))(t).TrimPoint, ours.events, outcomes)
}

// requireEqualAnswers spares cmp the answers that are plainly equal, of which some are large.
func requireEqualAnswers(t *testing.T, want, got proto.Message, about ...any) {
	t.Helper()
	for _, m := range []proto.Message{want, got} {
		if h := m.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader(); h != nil {
			h.ClusterId, h.MemberId, h.RaftTerm = 0, 0, 0
		}
	}
	if !proto.Equal(want, got) {
		require.Empty(t, cmp.Diff(want, got, sameAnswer), about...)
	}
}

// askOnce makes a call, and merges the answers if it is a stream.
func askOnce(ctx context.Context, conn *grpc.ClientConn, method string, req, resp proto.Message) error {
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	large := grpc.MaxCallRecvMsgSize(math.MaxInt32)
	switch method {
	case pb.KV_RangeStream_FullMethodName:
		stream, err := pb.NewKVClient(conn).RangeStream(ctx, req.(*pb.RangeRequest), large)
		for err == nil {
			var piece *pb.RangeStreamResponse
			if piece, err = stream.Recv(); err == nil {
				proto.Merge(resp, piece.RangeResponse)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	case pb.Lease_LeaseKeepAlive_FullMethodName:
		stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
		if err != nil {
			return err
		}
		return errors.Join(stream.SendMsg(req), stream.RecvMsg(resp))
	}
	return conn.Invoke(ctx, method, req, resp, large)
}

// manyKey is one of 2,000 keys that sort after all of [generator.key]. Nothing sorts them by anything but the key.
func (g *generator) manyKey() []byte { return fmt.Appendf(nil, "\xff\xff%04d", g.IntN(2000)) }

func (g *generator) widerRequest() (method string, req, resp proto.Message) {
	oddLease := pick[int64](g, 1, 2, 3, 4, -1, math.MinInt64, math.MaxInt64)
	switch n := g.IntN(100); {
	case n < 4:
		txn := new(pb.TxnRequest)
		for _, i := range g.Perm(2000)[:100] {
			put := &pb.PutRequest{Key: fmt.Appendf(nil, "\xff\xff%04d", i), Value: g.value()}
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
		return pb.KV_Txn_FullMethodName, txn, new(pb.TxnResponse)
	case n < 5:
		return pb.KV_DeleteRange_FullMethodName, &pb.DeleteRangeRequest{Key: g.manyKey(), RangeEnd: g.manyKey(), PrevKv: g.oneIn(2)}, new(pb.DeleteRangeResponse)
	case n < 15:
		r := g.rangeRequest()
		r.Key, r.RangeEnd, r.SortTarget, r.Limit = pick(g, g.manyKey(), g.key()), pick(g, g.manyKey(), []byte{0}), pb.RangeRequest_KEY, sometimes(g, 2, g.Int64N(1200))
		if g.oneIn(2) {
			return pb.KV_Range_FullMethodName, r, new(pb.RangeResponse)
		} else if c := g.compare(); g.oneIn(2) {
			c.Key, c.RangeEnd = g.manyKey(), []byte{0}
			op := []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: r}}}
			return pb.KV_Txn_FullMethodName, &pb.TxnRequest{Compare: []*pb.Compare{c}, Success: op, Failure: sometimes(g, 2, op)}, new(pb.TxnResponse)
		}
		r = &pb.RangeRequest{Key: r.Key, RangeEnd: r.RangeEnd, Limit: r.Limit, Revision: max(0, r.Revision), KeysOnly: r.KeysOnly, CountOnly: r.CountOnly}
		return pb.KV_RangeStream_FullMethodName, r, new(pb.RangeResponse)
	case n < 17:
		return pb.Lease_LeaseKeepAlive_FullMethodName, &pb.LeaseKeepAliveRequest{ID: pick(g, 0, oddLease)}, new(pb.LeaseKeepAliveResponse)
	case n < 19:
		return pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{ID: oddLease, TTL: pick[int64](g, 3600, 9e9, 9e9+1)}, new(pb.LeaseGrantResponse)
	case n < 20:
		return pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: pick(g, 0, oddLease)}, new(pb.LeaseRevokeResponse)
	case n < 23:
		put := g.put()
		if put.Lease = sometimes(g, 2, oddLease); g.oneIn(10) {
			put.Value = make([]byte, pick(g, 1<<20-30, 1<<20-20, 1<<20, 1400<<10, 1600<<10))
		}
		return pb.KV_Put_FullMethodName, put, new(pb.PutResponse)
	case n < 27:
		c := g.compare()
		c.Target, c.Result = pb.Compare_CompareTarget(g.IntN(6)), pb.Compare_CompareResult(g.IntN(5))
		c.TargetUnion = sometimes(g, 2, c.TargetUnion)
		op := []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: g.put()}}}
		return pb.KV_Txn_FullMethodName, &pb.TxnRequest{Compare: []*pb.Compare{c}, Success: op, Failure: sometimes(g, 20, []*pb.RequestOp{{}})}, new(pb.TxnResponse)
	}
	method, req, resp = g.request()
	keepTiesFew(req)
	return method, req, resp
}

// keepTiesFew keeps the many keys out of a range that may be sorted, and out of most deletes.
func keepTiesFew(req proto.Message) {
	switch req := req.(type) {
	case *pb.RangeRequest:
		if req != nil && string(req.RangeEnd) == "\x00" {
			req.RangeEnd = []byte("\xff\x00")
		}
	case *pb.DeleteRangeRequest:
		if req != nil && string(req.RangeEnd) == "\x00" && !req.PrevKv {
			req.RangeEnd = []byte("\xff\x00")
		}
	case *pb.TxnRequest:
		for _, op := range slices.Concat(req.GetSuccess(), req.GetFailure()) {
			keepTiesFew(op.GetRequestRange())
			keepTiesFew(op.GetRequestDeleteRange())
			if op.GetRequestTxn() != nil {
				keepTiesFew(op.GetRequestTxn())
			}
		}
	}
}

func (g *generator) watchRequest(open []int64) *pb.WatchRequest {
	if len(open) > g.IntN(60) {
		return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: pick(g, open...)}}}
	}
	w := g.watch()
	w.StartRevision, w.Fragment, w.WatchId = sometimes(g, 2, w.StartRevision), g.oneIn(2), sometimes(g, 3, g.Int64N(100))
	if g.oneIn(4) {
		w.Key, w.RangeEnd = pick(g, g.manyKey(), g.key()), sometimes(g, 2, g.manyKey())
	}
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: w}}
}

// openWatches is one stream with many watches.
type openWatches struct {
	t         *testing.T
	stream    pb.Watch_WatchClient
	responses chan *pb.WatchResponse
	open      map[int64]bool
	// kept has what each watch has been told since it was last compared, as one response.
	kept   map[int64]*pb.WatchResponse
	events int
}

func newOpenWatches(t *testing.T, conn *grpc.ClientConn) *openWatches {
	stream := must(pb.NewWatchClient(conn).Watch(t.Context(), grpc.MaxCallRecvMsgSize(math.MaxInt32)))(t)
	w := &openWatches{t: t, stream: stream, responses: make(chan *pb.WatchResponse, 1<<16), open: map[int64]bool{}, kept: map[int64]*pb.WatchResponse{}}
	go func() {
		defer close(w.responses)
		for resp, err := stream.Recv(); err == nil; resp, err = stream.Recv() {
			w.responses <- resp
		}
	}()
	return w
}

func (w *openWatches) keep(resp *pb.WatchResponse) {
	require.NotNil(w.t, resp, "the stream has ended")
	if !w.open[resp.WatchId] {
		return
	}
	if resp.CompactRevision != 0 { // etcd keeps such a watch until its client cancels it.
		require.NoError(w.t, w.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: resp.WatchId}}}))
	}
	all := w.kept[resp.WatchId]
	if all == nil {
		all = new(pb.WatchResponse)
		w.kept[resp.WatchId] = all
	}
	for _, event := range resp.Events {
		for _, kv := range []*mvccpb.KeyValue{event.Kv, event.PrevKv} {
			if len(kv.GetValue()) > 100 {
				kv.Value = fmt.Append(nil, len(kv.Value), " bytes")
			}
		}
	}
	all.Events, all.Canceled, all.CompactRevision, w.events = append(all.Events, resp.Events...), resp.Canceled, resp.CompactRevision, w.events+len(resp.Events)
	if resp.Canceled {
		delete(w.open, resp.WatchId)
	}
}

// change creates or cancels a watch, and returns the answer.
func (w *openWatches) change(req *pb.WatchRequest) *pb.WatchResponse {
	require.NoError(w.t, w.stream.Send(req))
	for {
		resp := <-w.responses
		if resp.GetCreated() && !resp.Canceled {
			w.open[resp.WatchId] = true
			return resp
		} else if resp.GetCreated() {
			return resp
		} else if resp.GetCanceled() && req.GetCancelRequest() != nil && resp.WatchId == req.GetCancelRequest().WatchId {
			delete(w.open, resp.WatchId)
			return resp
		}
		w.keep(resp)
	}
}

// catchUp returns what the watches have been told, once that reaches a revision.
func (w *openWatches) catchUp(revision int64) map[int64]*pb.WatchResponse {
	defer func() { w.kept = map[int64]*pb.WatchResponse{} }()
	for len(w.responses) > 0 { // Old notices of progress say nothing of a new watch.
		w.keep(<-w.responses)
	}
	// A refused watch marks the place in the stream after which the notices are new.
	refused := &pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("a")}
	w.change(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: refused}})
	for deadline := time.Now().Add(testTimeout); len(w.open) > 0; {
		require.True(w.t, time.Now().Before(deadline), "no notice of progress")
		require.NoError(w.t, w.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
		for quiet := false; !quiet; {
			select {
			case resp := <-w.responses:
				if w.keep(resp); resp.WatchId == -1 && resp.Header.Revision == revision {
					return w.kept
				}
			case <-time.After(20 * time.Millisecond): // etcd ignores the question until the watches have caught up.
				quiet = true
			}
		}
	}
	return w.kept
}
