package tcp

import (
	"io"
	"net"
	"os"
	"syscall"

	"github.com/switchyard-log/switchyard/internal/process/prefetch"
)

// Go tells its scheduler of every read and write, in case the call blocks. In a process that was idle a moment
// ago, that wakes the runtime's monitor thread, which then looks around every 20 µs. A call on a socket never blocks,
// so the busiest connections make raw system calls, and the monitor sleeps on.

// Raw returns a connection like conn whose reads and writes are raw system calls, or conn itself if it is not plain TCP.
// The result allows one read and one write at a time.
func Raw(conn net.Conn) net.Conn { return new(RawConn).Wrap(conn) }

// Wrap is [Raw] in memory that the caller provides.
func (c *RawConn) Wrap(conn net.Conn) net.Conn {
	socket, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn // It is closed, as its first use will show.
	}
	c.TCPConn, c.raw = socket, raw
	c.reading.try, c.writing.try = c.tryRead, c.tryWrite
	return c
}

// RawListener returns a listener that applies [Raw] to its connections.
func RawListener(l net.Listener) net.Listener { return rawListener{l} }

type rawListener struct{ net.Listener }

func (l rawListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return Raw(conn), err
}

// A RawConn is what [Raw] makes of a plain TCP connection.
type RawConn struct {
	*net.TCPConn
	raw              syscall.RawConn
	reading, writing transfer
	// OnArrival is fetched when a read that has had to wait is woken. It belongs to the reader.
	OnArrival Footprint
}

// A Footprint is the memory that a small message passes through when it arrives.
type Footprint [12]prefetch.Span

// A transfer is the state of a read or a write, which a closure would otherwise allocate.
type transfer struct {
	try   func(fd uintptr) (done bool)
	bytes []byte
	n     int
	err   error
}

// maxRawCall bounds one system call, during which the collector cannot stop the world.
const maxRawCall = 256 << 10

func (c *RawConn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	r := &c.reading
	r.bytes, r.n, r.err = p[:min(len(p), maxRawCall)], 0, nil
	if err := c.end(r, "read", c.raw.Read(r.try)); err != nil || r.n > 0 {
		return r.n, err
	}
	return 0, io.EOF
}

func (c *RawConn) tryRead(fd uintptr) (done bool) {
	r := &c.reading
	if r.err != nil {
		prefetch.All(c.OnArrival[:])
	}
	r.n, r.err = readNow(fd, r.bytes)
	return r.err != syscall.EAGAIN
}

func (c *RawConn) Write(p []byte) (int, error) {
	w := &c.writing
	w.bytes, w.n, w.err = p, 0, nil
	err := c.end(w, "write", c.raw.Write(w.try))
	return w.n, err
}

func (c *RawConn) tryWrite(fd uintptr) (done bool) {
	w := &c.writing
	for w.err = nil; w.n < len(w.bytes) && w.err == nil; {
		var n int
		n, w.err = WriteNow(fd, w.bytes[w.n:min(len(w.bytes), w.n+maxRawCall)])
		w.n += n
	}
	return w.err != syscall.EAGAIN
}

// end returns the error of a transfer, as package net would.
func (c *RawConn) end(t *transfer, op string, err error) error {
	if t.bytes = nil; err != nil || t.err == nil {
		return err
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, t.err)}
}
