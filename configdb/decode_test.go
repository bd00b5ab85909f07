package configdb

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func FuzzDecoderAgreesWithProtobuf(f *testing.F) {
	op := func(put *pb.PutRequest) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
	}
	plain, empty := &pb.PutRequest{Key: []byte("k"), Value: []byte("v")}, &pb.PutRequest{Key: []byte("e")}
	leased := &pb.PutRequest{Key: []byte("l"), Lease: 7}
	for _, seed := range []proto.Message{
		plain, empty, leased,
		&pb.TxnRequest{Success: []*pb.RequestOp{op(plain), op(empty)}},
		&pb.TxnRequest{Success: []*pb.RequestOp{op(empty)}},
		&pb.TxnRequest{Success: []*pb.RequestOp{op(plain), op(leased)}},
		&pb.TxnRequest{Success: []*pb.RequestOp{op(plain)}, Failure: []*pb.RequestOp{op(empty)}},
		&pb.TxnRequest{Success: []*pb.RequestOp{op(plain)}, Compare: []*pb.Compare{{Key: []byte("k")}}},
	} {
		body, err := proto.Marshal(seed)
		require.NoError(f, err)
		f.Add(body)
		f.Add(body[:len(body)-1])
	}
	var d decoder
	f.Fuzz(func(t *testing.T, body []byte) {
		agree(t, body, d.put, decode[pb.PutRequest])
		agree(t, body, d.txn, decode[pb.TxnRequest])
	})
}

func agree[Message proto.Message](t *testing.T, body []byte, fast, plain func([]byte) (Message, error)) {
	got, err := fast(body)
	want, wantErr := plain(body)
	require.Equal(t, wantErr == nil, err == nil)
	require.True(t, err != nil || proto.Equal(want, got), "got %v, want %v", got, want)
}
