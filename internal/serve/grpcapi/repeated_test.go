package grpcapi_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// repeating returns a client whose every call is delivered twice, and that gets the second answer.
func (d *bareConn) repeating() *client.Client {
	repeat := func(ctx context.Context, called string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		_ = invoke(ctx, called, req, proto.Clone(reply.(proto.Message)), conn, opts...)
		return invoke(ctx, called, req, reply, conn, opts...)
	}
	return d.cluster.Client(client.WithDialOptions(grpc.WithUnaryInterceptor(repeat)))
}

// Each edit adds one, so an edit that was lost or made twice shows in the sum.
func TestCallersTakeTurnsThoughEveryRequestIsRepeated(t *testing.T) {
	d := start(t)
	const callers, rounds, base = 4, 10, 1 << 30
	require.NoError(t, d.cluster.Client().Log("log").SetPolicy(d.ctx, &api.Policy{RetainBytes: base}))
	var all errgroup.Group
	for caller := range callers {
		c := d.repeating()
		all.Go(func() (err error) {
			for i := 0; i < rounds && err == nil; i++ {
				if _, err = c.Log("log").EditPolicy(d.ctx, func(p *api.Policy) { p.RetainBytes++ }); err == nil {
					err = c.Log("log").SetCursor(d.ctx, "shared", uint64(i*callers+caller))
				}
			}
			if name := fmt.Sprint("own", caller); err == nil {
				if err = c.CreateLog(d.ctx, name, nil); err == nil {
					err = c.DeleteLog(d.ctx, name)
				}
			}
			return err
		})
	}
	require.NoError(t, all.Wait())
	chain, err := d.cluster.Client().Log("log").Chain(d.ctx)
	require.NoError(t, err)
	require.EqualValues(t, base+callers*rounds, chain.Policy.RetainBytes)

	edited, err := d.losingAnswer("SetPolicy", func() {}).Log("log").EditPolicy(d.ctx, func(p *api.Policy) { p.RetainBytes++ })
	require.NoError(t, err)
	require.Equal(t, chain.Policy.RetainBytes+1, edited.RetainBytes)
}

// A client that sends no ID, and calls every request its first, takes a new revision unless it gets may_have_changed.
func TestACopyOfARequestWithoutAnIDIsKnownByItsContents(t *testing.T) {
	d := start(t)
	log := d.cluster.Client().Log("log")
	require.NoError(t, second(log.Append(d.ctx, []byte("a"), []byte("b"))))
	require.NoError(t, log.SetCursor(d.ctx, "reader", 0))
	identity, err := d.Identify(d.ctx, &api.IdentifyRequest{Log: "log"})
	require.NoError(t, err)
	attempt := &api.Attempt{Revision: identity.Revision, First: true}
	trim := func(before uint64) *api.Error {
		return api.AsError(second(d.Trim(d.ctx, &api.TrimRequest{Log: "log", Before: before, Attempt: attempt})))
	}
	move := func(to uint64) *api.Error {
		return api.AsError(second(d.SetCursor(d.ctx, &api.SetCursorRequest{Log: "log", Name: "other", Position: to, Attempt: attempt})))
	}
	require.Nil(t, trim(2))
	require.Nil(t, move(2))
	require.NoError(t, second(log.CancelTrim(d.ctx)))
	require.NoError(t, log.SetCursor(d.ctx, "other", 0))
	for _, send := range []func(uint64) *api.Error{trim, move} {
		repeated, another := send(2), send(1)
		require.True(t, repeated.GetMayHaveChanged() && !repeated.GetNotMade(), repeated)
		require.True(t, another.GetNotMade() && !another.GetMayHaveChanged(), another)
	}
}

// The clients of 0.2.1 give a deletion an ID, but not its attempt.
func TestACopyOfADeletionWithARequestIDSucceeds(t *testing.T) {
	d := start(t)
	now, err := d.GetRevision(d.ctx, &api.GetRevisionRequest{})
	require.NoError(t, err)
	request := &api.DeleteLogRequest{Log: "log", RequestId: 7, Confirmed: true, Attempt: &api.Attempt{Revision: now.Revision, First: true}}
	for range 2 {
		require.NoError(t, second(api.NewAdminClient(d.conn).DeleteLog(d.ctx, request)))
	}
}
