package tcp

import (
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/fifo"
)

// A Gauge measures how long a connection's bytes wait to leave this machine. A full link holds them in the
// interface's queue, and a queue further on holds them in the socket, by congestion control.
//
// Unlike the time that an answer takes, that leaves out both ends' waits for a processor. Even
// TCP's acknowledgements would not, since Linux holds those back until the peer's process reads.
type Gauge struct {
	// waiting are the writes before the last that may not have left, oldest first.
	waiting fifo.Queue[write]
	last    time.Time
}

type write struct {
	end   int64
	began time.Time
}

// progress is what the kernel knows of a connection's outgoing bytes.
type progress struct {
	written, left int64
	// refused is set if the peer has no room for more.
	refused bool
	// roundTrip is the least that has been seen. A congestion window may take that long to open.
	roundTrip time.Duration
}

// BeforeWrite returns how much longer than a round trip the oldest write has waited. It is zero except on Linux.
func (g *Gauge) BeforeWrite(socket syscall.RawConn) time.Duration {
	return g.note(progressOf(socket), time.Now())
}

func (g *Gauge) note(p progress, now time.Time) time.Duration {
	if !g.last.IsZero() {
		g.waiting.Push(write{p.written, g.last})
	}
	g.last = now
	// What the peer has no room for waits for its process, and not for the path.
	for g.waiting.Len() > 0 && (g.waiting.Items()[0].end <= p.left || p.refused) {
		g.waiting.Pop()
	}
	if g.waiting.Len() == 0 {
		return 0
	}
	return max(now.Sub(g.waiting.Items()[0].began)-p.roundTrip, 0)
}
