package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// A watch is the call of WatchNode with which every connection of a [router] begins. Its first response
// says which node has answered. On a spare it then stays open, for the word that the active node is lost.
type watch struct {
	stream grpc.ClientStream
	node   atomic.Pointer[string] // the name of the one that is watched

	sending sync.Mutex
	closed  atomic.Bool // for sending
}

// greet connects, and starts to watch a node, or none. The response is nil if
// the node has answered with an error, which other calls will get for themselves.
func (c *conn) greet(ctx context.Context, watched string) (*api.WatchNodeResponse, error) {
	defer context.AfterFunc(ctx, c.close)()
	c.greeting.Store(true)
	defer c.greeting.Store(false)
	stream, err := c.NewStream(c.ctx, duplex, api.Log_WatchNode_FullMethodName)
	response := new(api.WatchNodeResponse)
	if err == nil {
		_ = stream.SendMsg(&api.WatchNodeRequest{Node: watched}) // RecvMsg says what went wrong.
		err = stream.RecvMsg(response)
	}
	if err != nil && (final(err) != nil || isFromNode(err)) {
		return nil, nil
	} else if err != nil {
		c.close()
		c.greetingDial.Lock() // The attempt is not over until its dial has returned.
		defer c.greetingDial.Unlock()
		return nil, err
	}
	c.watch = &watch{stream: stream}
	c.watch.node.Store(&watched)
	c.name, c.sameZone = response.Node, response.SameZone
	c.nodes.introduce(c.node, response)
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
	for {
		response := new(api.WatchNodeResponse)
		err := w.stream.RecvMsg(response)
		if errors.Is(err, io.EOF) || err != nil && w.closed.Load() { // The call that has taken the connection reports its failure.
			return nil
		} else if err != nil {
			return err
		}
		hear(response)
	}
}

// noteTouch takes note of a response to the connection's watch, which may be nil. The router's lock is held.
func (c *conn) noteTouch(response *api.WatchNodeResponse) {
	switch out := response != nil && !response.InTouch; {
	case out && c.outOfTouch == nil:
		c.outOfTouch = make(chan struct{})
	case !out && c.outOfTouch != nil:
		close(c.outOfTouch)
		c.outOfTouch = nil
	}
}

// ask has the node respond again. It does not block.
func (w *watch) ask() {
	go func() {
		w.sending.Lock()
		defer w.sending.Unlock()
		if !w.closed.Load() {
			_ = w.stream.SendMsg(&api.WatchNodeRequest{Node: *w.node.Load()}) // listen says what went wrong.
		}
	}()
}

// turnTo has the watch be of another node from now on. It does not block.
func (w *watch) turnTo(node string) {
	w.node.Store(&node)
	w.ask()
}

// end frees the watch's connection for the next call, without a word to the node. It does nothing to a nil watch.
func (w *watch) end() {
	if w == nil {
		return
	}
	w.sending.Lock()
	defer w.sending.Unlock()
	if w.closed.Load() {
		return
	}
	w.closed.Store(true)
	if own, ok := w.stream.(*direct.Stream); ok {
		own.Yield()
	} else {
		_ = w.stream.CloseSend() // The other calls share its connection, and report a failure.
	}
}
