package direct

import "github.com/switchyard-log/switchyard/internal/process/prefetch"

// Footprint returns the memory that [Sender.TrySend] touches. Only the stream's receiver may call it, after a message, since a read may change TLS's keys.
func (s *Sender) Footprint() []prefetch.Span {
	l := s.conn
	spans := []prefetch.Span{prefetch.Of(l)}
	if l.secure {
		spans = prefetch.Path(prefetch.Path(spans, l.conn, "out", "cipher", "aead"), l.conn, "config")
	}
	if l.outlet.member != nil {
		return append(spans, prefetch.Of(l.outlet.member).First())
	}
	return prefetch.Path(spans, l.outlet.socket, "fd")
}

// FetchOnArrival has the memory that a small message passes through, and the caller's, fetched whenever the receiver
// wakes. That overlaps with the system call that reads the message. Only the receiver may call it, after a message.
func (s *Stream) FetchOnArrival(callers ...prefetch.Span) {
	l := s.conn
	spans := []prefetch.Span{prefetch.Of(l), prefetch.Of(s)}
	spans = startOfLast(prefetch.Path(spans, l, "reader", "buf"))
	if l.secure {
		spans = prefetch.Path(startOfLast(prefetch.Path(spans, l.conn, "rawInput", "buf")), l.conn, "in", "cipher", "aead")
	}
	footprint := &l.outlet.raw.OnArrival
	if m := l.outlet.member; m != nil {
		footprint = &m.onArrival
	}
	copy(footprint[:], append(spans, callers...))
}

// startOfLast shortens the last span, which is that of a buffer, to what a small message fills.
func startOfLast(spans []prefetch.Span) []prefetch.Span {
	spans[len(spans)-1] = spans[len(spans)-1].First()
	return spans
}
