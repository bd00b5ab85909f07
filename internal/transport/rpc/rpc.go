// Package rpc is typed calls between the loops of nodes, over a transport that
// may lose, delay, repeat and reorder frames.
package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/loop"
)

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
	handlers  map[string]func(from string, call uint64, body []byte, p Payload, prepared any)
	unpackers map[string]unpacker
	local     map[string]any // of Handler, by method
	calls     map[uint64]*call
	// callsTo has, for each node, the head of a ring of the calls to that node. The head is no call itself.
	callsTo map[string]*call
	// spareCalls have ended, and are used again with their timers.
	spareCalls []*call
	heard      map[string]*traffic
	// head is that of the frame that is being sent.
	head bytes.Buffer
	// lastCall starts at random, so that a reply to an earlier incarnation matches nothing.
	lastCall uint64
}

// traffic is what has come from one node.
type traffic struct {
	last  time.Time
	bytes uint64
}

// NewEndpoint returns the endpoint of the named node.
func NewEndpoint(l *loop.Loop, name string, transport Transport) *Endpoint {
	return &Endpoint{
		Loop: l, Name: name, transport: transport,
		handlers:  map[string]func(string, uint64, []byte, Payload, any){},
		unpackers: map[string]unpacker{},
		local:     map[string]any{},
		calls:     map[uint64]*call{},
		callsTo:   map[string]*call{},
		heard:     map[string]*traffic{},
		lastCall:  l.NewID() >> 1,
	}
}

// Receive takes a frame from the transport, and with it one reference to each of its buffers. It drops one that makes no sense.
func (e *Endpoint) Receive(from string, f Frame) {
	size := uint64(f.Size())
	e.Received += size
	heard := e.heard[from]
	if heard == nil {
		heard = new(traffic)
		e.heard[from] = heard
	}
	heard.last, heard.bytes = e.Now(), heard.bytes+size
	kind, id, name, body := f.Parse()
	defer f.Refs.Release()
	p := f.payload()
	if kind == kindForwarded && len(body) > 0 && len(body) > int(body[0]) {
		kind, from, body = kindRequest, string(body[1:][:body[0]]), body[1:][body[0]:]
	}
	if kind == kindRequest {
		if handle, ok := e.handlers[string(name)]; ok {
			handle(from, id, body, p, f.request)
		} else {
			e.fail(from, id, fmt.Errorf("no method %q in this version", name))
		}
		return
	}
	switch c := e.calls[id]; {
	case c == nil || c.to != from:
	case kind == kindReply:
		c.done.decode(c, body, p)
	case kind == kindFailure:
		c.done.fail(c, errors.New(string(body)))
	}
}

// LastHeard is when the last frame came from a node, on any lane.
func (e *Endpoint) LastHeard(node string) time.Time { return e.trafficFrom(node).last }

// ReceivedFrom is how many bytes have come from a node.
func (e *Endpoint) ReceivedFrom(node string) uint64 { return e.trafficFrom(node).bytes }

func (e *Endpoint) trafficFrom(node string) traffic {
	if heard := e.heard[node]; heard != nil {
		return *heard
	}
	return traffic{}
}

func (e *Endpoint) send(to string, f Frame) {
	e.Sent += uint64(f.Size())
	e.transport.Send(to, f)
}

func (e *Endpoint) fail(to string, call uint64, err error) {
	text := err.Error()
	e.startHead(kindFailure, call, "")
	e.head.WriteString(text)
	e.send(to, Frame{Head: e.head.Bytes()})
}

// maxKeptHead keeps one large message from holding its memory for ever.
const maxKeptHead = 256 << 10

// startHead begins the head of the next frame to be sent.
func (e *Endpoint) startHead(kind byte, call uint64, name string) {
	if e.head.Reset(); e.head.Cap() > maxKeptHead {
		e.head = bytes.Buffer{}
	}
	b := binary.LittleEndian.AppendUint64(append(e.head.AvailableBuffer(), kind), call)
	e.head.Write(append(append(b, byte(len(name))), name...))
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
	if _, ok := any(new(Req)).(Packed); ok {
		e.unpackers[m.Name] = func(body []byte, p Payload) any {
			if req, err := decode[Req](body, p); err == nil {
				return req
			}
			return nil
		}
	}
	e.handlers[m.Name] = func(from string, call uint64, body []byte, p Payload, prepared any) {
		req, ok := prepared.(*Req)
		if !ok {
			var err error
			if req, err = decode[Req](body, p); err != nil {
				e.fail(from, call, err)
				return
			}
		}
		h(from, req, func(resp *Resp, err error) {
			if err != nil {
				e.fail(from, call, err)
			} else {
				e.startHead(kindReply, call, "")
				m.send(e, from, resp)
			}
		})
	}
}

// Listen is [Method.Handle] for a method that other nodes call only with [Method.Send]. It
// makes no garbage of its own: h may keep the fields of the request, but not the request itself.
func (m Method[Req, Resp]) Listen(e *Endpoint, h func(from string, req *Req)) {
	req := new(Req)
	e.handlers[m.Name] = func(from string, _ uint64, body []byte, p Payload, _ any) {
		if decodeInto(req, body, p) == nil {
			h(from, req)
		}
		var zero Req
		*req = zero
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
	id := e.begin(m.Name, to, timeout, callback[Resp](done))
	if to != e.Name {
		e.startHead(kindRequest, id, m.Name)
		m.send(e, to, req)
		return
	}
	retained(req)
	e.Soon(func() {
		e.local[m.Name].(Handler[Req, Resp])(to, req, func(resp *Resp, err error) {
			retained(resp)
			e.Soon(func() {
				if c := e.calls[id]; c != nil {
					callback[Resp](done).finish(c, resp, err)
				}
			})
		})
	})
}

// Send gives a request to another node and expects no reply, so the handler must make none.
func (m Method[Req, Resp]) Send(e *Endpoint, to string, req *Req) {
	e.startHead(kindRequest, 0, m.Name)
	m.send(e, to, req)
}

// A Ticket lets another node deliver the request of a call.
type Ticket struct {
	Caller string
	Call   uint64
}

// Expect is [Method.Go] to another node, without the request. Whoever is given the ticket
// sends that with [Method.Forward], and the reply comes straight here.
func (m Method[Req, Resp]) Expect(e *Endpoint, to string, timeout time.Duration, done func(*Resp, error)) Ticket {
	return Ticket{e.Name, e.begin(m.Name, to, timeout, callback[Resp](done))}
}

// Forward sends the request of another node's call. The handler takes it to be from that node.
// If the request is lost, nobody is told until the call times out.
func (m Method[Req, Resp]) Forward(e *Endpoint, to string, ticket Ticket, req *Req) {
	e.startHead(kindForwarded, ticket.Call, m.Name)
	e.head.WriteByte(byte(len(ticket.Caller)))
	e.head.WriteString(ticket.Caller)
	m.send(e, to, req)
}

// Call is [Method.Go] for a task, which waits for the reply.
func (m Method[Req, Resp]) Call(t *loop.Task, e *Endpoint, to string, req *Req, timeout time.Duration) (*Resp, error) {
	return loop.Await(t, func(done func(*Resp, error)) { m.Go(e, to, req, timeout, done) })
}

// encoding sorts maps, so that a message always has the same bytes. By default it would cut times to whole seconds.
var encoding, _ = cbor.EncOptions{Sort: cbor.SortLengthFirst, Time: cbor.TimeRFC3339Nano}.UserBufferEncMode()

// send sends a message behind the head that has been started.
func (m Method[Req, Resp]) send(e *Endpoint, to string, message any) {
	if packed, ok := message.(Packed); ok {
		e.head.Write(packed.Pack(e.head.AvailableBuffer()))
	} else if err := encoding.MarshalToBuffer(message, &e.head); err != nil {
		panic(fmt.Sprintf("rpc: %T cannot be encoded: %v", message, err))
	}
	f := Frame{Head: e.head.Bytes()}
	if c, ok := message.(carrier); ok && len(c.payload().Blobs) > 0 {
		f.Lane, f.Blobs, f.Refs = m.Lane, c.payload().Blobs, c.payload().Refs
	}
	e.send(to, f)
}

func decode[T any](body []byte, p Payload) (*T, error) {
	message := new(T)
	return message, decodeInto(message, body, p)
}

func decodeInto(message any, body []byte, p Payload) error {
	if c, ok := message.(carrier); ok {
		*c.payload() = Payload{p.Blobs, p.Refs.Retain()}
	}
	if packed, ok := message.(Packed); ok {
		return packed.Unpack(body)
	}
	return cbor.Unmarshal(body, message)
}
