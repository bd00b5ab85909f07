package tcp

import (
	"io"
	"net"
	"os"
	"syscall"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
)

// ReadAhead returns a listener whose connections take all that has arrived in one system call. TLS
// reads a record of 16 KB at a time, and after each such read the kernel may send an acknowledgement.
func ReadAhead(l net.Listener) net.Listener { return aheadListener{l} }

type aheadListener struct{ net.Listener }

func (l aheadListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	socket, ok := conn.(*net.TCPConn)
	if err != nil || !ok {
		return conn, err
	}
	c := &aheadConn{Conn: conn}
	c.tryReadFunc = c.tryRead
	if c.raw, err = socket.SyscallConn(); err != nil {
		conn.Close()
		return nil, err
	}
	return c, nil
}

// aheadBytes fits the processor's cache.
const aheadBytes = 256 << 10

// An aheadConn borrows a buffer only while more has arrived than its reader has asked for, so an idle connection holds none.
type aheadConn struct {
	net.Conn
	raw syscall.RawConn
	// tryReadFunc is the method as a value, which would otherwise be allocated for each read.
	tryReadFunc func(fd uintptr) bool

	// ahead has been read from the socket, and not yet from this connection.
	ahead *buffer.Buffer
	// filled is set if the last read took all that it had room for, so that more is likely to be waiting.
	filled bool

	// The read that is under way, and its result.
	into []byte
	n    int
	err  error
}

func (c *aheadConn) Read(p []byte) (int, error) {
	if c.ahead == nil && len(p) > 0 {
		c.into = p
		err := c.raw.Read(c.tryReadFunc)
		switch c.into = nil; {
		case err != nil:
			return 0, err
		case c.err != nil:
			return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", c.err)}
		case c.n == 0:
			return 0, io.EOF
		case c.ahead == nil:
			return c.n, nil
		}
	} else if c.ahead == nil {
		return 0, nil
	}
	n := copy(p, c.ahead.B)
	if c.ahead.B = c.ahead.B[n:]; len(c.ahead.B) == 0 {
		c.ahead.Release()
		c.ahead = nil
	}
	return n, nil
}

func (c *aheadConn) tryRead(fd uintptr) (done bool) {
	into, ahead := c.into, (*buffer.Buffer)(nil)
	if c.filled && len(into) < aheadBytes/4 {
		ahead = buffer.Get(aheadBytes)
		into = ahead.B
	}
	c.n, c.err = readNow(fd, into)
	if c.filled = c.n == len(into); ahead != nil && c.n > 0 {
		ahead.B, c.ahead = into[:c.n], ahead
	} else {
		ahead.Release()
	}
	return c.err != syscall.EAGAIN
}
