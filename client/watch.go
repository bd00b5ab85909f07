package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/api"
)

// A watch is the call of WatchNode with which every connection of a [router] begins. Its first response
// says which node has answered. On a spare it then stays open, for the word that the active node is lost.
type watch struct {
	stream api.Log_WatchNodeClient
	node   string // the name of the one that is watched
	ended  chan struct{}

	sending sync.Mutex
	closed  bool // for sending
}

// greet connects, and starts to watch a node, or none. The response is nil if
// the node has answered with an error, which other calls will get for themselves.
func (c *conn) greet(ctx context.Context, watched string) (*api.WatchNodeResponse, error) {
	defer context.AfterFunc(ctx, c.close)()
	c.greeting.Store(true)
	defer c.greeting.Store(false)
	stream, err := api.NewLogClient(c).WatchNode(c.ctx)
	var response *api.WatchNodeResponse
	if err == nil {
		_ = stream.Send(&api.WatchNodeRequest{Node: watched}) // Recv says what went wrong.
		response, err = stream.Recv()
	}
	if err != nil && (final(err) != nil || isFromNode(err)) {
		return nil, nil
	} else if err != nil {
		c.close()
		c.greetingDial.Lock() // The attempt is not over until its dial has returned.
		defer c.greetingDial.Unlock()
		return nil, err
	}
	c.watch = &watch{stream: stream, node: watched, ended: make(chan struct{})}
	c.name, c.sameZone = response.Node, response.SameZone
	return response, nil
}

func isFromNode(err error) bool {
	return slices.ContainsFunc(status.Convert(err).Details(), func(detail any) bool {
		_, ok := detail.(*api.Error)
		return ok
	})
}

// listen passes on each response until the watch ends. It returns nil if it was asked to.
func (w *watch) listen(hear func(*api.WatchNodeResponse)) error {
	defer close(w.ended)
	for {
		response, err := w.stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		hear(response)
	}
}

// ask has the node respond again. It does not block.
func (w *watch) ask() {
	go func() {
		w.sending.Lock()
		defer w.sending.Unlock()
		if !w.closed {
			_ = w.stream.Send(&api.WatchNodeRequest{Node: w.node}) // listen says what went wrong.
		}
	}()
}

// end frees the watch's connection for another call, and waits for that. It does nothing to a nil watch.
func (w *watch) end(ctx context.Context) {
	if w == nil {
		return
	}
	w.sending.Lock()
	if !w.closed {
		w.closed = true
		_ = w.stream.CloseSend() // listen says what went wrong.
	}
	w.sending.Unlock()
	select {
	case <-w.ended:
	case <-ctx.Done():
	}
}
