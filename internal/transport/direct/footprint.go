package direct

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/process/prefetch"
)

// A footprint is the memory that a poller touches to read one message of a connection, and to write one. See package prefetch.
type footprint struct {
	reading [10]prefetch.Span
	writing [5]prefetch.Span
}

// A Footprinter is a [Session] that says what memory its Receive touches.
type Footprinter interface {
	AppendFootprint([]prefetch.Span) []prefetch.Span
}

func (p *PolledConn) takeFootprint() {
	reading, writing := append(p.reading[:0], prefetch.Of(p.link)), append(p.writing[:0], prefetch.Of(p.link))
	reading, writing = prefetch.TLSRead(reading, p.link.secured), prefetch.TLSWrite(writing, p.link.secured)
	if session, ok := p.session.(Footprinter); ok {
		reading = session.AppendFootprint(reading)
	}
	copy(p.reading[:], reading)
	copy(p.writing[:], writing)
}

// serveReady serves the connections whose sockets are ready, and first fetches their memory a group at a time.
func (p *poller) serveReady(fds []int) {
	for group := range slices.Chunk(fds, prefetch.Group) {
		var room [prefetch.Group]*PolledConn
		conns := room[:0]
		for _, fd := range group {
			// An order may have closed the descriptor since, and another given its number to a new connection. That one is only read in vain.
			if conn := p.conns[fd]; conn != nil {
				conns = append(conns, conn)
				prefetch.Of(conn).Fetch()
			}
		}
		for _, conn := range conns {
			prefetch.All(conn.reading[:])
		}
		for _, conn := range conns {
			conn.ready()
		}
	}
}

func prefetchOrders(group []order) {
	for _, o := range group {
		prefetch.Of(o.conn).Fetch()
	}
	for _, o := range group {
		prefetch.All(o.conn.writing[:])
	}
}
