package grpcapi_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/grpcapi"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// A node with one place stands for one whose places the readers of 512 stuck logs have taken.
func TestAReadOfAStuckLogKeepsNoPlaceFromAnotherLog(t *testing.T) {
	defer func(was int) { *grpcapi.MaxStarting = was }(*grpcapi.MaxStarting)
	*grpcapi.MaxStarting = 1
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := switchyardtest.Start(t, switchyardtest.Nodes(5))
	for name, nodes := range map[string][]string{"stuck": {"n4", "n5", "n3"}, "healthy": {"n1", "n2", "n3"}} {
		require.NoError(t, cluster.Client().CreateLog(ctx, name, &api.Layout{Nodes: nodes, Pin: new(true)}))
		_, err := cluster.Client().Log(name).Append(ctx, []byte("entry"))
		require.NoError(t, err)
	}
	cluster.Kill("n4", "n5")
	conn, err := grpc.NewClient(cluster.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	read := func(log string) error {
		stream, err := api.NewLogClient(conn).Read(ctx, &api.ReadRequest{Log: log, Last: new(uint64(1))})
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}

	for served := false; !served; {
		require.NoError(t, ctx.Err(), "the healthy log was never read beside a stuck read")
		ended := make(chan error, 1)
		go func() { ended <- read("stuck") }()
		time.Sleep(200 * time.Millisecond)
		err := read("healthy")
		time.Sleep(200 * time.Millisecond) // The place may have been freed by the end of the stuck read.
		if served = err == nil && len(ended) == 0; !served {
			<-ended
		}
	}
}
