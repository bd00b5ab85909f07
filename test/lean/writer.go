//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/process/stamps"
)

const (
	// A writer has at most mostOut batches unanswered. Appends that must wait are joined, up to mostJoined in a batch.
	// So a backlog takes little of the deduplication table.
	mostOut, mostJoined = 4, 256
	// giveUpAfter is how long a node that owes an answer may be silent. The spare's word comes far sooner.
	giveUpAfter = 10 * time.Second
)

// A writer is a [bench.Sender] for appends of one small entry, or of none.
type writer struct {
	cluster  *cluster
	caller   bench.Caller
	identity *api.Writer

	mu sync.Mutex
	// batches are those that are unanswered, from the sequence number settled on. The first sent of them are on the active connection.
	batches     []*batch
	settled     uint64
	sent, bytes int
	heard       time.Time

	active, spare *conn
	dialer        *time.Timer
	failures      int
	// opening holds the first batch back until there is a spare, so that a load begins with all its connections.
	opening, dialing, closed bool
}

// A batch never changes once it has been sent, since it may have to be sent again.
type batch struct {
	message api.Batch
	bytes   []byte
	dones   []func(uint64, error)
	frozen  bool
}

var (
	batches  = sync.Pool{New: func() any { return new(batch) }}
	requests = sync.Pool{New: func() any { return new(request) }}
)

// A request is room to encode one in.
type request struct {
	message api.AppendStreamRequest
	encoded []byte
}

func newWriter(c *cluster, caller bench.Caller) *writer {
	identity := &api.Writer{Name: api.RandomWriter + rand.Text(), Epoch: &caller.Bounds.Epoch, LogId: caller.Bounds.LogId}
	return &writer{cluster: c, caller: caller, identity: identity, opening: true}
}

// Send does not wait for room. A load that has a rate calls it only for its first batch.
func (w *writer) Send(_ context.Context, b client.Batch, done func(uint64, error)) error {
	return w.TrySend(b, done)
}

func (w *writer) TrySend(in client.Batch, done func(uint64, error)) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed {
		return client.ErrClosed
	} else if len(in.Entries) > 0 && w.bytes > 0 && w.bytes+len(in.Entries[0]) > w.caller.BufferBytes {
		return client.ErrRefused
	}
	if w.dialer == nil {
		w.replenish()
	}
	b := w.batchFor(len(in.Entries))
	for _, entry := range in.Entries {
		b.bytes, w.bytes = append(b.bytes, entry...), w.bytes+len(entry)
		b.message.Entries = append(b.message.Entries, b.bytes[len(b.bytes)-len(entry):])
	}
	if b.dones = append(b.dones, done); len(b.dones) > 1 {
		b.message.EntriesEach = 1
	}
	if w.sent > 0 && time.Since(w.heard) > giveUpAfter {
		w.leave(w.active)
	}
	w.send()
	return nil
}

// batchFor returns the last batch if an append can join it, and otherwise a new one.
func (w *writer) batchFor(entries int) *batch {
	if n := len(w.batches); n > 0 && entries == 1 {
		if last := w.batches[n-1]; !last.frozen && len(last.bytes) > 0 && len(last.dones) < mostJoined {
			return last
		}
	}
	b := batches.Get().(*batch)
	b.bytes, b.dones, b.frozen = b.bytes[:0], b.dones[:0], false
	b.message.Entries, b.message.EntriesEach, b.message.Sequence = b.message.Entries[:0], 0, w.settled+uint64(len(w.batches))
	w.batches = append(w.batches, b)
	return b
}

func (w *writer) appendCall(b []byte, method string) []byte {
	if token := w.caller.AccessToken; token != "" {
		method += "\x00authorization\x00Bearer " + token
	}
	return appendFrame(b, kindCall, method)
}

// send writes the batches that may go out now.
func (w *writer) send() {
	c, end := w.active, min(len(w.batches), mostOut)
	if c == nil || w.sent == end || w.opening {
		return
	}
	r := requests.Get().(*request)
	defer requests.Put(r)
	m := &r.message
	r.encoded, m.Log, m.Writer, m.Batches, m.Settled = r.encoded[:0], "", nil, m.Batches[:0], w.settled
	if !c.appending {
		r.encoded = w.appendCall(appendFrame(r.encoded, kindEnd, ""), api.Log_AppendStream_FullMethodName)
		c.appending, m.Log, m.Writer = true, w.caller.Log, w.identity
	}
	for _, b := range w.batches[w.sent:end] {
		b.frozen, m.Batches = true, append(m.Batches, &b.message)
	}
	if w.sent == 0 {
		w.heard = time.Now()
	}
	w.sent, r.encoded = end, appendMessage(r.encoded, m)
	stamps.In(stamps.Sent, r.encoded)
	_, _ = c.stream.Write(r.encoded) // If the connection has broken, a read says so.
	if len(c.socket.unsent) > 0 {
		w.cluster.poller.awaitRoom(c, true)
	}
}

// serve is called by the poller when a connection may be read or written.
func (w *writer) serve(c *conn, scratch []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(c.socket.unsent) > 0 && !c.left {
		c.socket.flush()
		w.cluster.poller.awaitRoom(c, len(c.socket.unsent) > 0)
	}
	w.receive(c, scratch)
}

func (w *writer) receive(c *conn, scratch []byte) {
	if err := c.receive(scratch, w.handle); err != nil && !c.left {
		if errors.Is(err, client.ErrRefused) {
			w.failures++
		}
		w.leave(c)
	}
}

// handle takes one frame. After an error the connection is of no more use.
func (w *writer) handle(c *conn, kind byte, payload []byte) error {
	switch {
	case kind == kindStatus && c.watching && c.appending && len(payload) == 0:
		c.watching = false
		return nil
	case kind != kindMessage:
		return client.ErrRefused
	case c.watching:
		var response api.WatchNodeResponse
		if err := proto.Unmarshal(payload, &response); err != nil {
			return err
		}
		w.cluster.hear(&response)
		if c.serving = response.Serving; response.Leave && c == w.spare {
			w.leave(w.active)
		}
		return nil
	}
	var response api.AppendStreamResponse
	if err := proto.Unmarshal(payload, &response); err != nil {
		return err
	}
	w.heard = time.Now()
	for _, outcome := range response.Outcomes {
		switch e := outcome.Error; {
		case w.sent == 0:
			panic(fmt.Sprintf("%s has answered a batch that it was not sent", c.node))
		case e.Retryable():
			return e
		case e != nil:
			w.fail(e)
			return nil
		}
		w.sent--
		w.settle(outcome.Position, nil)
	}
	if response.Routing.GetLeave() && w.spare != nil && w.spare.serving {
		w.leave(c)
	}
	w.send()
	return nil
}

// settle answers the appends of the oldest batch.
func (w *writer) settle(position uint64, err error) {
	b := w.batches[0]
	for i, done := range b.dones {
		done(position+uint64(i), err)
	}
	w.batches, w.settled, w.bytes = slices.Delete(w.batches, 0, 1), w.settled+1, w.bytes-len(b.bytes)
	batches.Put(b)
}

// fail ends the writer. The load then counts its appends as unacknowledged, which fails the run.
func (w *writer) fail(why error) {
	for len(w.batches) > 0 {
		w.settle(0, api.Errorf(api.Error_UNKNOWN, "the writer has ended: %v", why))
	}
	w.hangUp(w.active)
	w.hangUp(w.spare)
	w.active, w.spare, w.sent, w.closed = nil, nil, 0, true
}

func (w *writer) Flush(ctx context.Context) error {
	for {
		w.mu.Lock()
		unanswered := len(w.batches)
		w.mu.Unlock()
		if unanswered == 0 || !sleep.For(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
}

func (w *writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.fail(client.ErrClosed)
	return nil
}
