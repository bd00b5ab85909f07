package direct

import (
	"net"
	"slices"
	"sync"
	"time"
)

// TLS keeps a buffer for each connection, which grows to a few times the largest record that it has
// been sent and never shrinks. Once each of 15,000 writers had sent one large entry, those buffers would
// fill the node. So a line that has been quiet sends small records, and only a busy one sends full ones.
const (
	smallRecord = 2 << 10
	quietAfter  = 50 * time.Millisecond
	// corkBytes is how much of several records goes in one system call.
	corkBytes = 64 << 10
)

// A recordWriter is a client's TLS connection, over a cork.
type recordWriter struct {
	net.Conn
	beneath   *cork
	lastWrite time.Time
}

func (w *recordWriter) Write(b []byte) (int, error) {
	now, record := time.Now(), corkBytes
	if now.Sub(w.lastWrite) > quietAfter {
		record = smallRecord
	}
	if w.lastWrite = now; len(b) <= smallRecord {
		return w.Conn.Write(b)
	}
	for piece := range slices.Chunk(b, corkBytes) {
		if err := w.writeCorked(piece, record); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

func (w *recordWriter) writeCorked(b []byte, record int) error {
	w.beneath.hold()
	for piece := range slices.Chunk(b, record) {
		if _, err := w.Conn.Write(piece); err != nil {
			_ = w.beneath.release() // The first error is the cause.
			return err
		}
	}
	return w.beneath.release()
}

// A cork gathers what TLS writes to a socket between hold and release.
type cork struct {
	net.Conn
	mu   sync.Mutex // TLS may answer its peer from the goroutine that reads.
	held *[]byte
}

func (c *cork) hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = Buffers.Get(2 * corkBytes)
	*c.held = (*c.held)[:0]
}

func (c *cork) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(b)
	}
	*c.held = append(*c.held, b...)
	return len(b), nil
}

func (c *cork) release() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.Conn.Write(*c.held)
	Buffers.Put(c.held)
	c.held = nil
	return err
}
