package mvcc

import (
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// The writes here are made from inside the scan, so they would deadlock if it held the lock.
func TestALongRangeLetsWritesThroughAndSeesNoneOfThem(t *testing.T) {
	const keys = 5 * step
	s := New()
	put := func(key int, value string) {
		_, err := s.Put(&pb.PutRequest{Key: fmt.Appendf(nil, "%05d", key), Value: []byte(value)}, false)
		require.NoError(t, err)
	}
	for key := range keys {
		put(2*key, "old")
	}
	seen := 0
	require.NoError(t, s.view(span{"0", unbounded}, 0, func(_ Stats, versions iter.Seq[*version]) {
		for v := range versions {
			require.Equal(t, fmt.Sprintf("%05d old", 2*seen), v.record.key+" "+string(v.value))
			seen++
			put(2*(keys-seen), "new")
			put(2*(keys-seen)+1, "new")
			s.DeleteRange(&pb.DeleteRangeRequest{Key: fmt.Appendf(nil, "%05d", 4*seen)}, false)
			s.Compact(s.Stats().Revision)
			s.Prune(0)
		}
	}))
	require.Equal(t, keys, seen)
	require.Empty(t, s.pins)
}

func TestALongTransactionThatOnlyReadsSeesOneRevision(t *testing.T) {
	const keys = 5 * step
	s := New()
	setAll := func(value string) {
		req := new(pb.TxnRequest)
		for key := range keys {
			put := &pb.PutRequest{Key: fmt.Appendf(nil, "%05d", key), Value: []byte(value)}
			req.Success = append(req.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
		s.Txn(req, false)
		compactAll(s)
	}
	setAll("0")
	get := func(key, end string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(end)}}}
	}
	req := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte("0"), RangeEnd: []byte("1"), Target: pb.Compare_VERSION, Result: pb.Compare_GREATER}},
		Success: []*pb.RequestOp{get("0", "1"), get("00007", "")},
	}
	written := make(chan struct{})
	go func() {
		defer close(written)
		for round := range 50 {
			setAll(fmt.Sprint(round))
		}
	}()
	for done := false; !done; {
		select {
		case <-written:
			done = true
		default:
		}
		resp, err := s.ReadTxn(req)
		require.NoError(t, err)
		require.True(t, resp.Succeeded)
		kvs := append(resp.Responses[0].GetResponseRange().Kvs, resp.Responses[1].GetResponseRange().Kvs...)
		require.Len(t, kvs, keys+1)
		require.False(t, slices.ContainsFunc(kvs, func(kv *mvccpb.KeyValue) bool { return kv.ModRevision != resp.Header.Revision }))
	}
	require.Empty(t, s.pins)
}

// The snapshot's history spans blocks, and those before it are freed before it is written.
func TestASnapshotKeepsItsHistoryWhileBlocksComeAndGo(t *testing.T) {
	s := New()
	fill := func() {
		for i := range 3*blockLength + 7 {
			put(s, fmt.Sprint(i%100), fmt.Append(nil, i))
		}
	}
	fill()
	s.Compact(blockLength + 500)
	digest := s.Digest()
	write, _ := s.Snapshot()
	fill()
	compactAll(s)

	restored := New()
	require.NoError(t, restored.Restore(save(t, write)))
	require.Equal(t, digest, restored.Digest())
	require.Equal(t, int(restored.revision-restored.compacted+1), restored.history.length)
	compactAll(s)
	require.LessOrEqual(t, len(s.history.blocks), 1)
}
