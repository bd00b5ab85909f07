package direct

import (
	"errors"
	"net"
	"time"

	"google.golang.org/grpc/credentials"
)

// A link is what the server keeps of a connection from one call to the next, whether a goroutine or a poller serves it.
// It is also the [net.Conn] beneath TLS, so that TLS goes on over a poller's reads and writes.
type link struct {
	// raw is the socket as Go's network poller has it. It is nil after [PolledConn.detach].
	raw     net.Conn
	secured net.Conn // nil in the clear
	auth    credentials.AuthInfo
	// early was received before the goroutine that is to read it took over.
	early []byte
	// polled is set while a poller has the socket.
	polled *PolledConn
}

// stream returns what a goroutine reads and writes.
func (l *link) stream() net.Conn {
	if l.secured != nil {
		return l.secured
	}
	return l.raw
}

// A lateReader reads a link's stream, beginning with what was received early.
type lateReader link

func (l *lateReader) Read(b []byte) (int, error) {
	if len(l.early) == 0 {
		return (*link)(l).stream().Read(b)
	}
	n := copy(b, l.early)
	l.early = clone(l.early[n:])
	return n, nil
}

func (l *link) Read(b []byte) (int, error) {
	if l.polled != nil {
		return l.polled.readSocket(b)
	}
	return l.raw.Read(b)
}

// Write leaves a polled connection's records for [PolledConn.transmitSealed].
func (l *link) Write(b []byte) (int, error) {
	if l.polled != nil {
		l.polled.poller.sealed = append(l.polled.poller.sealed, b...)
		return len(b), nil
	}
	return l.raw.Write(b)
}

// CloseWrite lets a caller whose handshake is refused read why.
func (l *link) CloseWrite() error {
	if socket, ok := l.raw.(*net.TCPConn); ok {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (l *link) Close() error                       { return l.raw.Close() }
func (l *link) LocalAddr() net.Addr                { return l.raw.LocalAddr() }
func (l *link) RemoteAddr() net.Addr               { return l.raw.RemoteAddr() }
func (l *link) SetDeadline(t time.Time) error      { return l.raw.SetDeadline(t) }
func (l *link) SetReadDeadline(t time.Time) error  { return l.raw.SetReadDeadline(t) }
func (l *link) SetWriteDeadline(t time.Time) error { return l.raw.SetWriteDeadline(t) }
