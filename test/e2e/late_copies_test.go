package e2e

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// A lateCopy is the last request for a method that a client has sent, as a proxy might hold it.
type lateCopy struct {
	method  string
	deliver func(context.Context) (proto.Message, error)
}

func (l *lateCopy) option() client.Option {
	return client.WithDialOptions(grpc.WithUnaryInterceptor(
		func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
			if method == l.method {
				request, response := proto.Clone(req.(proto.Message)), proto.Clone(reply.(proto.Message))
				l.deliver = func(ctx context.Context) (proto.Message, error) {
					return response, invoke(ctx, method, request, response, conn, opts...)
				}
			}
			return invoke(ctx, method, req, reply, conn, opts...)
		}))
}

func TestACopyOfARefusedCallDoesNothingOnceTheCallWouldSucceed(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--initial-cluster-version", "3"}})
	c.awaitAllHealthy(t)
	late := new(lateCopy)
	caller := must(client.Dial(c.Endpoints(), late.option()))(t)
	t.Cleanup(func() { caller.Close() })

	t.Run("a reset of a future generation", func(t *testing.T) {
		late.method = api.Log_ResetFence_FullMethodName
		log := c.createLog(t, "ledger", nil)
		_, err := caller.Log("ledger").ResetFence(bounded(t), 1, 0)
		require.ErrorIs(t, err, client.ErrInvalid)
		must(log.ResetFence(bounded(t), 0, 0))(t)
		_, err = late.deliver(bounded(t))
		requireError(t, api.Error_STALE, err)
		require.EqualValues(t, 1, must(log.Bounds(bounded(t)))(t).Generation)
		require.EqualValues(t, 2, must(caller.Log("ledger").ResetFence(bounded(t), 1, 0))(t))
	})

	t.Run("a promotion beyond the tail", func(t *testing.T) {
		late.method = api.Log_Promote_FullMethodName
		require.NoError(t, c.client.CreateStandby(bounded(t), "standby", &api.Source{Log: "source", LogId: 1}, nil))
		log := c.client.Log("standby")
		log = log.Only(must(log.Bounds(bounded(t)))(t).LogId)
		_, err := caller.Log("standby").Promote(bounded(t), new(uint64(5)))
		require.ErrorIs(t, err, client.ErrWrongTail)
		requests := make(chan *api.ImportRequest, 1)
		requests <- &api.ImportRequest{Gap: &api.Gap{From: 0, To: 5}}
		close(requests)
		require.NoError(t, log.Import(bounded(t), requests, func(*api.ImportRequest) {}))
		_, err = late.deliver(bounded(t))
		requireError(t, api.Error_STALE, err)
		require.Nil(t, must(log.Bounds(bounded(t)))(t).Copy.PromotedAt)
		require.EqualValues(t, 5, must(caller.Log("standby").Promote(bounded(t), new(uint64(5))))(t))
	})

	t.Run("the confirmation of an upgrade", func(t *testing.T) {
		late.method = api.Admin_ConfirmUpgrade_FullMethodName
		away := c.Node("n3")
		away.Stop()
		_, err := caller.ConfirmUpgrade(bounded(t), client.Confirmed)
		require.ErrorContains(t, err, "n3")
		c.restart(t, away)
		c.awaitAllHealthy(t)
		_, err = late.deliver(bounded(t))
		requireError(t, api.Error_STALE, err)
		require.EqualValues(t, 3, must(c.client.Status(bounded(t)))(t).ClusterVersion)
		require.Greater(t, must(caller.ConfirmUpgrade(bounded(t), client.Confirmed))(t), uint32(3))
	})
}

func TestACopyOfARequestForAnAccessTokenMakesNoOther(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 3})
	late := &lateCopy{method: api.Access_CreateAccessToken_FullMethodName}
	caller := must(client.Dial(c.Endpoints(), client.WithTLS(c.trust), c.issue(t, "root", "cluster").option(), late.option()))(t)
	defer caller.Close()
	request := &api.CreateAccessTokenRequest{Principal: "shop", Grants: []string{"read:orders"}}
	made := must(caller.CreateAccessToken(bounded(t), request))(t)
	require.Equal(t, made.Text, must(late.deliver(bounded(t)))(t).(*api.CreateAccessTokenResponse).Text)
	require.NotEqual(t, made.Text, must(caller.CreateAccessToken(bounded(t), request))(t).Text, "another call makes another")
	must(c.as(t, client.WithAccessToken(made.Text)).ListLogs(bounded(t)))(t)
}
