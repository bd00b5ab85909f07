package sim

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A message is a frame between two nodes, or a call between a node and a service.
type message struct {
	from, to string
	// method ends in replySuffix for a reply.
	method string
	frame  rpc.Frame
	arrive func()
}

func init() { buffer.Quarantine() }

const replySuffix = ".reply"

// A network delivers each link's messages in order, except as its rules say.
type network struct {
	w     *world
	links map[route]*time.Duration // when the last message arrives
	rules []*rule
	// replies names the reply to each call, since a frame does not.
	replies map[uint64]string
	names   map[string][2]string // a method and its reply, so as to allocate them once
}

type route struct {
	from, to string
	lane     rpc.Lane
}

// A link sends so many bytes a second, one payload after another.
type link struct {
	rate int
	free time.Duration // when it has sent all that it was given
	// oneQueue is set if messages without a payload wait their turn too, as in a switch. Otherwise they pass, as under fair queueing.
	oneQueue bool
}

// carry returns how long it is until some more bytes have been sent.
func (l *link) carry(now time.Duration, bytes int) time.Duration {
	l.free = max(l.free, now) + time.Duration(bytes)*time.Second/time.Duration(l.rate)
	return l.free - now
}

// A rule sees each message as it is sent, and may take it out of the network.
type rule struct{ takes func(*message) bool }

func newNetwork(w *world) *network {
	return &network{w: w, links: map[route]*time.Duration{}, replies: map[uint64]string{}, names: map[string][2]string{}}
}

func (n *network) addRule(takes func(*message) bool) (remove func()) {
	r := &rule{takes}
	n.rules = append(n.rules, r)
	return func() { // It makes a new list, because a rule may remove itself.
		n.rules = slices.DeleteFunc(slices.Clone(n.rules), func(other *rule) bool { return other == r })
	}
}

func (n *network) send(m *message) {
	for _, r := range n.rules {
		if r.takes(m) {
			n.w.traceMessage(m, "-x")
			return
		}
	}
	delay := n.w.around(n.w.plan.Latency)
	if from := n.w.machine(m.from); from != nil && from.link != nil && (from.link.oneQueue || len(m.frame.Blobs) > 0) {
		delay += from.link.carry(n.w.now, m.frame.Size())
	}
	if n.overtakes(m) {
		n.deliverAfter(delay, m)
		return
	}
	r := route{m.from, m.to, m.frame.Lane}
	last := n.links[r]
	if last == nil {
		last = new(time.Duration)
		n.links[r] = last
	}
	*last = max(*last, n.w.now+delay)
	n.deliverAfter(*last-n.w.now, m)
}

func (n *network) deliverAfter(d time.Duration, m *message) {
	n.w.after(d, func() {
		n.w.traceMessage(m, "->")
		m.arrive()
	})
}

// hold keeps back the messages that match, until release sends them on in order.
func (n *network) hold(match func(*message) bool) (release func()) {
	var held []*message
	remove := n.addRule(func(m *message) bool {
		if !match(m) {
			return false
		}
		held = append(held, m)
		return true
	})
	return func() {
		remove()
		for _, m := range held {
			n.send(m)
		}
	}
}

// drop loses the messages that match, until mend. As with TCP, the nodes that lost
// some then hear that their connection broke.
func (n *network) drop(match func(*message) bool) (mend func()) {
	var lost []route
	remove := n.addRule(func(m *message) bool {
		if !match(m) {
			return false
		}
		if r := (route{from: m.from, to: m.to}); !slices.Contains(lost, r) {
			lost = append(lost, r)
		}
		return true
	})
	return func() {
		remove()
		for _, r := range lost {
			n.reset(r.from, r.to)
			n.reset(r.to, r.from)
		}
	}
}

// reset tells a node that its connection with another is gone.
func (n *network) reset(from, to string) {
	if m := n.w.machine(to); m != nil && m.node != nil && n.w.machine(from) != nil {
		node := m.node
		n.send(&message{from: from, to: to, method: "reset", arrive: func() {
			node.hear(func() { node.engine.Broken(from) })
		}})
	}
}

// Send implements [rpc.Transport]. A frame goes to whichever run has the name when it arrives.
func (from *node) Send(to string, f rpc.Frame) {
	if from.dead {
		return
	}
	n, delivery := from.w.net, f.Deliveries()
	n.send(&message{from: from.name, to: to, method: n.methodOf(f), frame: f, arrive: func() {
		switch m := n.w.machine(to); {
		case m == nil: // A forged frame has named a node that does not exist.
		case from.store != n.w.store: // The cluster has been restored since, and has another identity.
		case m.node != nil:
			node, f := m.node, delivery()
			node.hear(func() {
				node.engine.Prepare(&f)
				node.engine.Receive(from.name, f)
			})
		case m.powered:
			n.reset(to, from.name)
		}
	}})
}

// Queued serves [rpc.Endpoint.Queued].
func (from *node) Queued(string) time.Duration {
	if l := from.w.machine(from.name).link; l != nil {
		return max(l.free-from.w.now, 0)
	}
	return 0
}

// hear delivers what has come from another node. A real node accepts no connection until its witness has started, so until then that waits.
func (n *node) hear(f func()) {
	if n.deaf {
		n.unheard = append(n.unheard, f)
	} else {
		n.deliver(f)
	}
}

func (n *network) methodOf(f rpc.Frame) string {
	_, call, name, _ := f.Parse()
	if len(name) == 0 {
		return n.replies[call]
	}
	names, ok := n.names[string(name)]
	if !ok {
		names = [2]string{string(name), string(name) + replySuffix}
		n.names[names[0]] = names
	}
	n.replies[call] = names[1]
	return names[0]
}

// request calls a service over the network. A request that times out may still arrive.
func request[T any](p *process, service, method string, timeout time.Duration, serve func(reply func(T, error)), done func(T, error)) {
	if p.dead {
		return
	}
	net, open := p.w.net, true
	finish := func(value T, err error) {
		if open {
			open = false
			done(value, err)
		}
	}
	stop := p.After(timeout, func() { finish(*new(T), loop.ErrTimeout) })
	net.send(&message{from: p.name, to: service, method: method, arrive: func() {
		if p.store != p.w.store {
			return // A restore takes far longer than any request is under way.
		}
		serve(func(value T, err error) {
			net.send(&message{from: service, to: p.name, method: method + replySuffix, arrive: func() {
				p.deliver(func() {
					stop()
					finish(value, err)
				})
			}})
		})
	}})
}

// call is request for a task, and for a service that answers at once.
func call[T any](t *loop.Task, p *process, service, method string, timeout time.Duration, serve func() (T, error)) (T, error) {
	return loop.Await(t, func(done func(T, error)) {
		request(p, service, method, timeout, func(reply func(T, error)) { reply(serve()) }, done)
	})
}
