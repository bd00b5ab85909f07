package configdb_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/switchyard-log/switchyard/configdb"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
)

func TestAPrincipalsWatchesHaveAShareOfTheMemory(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		address := serve(t, newLog(t, bubbletest.Start(t).Client()), configdb.Config{
			QuotaBytes: 64 << 20, Principal: func(call context.Context) string { return metadata.ValueFromIncomingContext(call, "who")[0] },
		})
		conn, err := grpc.NewClient(address, anywhere, grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		defer conn.Close()
		open := func(who string) func(*pb.WatchRequest) *pb.WatchResponse {
			stream, err := pb.NewWatchClient(conn).Watch(metadata.AppendToOutgoingContext(testContext(t), "who", who))
			require.NoError(t, err)
			return func(request *pb.WatchRequest) *pb.WatchResponse {
				require.NoError(t, stream.Send(request))
				response, err := stream.Recv()
				require.NoError(t, err)
				return response
			}
		}
		create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: make([]byte, 1<<20)}}}

		greedy := open("greedy")
		for range 64 {
			require.False(t, greedy(create).Canceled)
		}
		require.Contains(t, greedy(create).CancelReason, "no room")
		greedy(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 1}}})
		require.False(t, greedy(create).Canceled, "it has given one back")
		require.False(t, open("modest")(create).Canceled)
	})
}
