// Package rpc is typed calls between the loops of nodes, over a transport that
// may lose, delay, repeat and reorder frames.
package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/loop"
)

// A Lane is a queue of its own to a peer, so that a heartbeat or a seal never
// waits behind data, nor an append behind a reader that is catching up.
type Lane uint8

// The lanes.
const (
	Control Lane = iota
	Stream
	Bulk
	// Spread is for a stream that one connection may be too slow for. Its frames overtake each other.
	Spread
	Lanes = iota
)

// A Frame is one request or reply. Its blobs travel beside it and are never
// copied or modified. Its head is
//
//	| kind (1) | call (8) | name length (1) | method's name | CBOR body, or an error's text |
//
// In a forwarded request the body follows the length (1) and the name of the node that is to get the reply.
type Frame struct {
	Lane  Lane
	Head  []byte
	Blobs [][]byte
	// Refs are the pooled buffers in which the head and the blobs lie.
	Refs buffer.Refs
}

// Pooled returns a copy of the frame in one pooled buffer, as a transport delivers it.
func (f Frame) Pooled() Frame {
	b := buffer.Get(f.Size())
	rest := b.B
	place := func(part []byte) []byte {
		n := copy(rest, part)
		part, rest = rest[:n:n], rest[n:]
		return part
	}
	pooled := Frame{Lane: f.Lane, Head: place(f.Head), Blobs: make([][]byte, len(f.Blobs)), Refs: b.Refs()}
	for i, blob := range f.Blobs {
		pooled.Blobs[i] = place(blob)
	}
	return pooled
}

// Deliveries is Send for a simulated transport, which may deliver a frame late, twice or never. It retains the frame until the
// first delivery, and each call of the result returns a copy for one receiver. Early releases then show as they would on a real network.
func (f Frame) Deliveries() func() Frame {
	f.Head, f.Blobs, f.Refs = slices.Clone(f.Head), slices.Clone(f.Blobs), slices.Clone(f.Refs).Retain()
	return func() Frame {
		if sent := f.Refs; len(sent) > 0 {
			f = f.Pooled()
			f.Refs = nil
			sent.Release()
		}
		return f.Pooled()
	}
}

const (
	kindRequest = iota + 1
	kindReply
	kindFailure
	kindForwarded

	fixedHead = 10
)

// Parse takes the head apart. The kind is zero if it is too short.
func (f Frame) Parse() (kind byte, call uint64, name, body []byte) {
	if len(f.Head) < fixedHead || len(f.Head) < fixedHead+int(f.Head[9]) {
		return 0, 0, nil, nil
	}
	rest := f.Head[fixedHead:]
	return f.Head[0], binary.LittleEndian.Uint64(f.Head[1:]), rest[:f.Head[9]], rest[f.Head[9]:]
}

// Size is that of the head and the blobs together.
func (f Frame) Size() int {
	size := len(f.Head)
	for _, blob := range f.Blobs {
		size += len(blob)
	}
	return size
}

// Forwarded reports whether the frame is a request that its sender passes on for another node.
func (f Frame) Forwarded() bool { return len(f.Head) > 0 && f.Head[0] == kindForwarded }

// A Transport carries frames to other nodes, without blocking.
type Transport interface {
	// Send retains the frame's buffers until it has written or dropped the frame.
	Send(to string, f Frame)
}

// ErrBroken means that the connection to a node failed while a call was out.
var ErrBroken = errors.New("connection lost")

// An Endpoint is one node's end of all its calls.
type Endpoint struct {
	*loop.Loop
	// Name is the name of this node.
	Name string
	// Sent and Received count the bytes of the frames to and from other nodes.
	Sent, Received uint64

	transport Transport
	handlers  map[string]func(from string, call uint64, body []byte, p Payload)
	local     map[string]any // of Handler, by method
	calls     map[uint64]pending
	heard     map[string]traffic
	// lastCall starts at random, so that a reply to an earlier incarnation matches nothing.
	lastCall uint64
}

// traffic is what has come from one node.
type traffic struct {
	last  time.Time
	bytes uint64
}

const lastChance = 1500 * time.Millisecond

type pending struct {
	to     string
	settle func(body []byte, p Payload, err error)
}

// NewEndpoint returns the endpoint of the named node.
func NewEndpoint(l *loop.Loop, name string, transport Transport) *Endpoint {
	return &Endpoint{
		Loop: l, Name: name, transport: transport,
		handlers: map[string]func(string, uint64, []byte, Payload){},
		local:    map[string]any{},
		calls:    map[uint64]pending{},
		heard:    map[string]traffic{},
		lastCall: l.NewID() >> 1,
	}
}

// Receive takes a frame from the transport, and with it one reference to each of its buffers. It drops one that makes no sense.
func (e *Endpoint) Receive(from string, f Frame) {
	size := uint64(f.Size())
	e.Received += size
	e.heard[from] = traffic{e.Now(), e.heard[from].bytes + size}
	kind, id, name, body := f.Parse()
	defer f.Refs.Release()
	p := Payload{Blobs: f.Blobs}
	if len(f.Blobs) > 0 {
		p.Refs = f.Refs
	}
	if kind == kindForwarded && len(body) > 0 && len(body) > int(body[0]) {
		kind, from, body = kindRequest, string(body[1:][:body[0]]), body[1:][body[0]:]
	}
	if kind == kindRequest {
		if handle, ok := e.handlers[string(name)]; ok {
			handle(from, id, body, p)
		} else {
			e.fail(from, id, fmt.Errorf("no method %q in this version", name))
		}
		return
	}
	switch call, ok := e.calls[id]; {
	case !ok || call.to != from:
	case kind == kindReply:
		call.settle(body, p, nil)
	case kind == kindFailure:
		call.settle(nil, Payload{}, errors.New(string(body)))
	}
}

// LastHeard is when the last frame came from a node, on any lane.
func (e *Endpoint) LastHeard(node string) time.Time { return e.heard[node].last }

// ReceivedFrom is how many bytes have come from a node.
func (e *Endpoint) ReceivedFrom(node string) uint64 { return e.heard[node].bytes }

// Broken fails the calls that are out to a node whose connection was lost.
func (e *Endpoint) Broken(node string) {
	var broken []uint64
	for id, call := range e.calls {
		if call.to == node {
			broken = append(broken, id)
		}
	}
	slices.Sort(broken)
	for _, id := range broken {
		if call, ok := e.calls[id]; ok {
			call.settle(nil, Payload{}, ErrBroken)
		}
	}
}

func (e *Endpoint) send(to string, f Frame) {
	e.Sent += uint64(f.Size())
	e.transport.Send(to, f)
}

func (e *Endpoint) fail(to string, call uint64, err error) {
	e.send(to, Frame{Head: append(head(kindFailure, call, ""), err.Error()...)})
}

func head(kind byte, call uint64, name string) []byte {
	b := append(make([]byte, 0, 128), kind)
	b = binary.LittleEndian.AppendUint64(b, call)
	return append(append(b, byte(len(name))), name...)
}

// Payload gives a message that embeds it blobs, which bypass the encoding.
//
// A sender lists in Refs the pooled buffers in which its blobs lie, and keeps its own references: sending takes
// new ones. Whoever is handed a request or a reply owns one reference to each of its Refs, and may release them.
type Payload struct {
	Blobs [][]byte    `cbor:"-"`
	Refs  buffer.Refs `cbor:"-"`
}

func (p *Payload) payload() *Payload { return p }

type carrier interface{ payload() *Payload }

// retained takes the references for the receiver of a message that stays on this node.
func retained[T any](message *T) *T {
	if c, ok := any(message).(carrier); ok && message != nil {
		c.payload().Refs.Retain()
	}
	return message
}

// Nothing is the reply that says only that it worked.
type Nothing struct{}

// A Method is a named call. Fields may be added to its messages; a change of
// meaning needs a new name. Neither side may modify a message once it is sent.
type Method[Req, Resp any] struct {
	Name string
	// Lane carries the messages that have blobs. All others take Control.
	Lane Lane
}

// A Handler answers a request, at once or later, or not at all. Only the text
// of an error reaches the caller: what it must act on belongs in the reply.
type Handler[Req, Resp any] func(from string, req *Req, reply func(*Resp, error))

// Handle serves the method on e.
func (m Method[Req, Resp]) Handle(e *Endpoint, h Handler[Req, Resp]) {
	e.local[m.Name] = h
	e.handlers[m.Name] = func(from string, call uint64, body []byte, p Payload) {
		req, err := decode[Req](body, p)
		if err != nil {
			e.fail(from, call, err)
			return
		}
		h(from, req, func(resp *Resp, err error) {
			if err != nil {
				e.fail(from, call, err)
			} else {
				e.send(from, m.frame(head(kindReply, call, ""), resp))
			}
		})
	}
}

// Serve is [Method.Handle] for a handler that needs a task.
func (m Method[Req, Resp]) Serve(e *Endpoint, h func(t *loop.Task, from string, req *Req) (*Resp, error)) {
	m.Handle(e, func(from string, req *Req, reply func(*Resp, error)) {
		e.Go(func(t *loop.Task) { reply(h(t, from, req)) })
	})
}

// Go calls the method on a node, which may be this one. It calls done exactly
// once, and never before it returns.
func (m Method[Req, Resp]) Go(e *Endpoint, to string, req *Req, timeout time.Duration, done func(*Resp, error)) {
	id, finish := m.begin(e, to, timeout, done)
	if to != e.Name {
		e.send(to, m.frame(head(kindRequest, id, m.Name), req))
		return
	}
	retained(req)
	e.Soon(func() {
		e.local[m.Name].(Handler[Req, Resp])(to, req, func(resp *Resp, err error) {
			retained(resp)
			e.Soon(func() { finish(resp, err) })
		})
	})
}

// Send gives a request to another node and expects no reply, so the handler must make none.
func (m Method[Req, Resp]) Send(e *Endpoint, to string, req *Req) {
	e.send(to, m.frame(head(kindRequest, 0, m.Name), req))
}

// begin makes a call wait for its reply.
func (m Method[Req, Resp]) begin(e *Endpoint, to string, timeout time.Duration, done func(*Resp, error)) (id uint64, finish func(*Resp, error)) {
	e.lastCall++
	id = e.lastCall
	var stop func()
	finish = func(resp *Resp, err error) {
		if _, ok := e.calls[id]; !ok {
			return
		}
		delete(e.calls, id)
		stop()
		if err != nil {
			resp, err = nil, fmt.Errorf("%s on %s: %w", m.Name, to, err)
		}
		done(resp, err)
	}
	// Suppose that this process is paused for longer than the timeout. When it wakes, the reply is just behind
	// the timer. So the last part of a long timeout has a timer of its own, which starts only then.
	expire := func() { finish(nil, loop.ErrTimeout) }
	if timeout <= 2*lastChance {
		stop = e.After(timeout, expire)
	} else {
		stop = e.After(timeout-lastChance, func() { stop = e.After(lastChance, expire) })
	}
	e.calls[id] = pending{to, func(body []byte, p Payload, err error) {
		if err != nil {
			finish(nil, err)
		} else {
			finish(decode[Resp](body, p))
		}
	}}
	return id, finish
}

// A Ticket lets another node deliver the request of a call.
type Ticket struct {
	Caller string
	Call   uint64
}

// Expect is [Method.Go] to another node, without the request. Whoever is given the ticket
// sends that with [Method.Forward], and the reply comes straight here.
func (m Method[Req, Resp]) Expect(e *Endpoint, to string, timeout time.Duration, done func(*Resp, error)) Ticket {
	id, _ := m.begin(e, to, timeout, done)
	return Ticket{e.Name, id}
}

// Forward sends the request of another node's call. The handler takes it to be from that node.
// If the request is lost, nobody is told until the call times out.
func (m Method[Req, Resp]) Forward(e *Endpoint, to string, ticket Ticket, req *Req) {
	prefix := append(head(kindForwarded, ticket.Call, m.Name), byte(len(ticket.Caller)))
	e.send(to, m.frame(append(prefix, ticket.Caller...), req))
}

// Call is [Method.Go] for a task, which waits for the reply.
func (m Method[Req, Resp]) Call(t *loop.Task, e *Endpoint, to string, req *Req, timeout time.Duration) (*Resp, error) {
	return loop.Await(t, func(done func(*Resp, error)) { m.Go(e, to, req, timeout, done) })
}

// encoding sorts maps, so that a message always has the same bytes. By default it would cut times to whole seconds.
var encoding, _ = cbor.EncOptions{Sort: cbor.SortLengthFirst, Time: cbor.TimeRFC3339Nano}.EncMode()

func (m Method[Req, Resp]) frame(head []byte, message any) Frame {
	body, err := encoding.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("rpc: %T cannot be encoded: %v", message, err))
	}
	f := Frame{Head: append(head, body...)}
	if c, ok := message.(carrier); ok && len(c.payload().Blobs) > 0 {
		f.Lane, f.Blobs, f.Refs = m.Lane, c.payload().Blobs, c.payload().Refs
	}
	return f
}

func decode[T any](body []byte, p Payload) (*T, error) {
	message := new(T)
	if c, ok := any(message).(carrier); ok {
		*c.payload() = Payload{p.Blobs, p.Refs.Retain()}
	}
	return message, cbor.Unmarshal(body, message)
}
