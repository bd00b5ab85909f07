package direct

import (
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

// An outlet is a client's socket, beneath TLS if there is any. It can hold back what is written to it, so that
// all the TLS records of a message take one system call, and so that a caller who must not wait can write.
type outlet struct {
	net.Conn
	// dialed is for closing and for deadlines, which any goroutine may do while Conn changes.
	dialed net.Conn
	// own is the same if the socket may join the crowd. Once it has, member is set, and is Conn too.
	own    *ownConn
	member *member
	// socket is nil unless the connection is plain TCP. A dialer's own kind of connection must see every Write.
	socket syscall.RawConn
	// offerOnce is [outlet.offer], bound once so that a write allocates nothing.
	offerOnce func(fd uintptr)

	// TLS may also write while it reads, as when it answers a key update.
	mu   sync.Mutex
	held *[]byte // nil unless writes are held back

	raw tcp.RawConn // behind Conn, if that is plain TCP
}

// open returns the connection without the mark of [Own].
func (o *outlet) open(conn net.Conn) net.Conn {
	o.dialed = conn
	if o.own, _ = conn.(*ownConn); o.own != nil {
		conn = o.own.TCPConn
	}
	o.Conn = o.raw.Wrap(conn)
	if plain, ok := conn.(*net.TCPConn); ok {
		o.socket, _ = plain.SyscallConn() // If that fails, every write is one that may wait.
		o.offerOnce = o.offer
	}
	return conn
}

func (o *outlet) Close() error                  { return o.dialed.Close() }
func (o *outlet) SetDeadline(t time.Time) error { return o.dialed.SetDeadline(t) }

// hold keeps what is written from now on, which is about so many bytes, until a flush has sent it all.
func (o *outlet) hold(bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.held == nil {
		o.held = Buffers.Get(bytes + bytes/32 + 64) // TLS adds 22 bytes to a record, and its first ones have about 1,200.
		*o.held = (*o.held)[:0]
	}
}

func (o *outlet) Write(b []byte) (int, error) {
	o.mu.Lock()
	if o.held == nil {
		o.mu.Unlock()
		return o.Conn.Write(b)
	}
	defer o.mu.Unlock()
	if size := len(*o.held) + len(b); size > cap(*o.held) {
		larger := Buffers.Get(size)
		*larger = append((*larger)[:0], *o.held...)
		Buffers.Put(o.held)
		o.held = larger
	}
	*o.held = append(*o.held, b...)
	return len(b), nil
}

// tryFlush gives the kernel what it has room for, and reports whether that was all. Otherwise [outlet.flush] must follow.
func (o *outlet) tryFlush() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.member != nil {
		n, _ := o.member.transfer(sendNow, *o.held)
		o.taken(n)
	} else {
		_ = o.socket.Control(o.offerOnce) // If the connection is closed, nothing is taken.
	}
	if len(*o.held) > 0 {
		return false
	}
	Buffers.Put(o.held)
	o.held = nil
	return true
}

// offer makes one system call, which does not block. It leaves any error for flush to meet again.
func (o *outlet) offer(fd uintptr) {
	n, _ := tcp.WriteNow(fd, *o.held)
	o.taken(n)
}

func (o *outlet) taken(bytes int) { *o.held = (*o.held)[:copy(*o.held, (*o.held)[bytes:])] }

// flush waits until the kernel has taken all that is held.
func (o *outlet) flush() (err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(*o.held) > 0 && err == nil {
		due := o.held
		o.held = Buffers.Get(0)
		o.mu.Unlock()
		_, err = o.Conn.Write(*due)
		Buffers.Put(due)
		o.mu.Lock()
	}
	Buffers.Put(o.held)
	o.held = nil
	return err
}
