package mesh

import (
	"bufio"
	"io"
	"net"
	"sync"
	"syscall"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

const (
	// maxUnsent is the most that is encrypted before it is written. It fits the processor's
	// cache, and is far above inlineBudget, so a flush never waits for room.
	maxUnsent = 256 << 10
	minRoom   = maxUnsent / 64
	// maxRecord is the most that a TLS record holds.
	maxRecord = 16 << 10
)

// A socket writes a link's frames. By itself TLS would make a system call for each
// record and would block, so its records are gathered here and written together.
type socket struct {
	conn net.Conn        // beneath any TLS
	raw  syscall.RawConn // or nil, if conn cannot be written to without blocking
	// secured encrypts what it is given, and hands the records to [socket.Write]. It is nil without TLS.
	secured io.Writer
	// tryWriteFunc is the method as a value, which would otherwise be allocated for each write.
	tryWriteFunc func(fd uintptr) bool

	// frames are the few that a flush is writing.
	frames encoder
	gauge  tcp.Gauge

	// mu is needed because TLS also writes, to send an alert, from the goroutine that reads.
	mu     sync.Mutex
	unsent *buffer.Buffer
	// room is the size of buffer that the frames being gathered need.
	room int
}

func newSocket(conn net.Conn) *socket {
	s := new(socket)
	s.tryWriteFunc = s.tryWrite
	var secure bool
	if s.conn, secure = certs.Divert(conn, s); secure {
		s.secured = conn
	}
	s.conn = tcp.Raw(s.conn)
	if plain, ok := s.conn.(syscall.Conn); ok {
		s.raw, _ = plain.SyscallConn()
	}
	return s
}

// write writes what an earlier write left over, and then the frames. It blocks.
func (s *socket) write(e *encoder) error {
	if s.secured == nil {
		if err := s.drain(); err != nil {
			return err
		}
		return e.flush(s.conn)
	}
	if err := s.gather(e); err != nil {
		return err
	}
	return s.drain()
}

// writeNow writes as much of its frames as the kernel takes without blocking, and reports
// whether that was all. If it was not, the next call must be to [socket.write].
func (s *socket) writeNow() bool {
	err := s.gather(&s.frames)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.conn.Close() // The link's goroutine then hears that the connection has failed.
		return false
	}
	if s.raw.Write(s.tryWriteFunc) != nil || len(s.unsent.B) > 0 {
		return false // The link's goroutine meets any error again.
	}
	s.unsent.Release()
	s.unsent = nil
	return true
}

func (s *socket) tryWrite(fd uintptr) bool {
	n, _ := tcp.WriteNow(fd, s.unsent.B)
	s.unsent.B = s.unsent.B[n:]
	return true
}

// recordWriters join small parts into full TLS records.
var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecord) }}

// gather adds the frames to what is unsent, encrypted if there is TLS.
func (s *socket) gather(e *encoder) error {
	s.mu.Lock()
	// Only three sizes are borrowed, so that the same few buffers go round and stay in the cache.
	for s.room = maxUnsent; s.room > minRoom && s.room/8 > e.size+e.size/16; {
		s.room /= 8
	}
	s.mu.Unlock()
	switch {
	case s.secured == nil:
		return e.flush(s)
	case len(e.parts) == 0:
		return e.flush(s.secured)
	}
	records := recordWriters.Get().(*bufio.Writer)
	defer recordWriters.Put(records)
	defer records.Reset(nil)
	records.Reset(s.secured)
	if err := e.flush(records); err != nil {
		return err
	}
	return records.Flush()
}

// Write adds to what is unsent. It blocks only if that would be more than maxUnsent.
func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsent != nil && len(s.unsent.B)+len(p) > maxUnsent {
		if err := s.drainLocked(); err != nil {
			return 0, err
		}
	}
	if s.unsent == nil {
		s.unsent = buffer.Get(s.room)
		s.unsent.B = s.unsent.B[:0]
	}
	s.unsent.B = append(s.unsent.B, p...)
	return len(p), nil
}

func (s *socket) hasUnsent() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unsent != nil
}

// drain writes all that is unsent. It blocks.
func (s *socket) drain() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.drainLocked()
}

func (s *socket) drainLocked() error {
	if s.unsent == nil {
		return nil
	}
	_, err := s.conn.Write(s.unsent.B)
	s.unsent.Release()
	s.unsent = nil
	return err
}
