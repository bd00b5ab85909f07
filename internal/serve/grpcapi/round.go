package grpcapi

import (
	"slices"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/prefetch"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A stream is not read while it has streamBytes in hand.
	streamBytes = 12 << 20
	// While the loop lets requests in as they come, streams are read without asking it. Once the node has read readAheadBytes
	// that the loop has not let in, each stream is read one request at a time, and a request that is not small only when it has credit.
	readAheadBytes = 8 << 20
)

// A round is the requests that one goroutine has read in one pass over its streams. The loop gets them in one post.
type round struct {
	requests []*appendRequest
	posted   time.Time
	run      func() // is takeIn, bound once
}

var rounds sync.Pool

func newRound() *round {
	r, ok := rounds.Get().(*round)
	if !ok {
		r = new(round)
		r.run = r.takeIn
	}
	return r
}

// behind reports whether requests are queueing on the loop.
func (s *Server) behind() bool { return s.readAhead.Load() > readAheadBytes }

// add takes a stream's next request, and reports whether the stream may be read on. If not, the loop resumes the carrier.
func (r *round) add(a *appendStream, req *appendRequest) (readOn bool) {
	inHand, queued := a.inHand.Add(int64(req.cost)), a.queued.Add(1)
	a.readAhead.Add(int64(req.cost))
	req.stream, req.pauses = a, req.pauses || req.unread || inHand >= streamBytes || queued > 1 && a.behind()
	r.requests = append(r.requests, req)
	return !req.pauses
}

// dequeued undoes the counts of [round.add] for a request that has been let in or dropped.
func (a *appendStream) dequeued(req *appendRequest) {
	a.queued.Add(-1)
	a.readAhead.Add(-int64(req.cost))
}

func (r *round) post(to *loop.Live) {
	r.posted = time.Now()
	to.Post(r.run)
}

func (r *round) takeIn() {
	waited := time.Since(r.posted)
	for group := range slices.Chunk(r.requests, prefetch.Group) {
		for _, req := range group {
			prefetch.Of(req).Fetch()
		}
		for _, req := range group {
			prefetch.Of(req.stream).Fetch()
		}
		for _, req := range group {
			prefetch.Of(req.stream.account).Fetch()
			prefetch.Of(req.stream.writer).Fetch()
		}
		for _, req := range group {
			req.Delays.Loop = waited
			req.stream.add(req)
		}
	}
	clear(r.requests)
	r.requests = r.requests[:0]
	rounds.Put(r)
}

// lastRequest stands for the end of a stream's requests.
func lastRequest(why error) *appendRequest {
	req := newAppendRequest()
	req.last = why
	return req
}
