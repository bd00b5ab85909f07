package client

import "github.com/switchyard-log/switchyard/internal/process/prefetch"

// A quiet writer's objects are in no cache when it next appends, nor when the answer comes. So a stream notes
// where they lie, and both steps fetch them together in place of waiting for each in turn. See journal/client-append-path.md.

// noteFootprint is called by the receiver, with the writer's lock held.
func (s *appendStream) noteFootprint() {
	w, stream, conn, timer := s.w, prefetch.Of(s), prefetch.Of(s.conn), prefetch.Of(s.dog.timer)
	w.footprint = [len(w.footprint)]prefetch.Span{stream, conn, timer}
	copy(w.footprint[3:], s.sender.Footprint())
	s.own.Load().FetchOnArrival(stream, prefetch.Of(w), conn, prefetch.Of(&w.log.appendRetries))
}
