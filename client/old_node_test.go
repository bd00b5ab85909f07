package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// A node from before 0.2.0 names no cluster with its revision, and drops a layout's commit rule.
var oldNode = grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	if with, ok := req.(interface{ GetLayout() *api.Layout }); ok && with.GetLayout() != nil {
		with.GetLayout().Commit = ""
	}
	err := call(ctx, method, req, reply, conn, opts...)
	if revision, ok := reply.(*api.GetRevisionResponse); ok {
		revision.ClusterId = ""
	} else if node, ok := reply.(*api.IdentifyResponse); ok {
		node.ClusterVersion, node.SupportedVersion = 1, 0 // So says 0.2.0 too, at that version.
	}
	return err
})

func TestACommitRuleIsNotSentToANodeThatWouldIgnoreIt(t *testing.T) {
	t.Parallel()
	c := switchyardtest.Start(t).Client(client.WithDialOptions(oldNode))
	require.NoError(t, c.CreateLog(t.Context(), "orders", &api.Layout{Commit: api.CommitWitnessed}))
	for _, rule := range []string{api.CommitFast, "misspelt"} {
		_, err := c.Log("orders").Swap(t.Context(), &api.Layout{Commit: rule})
		require.ErrorContains(t, err, "upgrade every node")
		require.ErrorContains(t, c.CreateLog(t.Context(), "other", &api.Layout{Commit: rule}), "upgrade every node")
	}
	_, err := c.Log("orders").Swap(t.Context(), &api.Layout{Commit: api.CommitWitnessed})
	require.NoError(t, err)
}

func TestNoLossAndNoResetIsSentToANodeFromBeforeRelease2(t *testing.T) {
	t.Parallel()
	c := switchyardtest.Start(t).Client(client.WithDialOptions(oldNode))
	require.NoError(t, c.CreateLog(t.Context(), "orders", nil))
	log := c.Log("orders")
	_, err := log.AcceptLoss(t.Context(), 0, 0)
	require.ErrorContains(t, err, "upgrade every node")
	_, err = log.ResetFence(t.Context(), 0, 0)
	require.ErrorContains(t, err, "upgrade every node")
	_, err = log.Loss(t.Context(), 0)
	require.NoError(t, err)
}

func TestNoResetIsSentToANodeOf020AtClusterVersion1(t *testing.T) {
	t.Parallel()
	// Like a node of 0.2.0, this one says that it is at version 1, and refuses nothing for that.
	unguarded := grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		err := call(ctx, method, req, reply, conn, opts...)
		if node, ok := reply.(*api.IdentifyResponse); ok {
			node.ClusterVersion, node.SupportedVersion = 1, 0
		}
		return err
	})
	c := switchyardtest.Start(t).Client(client.WithDialOptions(unguarded))
	require.NoError(t, c.CreateLog(t.Context(), "orders", nil))
	_, err := c.Log("orders").ResetFence(t.Context(), 0, 0)
	require.Error(t, err, "the fence was reset")
}
