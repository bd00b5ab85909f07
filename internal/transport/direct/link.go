package direct

import (
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
)

// A link is what the server keeps of a connection from one call to the next, whether a goroutine or a poller serves it.
// It is also the [net.Conn] beneath TLS, so that TLS goes on over a poller's reads and writes.
type link struct {
	// raw is the socket as Go's network poller has it. It is nil after [PolledConn.detach].
	raw      net.Conn
	secured  net.Conn // nil in the clear
	auth     credentials.AuthInfo
	stamping stamping
	// early was received before the goroutine that is to read it took over.
	early []byte
	// idleSince is when the last call ended. Bytes that begin no call, such as a change of keys, do not keep a connection open.
	idleSince time.Time
	// polled is set while a poller has the socket.
	polled *PolledConn
	// corked, if set, gathers the records of a large message. TLS may write while it reads, so a lock keeps the records in order.
	corking sync.Mutex
	corked  *buffer.Buffer
	// quick is [tcp.Raw] of raw while a message is corked.
	quick net.Conn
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
	l.corking.Lock()
	defer l.corking.Unlock()
	if l.corked == nil {
		return l.raw.Write(b)
	}
	if len(l.corked.B)+len(b) > cap(l.corked.B) {
		if _, err := l.quick.Write(l.corked.B); err != nil {
			return 0, err
		}
		l.corked.B = l.corked.B[:0]
	}
	l.corked.B = append(l.corked.B, b...)
	return len(b), nil
}

const (
	// corkBytes is the most that is sent with one system call. More would not stay in the processor's cache.
	corkBytes = 256 << 10
	// A piece of under minRecord is copied, so that it can share a TLS record with its neighbours.
	minRecord = 2 << 10
)

// writeCorked sends a large message through TLS, which by itself would make a system call for each 16 KiB.
func (l *link) writeCorked(quick net.Conn, pieces mem.BufferSlice) (err error) {
	corked, small := buffer.Get(min(pieces.Len()+pieces.Len()/16, corkBytes)), buffer.Get(8*minRecord)
	defer corked.Release()
	defer small.Release()
	corked.B, small.B = corked.B[:0], small.B[:0]
	l.corking.Lock()
	l.corked, l.quick = corked, quick
	l.corking.Unlock()

	seal := func(data []byte) {
		if err == nil && len(data) > 0 {
			_, err = l.secured.Write(data)
		}
	}
	for _, piece := range pieces {
		data := piece.ReadOnlyData()
		if len(data) >= minRecord || len(small.B)+len(data) > cap(small.B) {
			seal(small.B)
			small.B = small.B[:0]
		}
		if len(data) >= minRecord {
			seal(data)
		} else {
			small.B = append(small.B, data...)
		}
	}
	seal(small.B)

	l.corking.Lock()
	defer l.corking.Unlock()
	if l.corked, l.quick = nil, nil; err == nil {
		_, err = quick.Write(corked.B)
	}
	return err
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

// NetConn returns the socket, for a handshake.
func (l *link) NetConn() net.Conn { return l.raw }
