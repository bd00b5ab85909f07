// Package overload is the last bound on the memory that clients can make a node hold.
//
// Appends and reads have budgets, but a client can take memory before any budget sees
// it: with idle connections, with streams that send nothing, with half of a huge request,
// or by never reading its responses. Much of that lies inside gRPC, where it can be neither
// counted nor freed. A fixed limit on each would have to allow for 15,000 honest clients,
// and their product is far beyond any machine. So the node watches the memory that it
// really uses, and when that nears the limit it closes the connections that have cost most.
// That is always safe, since clients retry with their tokens and resume their reads.
package overload

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/files"
	"github.com/switchyard-log/switchyard/internal/transport/lobby"
	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

// Connections are those of a node's clients.
//
// It finds out which are closed by asking them. A wrapper would hide the socket from
// gRPC, and a stats handler would allocate for every message.
type Connections struct {
	closed      atomic.Uint64
	allocations allocations

	mu       sync.Mutex
	open     map[ends]*Conn
	accepted uint64
	sweepAt  int
	swept    time.Time
	// See files.go.
	spares               map[*Conn]struct{}
	most, mostWithSpares int
	ownFiles, overdrawn  int
	openFiles            func() int
	// See strangers.go.
	strangers    lobby.Lobby[*Conn]
	maxStrangers int
}

// New returns a node's connections, none so far.
func New() *Connections {
	c := &Connections{open: map[ends]*Conn{}, spares: map[*Conn]struct{}{}}
	c.most, c.mostWithSpares = fileLimits()
	c.ownFiles, c.openFiles = OwnFiles(), files.Open
	c.allocations.nudge = make(chan struct{}, 1)
	return c
}

type ends struct{ local, remote netip.AddrPort }

func endsOf(local, remote net.Addr) ends {
	l, _ := local.(*net.TCPAddr)
	r, _ := remote.(*net.TCPAddr)
	return ends{l.AddrPort(), r.AddrPort()}
}

// A Conn is one client's connection. A nil one does nothing.
type Conn struct {
	all    *Connections
	ends   ends
	number uint64 // in order of arrival
	// metered is set if the connection's calls report their messages. See [Stream].
	metered bool
	calls   atomic.Int64
	// reserved is the buffer that a direct connection has made for a message that is arriving.
	reserved atomic.Int64
	// tapped is how many calls have got as far as [Connections.Tap], and were well formed.
	tapped atomic.Int64
	// json is set once a request has come through [HTTP].
	json atomic.Bool
	// hungUp is set once this package has closed it.
	hungUp atomic.Bool

	// These change only under the lock of all. See strangers.go.
	stranger  atomic.Bool
	place     *lobby.Seat[*Conn]
	dismissal *time.Timer
	principal string // the first that it has shown

	mu sync.Mutex
	// A connection has either its socket or, once it is polled, the way to hang that up.
	conn   *net.TCPConn
	socket syscall.RawConn
	hangUp func()
	unsent int64 // by a polled connection
	// polledInCall is set unless the connection was last polled between calls.
	polledInCall bool
	// consumed is about how many of the bytes that were read from the socket are done with, and
	// queued how many it has been given to send.
	consumed, queued int64
	unchecked        int64 // bytes of those since they were compared with the socket's counts
}

// Listen returns a listener whose connections are among these. They are metered if they
// carry gRPC's calls or direct connections, and their server then needs the interceptors.
func (c *Connections) Listen(l net.Listener, metered bool) net.Listener {
	return listener{l, c, metered}
}

type listener struct {
	net.Listener
	all     *Connections
	metered bool
}

func (l listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		conn, ok := accepted.(*net.TCPConn)
		if !ok {
			return accepted, err
		}
		socket, err := conn.SyscallConn()
		if err == nil && l.all.add(&Conn{all: l.all, ends: endsOf(conn.LocalAddr(), conn.RemoteAddr()), conn: conn, socket: socket, metered: l.metered}) {
			return conn, nil
		}
		conn.Close()
	}
}

// add reports whether the node has room for a connection.
func (c *Connections) add(conn *Conn) bool {
	c.allocations.take(ordinaryBytes)
	c.mu.Lock()
	if len(c.open) > c.sweepAt || len(c.open) >= c.allowed(c.mostWithSpares) && time.Since(c.swept) > lookEvery {
		c.sweep()
	}
	c.recount()
	stranger, spare, ok := c.makeRoom(conn.conn.RemoteAddr())
	if ok {
		if closed := c.open[conn.ends]; closed != nil {
			closed.unseat()
		}
		conn.seat()
		c.accepted++
		conn.number, c.open[conn.ends] = c.accepted, conn
	}
	c.mu.Unlock()
	stranger.dismiss()
	spare.Evict()
	return ok
}

func (c *Connections) sweep() {
	for key, conn := range c.open {
		if conn.isClosed() {
			conn.unseat()
			delete(c.open, key)
		}
	}
	c.sweepAt, c.swept = 2*len(c.open), time.Now()
}

// isClosed is never true of a polled connection, which says so itself.
func (c *Conn) isClosed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.socket != nil && c.socket.Control(func(uintptr) {}) != nil
}

// list returns the connections that are open.
func (c *Connections) list() []*Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sweep()
	return slices.Collect(maps.Values(c.open))
}

// Count is how many connections are open for gRPC's calls or for direct connections.
func (c *Connections) Count() int {
	return len(slices.DeleteFunc(c.list(), func(conn *Conn) bool { return !conn.metered }))
}

// Evictions is how many connections the node has closed for the memory that they held.
func (c *Connections) Evictions() uint64 { return c.closed.Load() }

// Attach returns a context that names the connection between two addresses. See [From].
func (c *Connections) Attach(ctx context.Context, local, remote net.Addr) context.Context {
	return context.WithValue(ctx, connKey{}, c.between(local, remote))
}

func (c *Connections) between(local, remote net.Addr) *Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open[endsOf(local, remote)]
}

type connKey struct{}

// From returns the connection that a call came by, or nil.
func From(ctx context.Context) *Conn {
	conn, _ := ctx.Value(connKey{}).(*Conn)
	return conn
}

// Evict closes the connection, which ends all its calls. Nothing less makes gRPC let go of
// what it has queued for a client that does not read.
func (c *Conn) Evict() {
	if c != nil && c.close() {
		c.all.closed.Add(1)
	}
}

// close reports whether the connection was open.
func (c *Conn) close() bool {
	c.hungUp.Store(true)
	c.mu.Lock()
	conn, hangUp := c.conn, c.hangUp
	c.hangUp = nil
	c.mu.Unlock()
	if hangUp != nil {
		hangUp()
		return true
	}
	if conn == nil {
		return false
	}
	_ = conn.SetLinger(0) // Otherwise the kernel would keep what is unsent.
	return conn.Close() == nil
}

const (
	// An ordinary connection has a few calls, and costs about ordinaryBytes in stacks and buffers.
	// Each further call costs about callBytes.
	ordinaryCalls = 4
	ordinaryBytes = 32 << 10
	callBytes     = 12 << 10
	// The counts of a connection are corrected after this much traffic.
	checkEvery = 1 << 20
)

// note counts the bytes of messages that have been consumed and queued. The client
// acknowledges what is queued with window updates, which no call will consume.
func (c *Conn) note(consumed, queued int) {
	if c == nil {
		return
	}
	if queued > 0 {
		consumed += queued/64 + framingBytes
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.consumed, c.queued = c.consumed+int64(consumed), c.queued+int64(queued)
	c.unchecked += int64(consumed + queued)
	if c.unchecked > checkEvery {
		c.backlog()
	}
}

// backlog is how many bytes have been read and not consumed, or queued and not written.
// The lock is held.
//
// The counts err in the client's favour, for they cannot see framing and encryption. So that
// no client can save up that favour, a backlog is never left below zero.
func (c *Conn) backlog() int64 {
	if c.socket == nil {
		return c.unsent
	}
	in, out := c.settle()
	return in + out
}

// settle corrects the counts by the socket's, and returns the two parts of the backlog. The lock is held.
func (c *Conn) settle() (in, out int64) {
	read, written, known := tcp.Traffic(c.socket)
	c.unchecked = 0
	if !known {
		return 0, 0
	}
	answered := max(0, written-c.queued) // No call sees a ping, but its answer is just as long.
	c.consumed, c.queued = min(c.consumed+answered, read), max(c.queued, written)
	return read - c.consumed, c.queued - written
}

// hoard estimates the memory that the connection holds beyond that of an ordinary one.
func (c *Conn) hoard() int64 {
	if !c.metered {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(0, c.calls.Load()-ordinaryCalls)*callBytes + max(c.backlog(), c.reserved.Load())
}
