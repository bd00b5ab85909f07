// Package mesh carries rpc frames between nodes over TCP.
//
// It never resends. When a connection fails it drops what was queued and says
// so, and the caller decides what that means.
package mesh

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

const helloTimeout = 5 * time.Second

// Config says who this node is, and where its frames go.
type Config struct {
	Cluster, Name string
	// Address is where other nodes reach Listener.
	Address  string
	Listener net.Listener
	Dial     func(ctx context.Context, address string) (net.Conn, error)
	Logger   *slog.Logger
	// Preconnect makes the connections that carry appends before they are first used.
	Preconnect bool
	// Supports is the highest cluster version that this build supports. See [Mesh.Require].
	Supports uint32

	// Post runs a function on the node's loop, after what is due already. If Post is nil, the mesh calls such functions at once.
	Post func(func())
	// Aside runs a function off the loop, once the loop has done its present work. If Aside is nil, Post stands in for it.
	Aside func(func())
	// Prepare, if set, is given each frame by the goroutine that has read it, before Receive.
	Prepare func(*rpc.Frame)
	// Receive is called through Post, and owns a reference to the frame's buffer.
	Receive func(from string, f rpc.Frame)
	// Broken is called from the mesh's goroutines. It means that frames to or from the node may have been lost.
	Broken func(node string)
	// Greeted, if set, is called likewise with the address that a node gives as it connects.
	Greeted func(node, address string)
	// Accept, if set, is called before Greeted, and may block. Nothing is taken from a connection that it refuses.
	Accept func(node, address string) bool
	// Outdated, if set, is called likewise whenever a node is refused for its build.
	Outdated func(node string)
}

// A Mesh is an [rpc.Transport]. It is safe for concurrent use.
type Mesh struct {
	config  Config
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// process tells this one from every other that has had its name.
	process uint64
	// deafLimit is the constant, but for tests.
	deafLimit time.Duration

	mu    sync.Mutex
	peers map[string]*peer

	required atomic.Uint32 // see [Mesh.Require]

	// unflushed are the links that have been given frames since the last flush.
	unflushed *handoff[*link]
}

type peer struct {
	name    string
	address atomic.Pointer[string]
	// unanswered is when the first frame went out since one last came in, in Unix nanoseconds.
	unanswered atomic.Int64
	// silences counts the times that it was given up for saying nothing.
	silences atomic.Uint64
	latest   latestEpoch
	// outdated is its last process that was refused for its build, so that the refusal is logged once.
	outdated atomic.Uint64
	// links has one for each lane, and then those for the large frames of [rpc.Spread].
	links [rpc.Lanes + spreadLinks]*link
	turn  atomic.Uint32
	// queued is what the gauge of a link of [rpc.Spread] showed last.
	queued atomic.Int64
}

// New returns a mesh that sends at once, and receives after [Mesh.Serve].
func New(config Config) *Mesh {
	m := &Mesh{config: config, process: rand.Uint64(), deafLimit: deafLimit, peers: map[string]*peer{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	if config.Post == nil {
		m.config.Post = func(f func()) { f() }
	}
	if config.Aside == nil {
		m.config.Aside = m.config.Post
	}
	m.unflushed = newHandoff(m.config.Aside, m.flush)
	return m
}

// Serve starts to accept connections.
func (m *Mesh) Serve() {
	m.workers.Go(m.watch)
	m.workers.Go(func() {
		for m.ctx.Err() == nil {
			if conn, err := m.config.Listener.Accept(); err == nil {
				m.workers.Go(func() { m.receive(conn) })
			} else if !errors.Is(err, net.ErrClosed) {
				m.config.Logger.Warn("cannot accept a peer", "error", err)
				time.Sleep(100 * time.Millisecond)
			}
		}
	})
}

// Close ends every connection.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	m.config.Listener.Close()
	m.workers.Wait()
}

// SetAddress says where a node listens. It ends the connections to any other address, where a frozen machine may hold them open for ever.
func (m *Mesh) SetAddress(node, address string) {
	p := m.peer(node)
	if was := p.address.Swap(&address); was != nil && *was != address {
		for _, l := range p.links {
			l.reset()
		}
	}
}

// Require refuses from now on every frame of a peer whose build does not support a cluster version.
// A lower version than before changes nothing. Calls must not overlap.
func (m *Mesh) Require(version uint32) { m.required.Store(max(m.required.Load(), version)) }

func (m *Mesh) refusesBuild(p *peer, h hello) bool {
	supports, required := max(h.Supports, 1), m.required.Load() // Builds that support only version 1 name none.
	if supports < required && p.outdated.Swap(h.Epoch.Process) != h.Epoch.Process {
		m.config.Logger.Warn("refused a peer whose build is too old for this cluster: upgrade it", "peer", h.From, "supports", supports, "required", required)
	}
	if supports < required && m.config.Outdated != nil {
		m.config.Outdated(h.From)
	}
	return supports < required
}

// Send queues a frame. The small frames that a link is given in one round of the loop leave in one write.
func (m *Mesh) Send(to string, f rpc.Frame) {
	p := m.peer(to)
	if p.unanswered.Load() == 0 {
		p.unanswered.Store(time.Now().UnixNano())
	}
	if l := p.linkFor(f); l.send(f) {
		m.unflushed.add(l)
		m.unflushed.post()
	}
}

// Queued serves [rpc.Endpoint.Queued].
func (m *Mesh) Queued(to string) time.Duration { return time.Duration(m.peer(to).queued.Load()) }

// To wake a link's goroutine takes longer than a small write, so whoever has run the loop makes the small writes.
// It makes them one after another, so beyond inlineBudget it leaves all but the smallest to the links, which work side by side.
const (
	inlineBudget = 48 << 10
	alwaysInline = 2 << 10
)

func (m *Mesh) flush(links []*link) {
	budget := inlineBudget
	for _, l := range links {
		budget -= l.flush(max(budget, alwaysInline))
	}
}

// One TCP connection has one congestion window, one send buffer (4 MiB on Linux, whatever the round trip),
// and in a cloud or a tunnel often one core or a rate limit of its own. So a lane that does not need
// order deals its large frames over several. A light load uses only one.
const (
	spreadLinks = 4
	minSpread   = 16 << 10
)

// linkFor takes the links for large frames in turn, but passes over one that has more left to write.
func (p *peer) linkFor(f rpc.Frame) *link {
	if f.Lane != rpc.Spread || frameSize(f) < minSpread {
		return p.links[f.Lane]
	}
	var best *link
	for i, turn := uint32(0), p.turn.Add(1); i < spreadLinks; i++ {
		if l := p.links[rpc.Lanes+(turn+i)%spreadLinks]; best == nil || l.backlog.Load() < best.backlog.Load() {
			best = l
		}
	}
	return best
}

func (m *Mesh) peer(name string) *peer {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.peers[name]
	if p == nil {
		p = &peer{name: name}
		for lane := range p.links {
			p.links[lane] = &link{mesh: m, peer: p, wake: make(chan struct{}, 1), limit: maxQueued, gauged: lane >= int(rpc.Spread)}
			if lane >= rpc.Lanes {
				p.links[lane].limit /= spreadLinks
			}
			if m.ctx.Err() == nil {
				m.workers.Go(p.links[lane].run)
			}
		}
		m.peers[name] = p
	}
	return p
}

func (m *Mesh) receive(conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(m.ctx, func() { conn.Close() })()
	var h hello
	arrived := newHandoff(m.config.Post, func(frames []rpc.Frame) {
		for _, f := range frames {
			m.config.Receive(h.From, f)
		}
	})
	// All the frames that one read has brought go to the loop together, just before the next read.
	r := bufio.NewReaderSize(readerFunc(func(p []byte) (int, error) {
		arrived.post()
		return conn.Read(p)
	}), 16<<10)
	conn.SetDeadline(time.Now().Add(helloTimeout))
	h, err := readHello(r)
	if err == nil && (h.Cluster != m.config.Cluster || h.To != m.config.Name) {
		err = fmt.Errorf("it wants node %q of cluster %q", h.To, h.Cluster)
	}
	if err == nil && h.From == "" {
		err = errors.New("it has no name")
	}
	if err != nil {
		// A failed handshake has been logged already.
		if !errors.Is(err, io.EOF) && m.ctx.Err() == nil && certs.Confirm(conn, "") == nil {
			m.config.Logger.Warn("refused a peer", "from", conn.RemoteAddr(), "reason", err)
		}
		return
	}
	if certs.Confirm(conn, h.From) != nil {
		return
	}
	conn.SetDeadline(time.Time{})
	p := m.peer(h.From)
	if m.refusesBuild(p, h) || m.config.Accept != nil && !m.config.Accept(h.From, h.Address) {
		return
	}
	current, ok := p.latest.enter(m.ctx, h.Epoch)
	if !ok {
		return
	}
	defer context.AfterFunc(current, func() { conn.Close() })()
	p.address.CompareAndSwap(nil, &h.Address)
	if m.config.Greeted != nil {
		m.config.Greeted(h.From, h.Address)
	}
	for f := new(rpc.Frame); ; {
		silences := p.silences.Load()
		*f, err = h.next(r)
		if errors.Is(err, errChanged) {
			m.config.Logger.Warn("bytes from a peer have changed on their way, so the connection is made again: check the network, and the memory of both machines", "peer", h.From)
		}
		if err != nil || m.refusesBuild(p, h) {
			arrived.post()
			// A connection from a machine that lost power lingers until a keepalive
			// fails. That loss was reported as a silence, and is not its next incarnation's.
			if p.silences.Load() == silences {
				m.config.Broken(h.From)
			}
			return
		}
		p.unanswered.Store(0)
		if m.config.Prepare != nil {
			m.config.Prepare(f)
		}
		arrived.add(*f)
		*f = rpc.Frame{}
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func (m *Mesh) watch() {
	ticker := time.NewTicker(timeouts.Reconnect / 3)
	defer ticker.Stop()
	for {
		began := time.Now()
		select {
		case <-m.ctx.Done():
			return
		case <-ticker.C:
		}
		paused := time.Since(began) > 2*timeouts.Reconnect/3
		m.mu.Lock()
		for _, p := range m.peers {
			if paused { // The silence was this process's own, and the peer's answer may be waiting to be read.
				p.unanswered.Store(0)
			}
			if since := p.unanswered.Load(); since != 0 && time.Since(time.Unix(0, since)) > timeouts.Reconnect {
				p.unanswered.Store(0)
				p.silences.Add(1)
				for _, l := range p.links {
					l.reset()
				}
			}
		}
		m.mu.Unlock()
	}
}
