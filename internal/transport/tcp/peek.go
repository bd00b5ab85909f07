package tcp

import (
	"bytes"
	"io"
	"net"
	"time"
)

// Peek waits for a connection's first byte, and returns it with a connection that still has it.
func Peek(conn net.Conn) (byte, net.Conn, error) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(conn, first); err != nil {
		return 0, nil, err
	}
	return first[0], replayed{conn, io.MultiReader(bytes.NewReader(first), conn)}, nil
}

// ReadAhead reads a connection in the background, and closes gone if the peer hangs up or sends so many bytes.
// The caller must call stop, which returns a connection that still has the bytes, and that may be read for so long.
func ReadAhead(conn net.Conn, most int64, timeout time.Duration) (gone <-chan struct{}, stop func() net.Conn) {
	var early []byte
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		early, _ = io.ReadAll(io.LimitReader(conn, most)) // The next reader meets any error again.
	}()
	return ended, func() net.Conn {
		_ = conn.SetReadDeadline(time.Unix(1, 0)) // It fails only if the connection is closed, which ends the read too.
		<-ended
		_ = conn.SetReadDeadline(time.Now().Add(timeout))
		return replayed{conn, io.MultiReader(bytes.NewReader(early), conn)}
	}
}

type replayed struct {
	net.Conn
	input io.Reader
}

func (r replayed) Read(p []byte) (int, error) { return r.input.Read(p) }

// Reset closes a connection so that its peer can use the port again at once, and not after a minute.
func Reset(conn net.Conn) {
	socket := conn
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		socket = wrapper.NetConn()
	}
	if socket, ok := socket.(*net.TCPConn); ok {
		_ = socket.SetLinger(0) // It fails only if the connection is closed.
	}
	conn.Close()
}
