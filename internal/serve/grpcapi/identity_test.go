package grpcapi_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

var errLostAnswer = status.Error(codes.Unavailable, "the answer was lost")

// remake puts a new log in the place of "log", with two entries and a cursor.
func (d *bareConn) remake() {
	c := d.cluster.Client()
	require.NoError(d.t, c.DeleteLog(d.ctx, "log"))
	require.NoError(d.t, c.CreateLog(d.ctx, "log", nil))
	require.NoError(d.t, c.Log("log").SetCursor(d.ctx, "reader", 1))
	_, err := c.Log("log").Append(d.ctx, []byte("one"), []byte("two"))
	require.NoError(d.t, err)
}

func TestARetriedChangeSparesTheNextLogOfThatName(t *testing.T) {
	d := start(t)
	d.remake()
	for method, change := range map[string]func(*client.Log) error{
		api.Log_Trim_FullMethodName:         func(l *client.Log) error { _, err := l.Trim(d.ctx, 1); return err },
		api.Log_SetCursor_FullMethodName:    func(l *client.Log) error { return l.SetCursor(d.ctx, "reader", 2) },
		api.Log_DeleteCursor_FullMethodName: func(l *client.Log) error { return l.DeleteCursor(d.ctx, "reader") },
		api.Admin_SetPolicy_FullMethodName:  func(l *client.Log) error { return l.SetPolicy(d.ctx, &api.Policy{RetainBytes: 1 << 30}) },
	} {
		var once sync.Once
		c := d.cluster.Client(client.WithDialOptions(grpc.WithChainUnaryInterceptor(
			func(ctx context.Context, called string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
				err := invoke(ctx, called, req, reply, conn, opts...)
				if called == method {
					once.Do(func() { d.remake(); err = errLostAnswer })
				}
				return err
			})))
		require.ErrorIs(t, change(c.Log("log")), client.ErrNoSuchLog, method)
		chain, err := c.Log("log").Chain(d.ctx)
		require.NoError(t, err)
		require.Zero(t, chain.TrimPoint, method)
		require.Zero(t, chain.Policy.RetainBytes, method)
		require.Equal(t, map[string]uint64{"reader": 1}, chain.Cursors, method)
	}
}

// A brittleStream fails once broken is set, and clears it.
type brittleStream struct {
	grpc.ClientStream
	broken *atomic.Bool
}

func (s brittleStream) RecvMsg(m any) error {
	if s.broken.Swap(false) {
		return errLostAnswer
	}
	return s.ClientStream.RecvMsg(m)
}

func TestAResumedReadDoesNotGoOnInTheNextLogOfThatName(t *testing.T) {
	d := start(t)
	d.expect(d.send("", batch(0, "old")), 0, "0")
	var broken atomic.Bool
	c := d.cluster.Client(client.WithDialOptions(grpc.WithChainStreamInterceptor(
		func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, opts...)
			return brittleStream{stream, &broken}, err
		})))
	for entry, err := range c.Log("log").Read(d.ctx, client.Follow()) {
		if err != nil {
			require.ErrorIs(t, err, client.ErrNoSuchLog)
			return
		}
		require.Equal(t, "old", string(entry.Data))
		d.remake()
		broken.Store(true)
	}
}
