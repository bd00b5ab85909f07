package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/switchyard-log/switchyard/api"
)

// One TCP connection may carry less than a busy log takes in. A node sends large chunks only to a follower that is
// behind. So once they have exceeded usualChunk by backlogBytes in all, the read is spread over joinedStreams more connections.
const (
	usualChunk    = 256 << 10
	backlogBytes  = 2 << 20
	joinedStreams = 4
)

// A parallelStream is a follower's stream of responses, which it puts back in order if they come over several connections.
type parallelStream struct {
	api.Log_ReadClient
	ctx     context.Context
	from    *conn
	request *api.ReadRequest
	workers *sync.WaitGroup
	// backlog is that excess, less what smaller chunks have fallen short by. It outlasts the stream, and stays once it has reached backlogBytes.
	backlog *int

	started bool
	next    uint64 // the position that is due
	// Each connection sends a part, and receives its next response only when that one has been used.
	parts   chan *part
	waiting []*part
	lent    *part
}

type part struct {
	response readResponse
	err      error
	used     chan struct{}
}

// openRead starts a read. Its workers end with ctx.
func (r *reader) openRead(ctx context.Context, from *conn, request *api.ReadRequest, workers *sync.WaitGroup) (api.Log_ReadClient, error) {
	// A read with an end is left alone, since its status could overtake its last entries. So is one by gRPC, whose streams share a connection.
	if !request.Follow || request.To != nil || request.Limit != nil || from.nodes.onlyGRPC {
		return api.NewLogClient(from).Read(ctx, request)
	}
	request.ReadId = rand.Uint64() | 1
	stream, err := api.NewLogClient(from).Read(ctx, request)
	return &parallelStream{Log_ReadClient: stream, ctx: ctx, from: from, request: request, workers: workers, backlog: &r.backlog}, err
}

// RecvMsg takes a *readResponse.
func (s *parallelStream) RecvMsg(message any) (err error) {
	response := message.(*readResponse)
	if s.parts == nil && s.started && *s.backlog >= backlogBytes {
		s.spread(response.borrow)
	}
	if s.parts != nil {
		err = s.merge(response)
	} else if err = s.Log_ReadClient.RecvMsg(response); *s.backlog < backlogBytes {
		*s.backlog = max(0, *s.backlog+encodedSize(response.Entries)-usualChunk)
	}
	s.started, s.next = true, response.Position+uint64(len(response.Entries))
	return err
}

func (s *parallelStream) spread(borrow bool) {
	s.parts = make(chan *part, 1+joinedStreams)
	s.workers.Go(func() { s.receive(s.Log_ReadClient, borrow) })
	for range joinedStreams {
		s.workers.Go(func() {
			// A balancer may take this connection to another node, which refuses it. The read then goes on without it.
			stream, err := api.NewLogClient(s.from).Read(s.ctx, &api.ReadRequest{Log: s.request.Log, ReadId: s.request.ReadId, Follow: true, Join: true})
			if err == nil && stream.RecvMsg(new(readResponse)) == nil {
				s.receive(stream, borrow)
			}
		})
	}
}

func (s *parallelStream) receive(stream api.Log_ReadClient, borrow bool) {
	for p := (&part{response: readResponse{borrow: borrow}, used: make(chan struct{}, 1)}); ; {
		p.response.moveTo = nil
		p.err = stream.RecvMsg(&p.response)
		if errors.Is(p.err, io.EOF) && stream != s.Log_ReadClient {
			return // The read has ended, and its own stream says why.
		}
		s.parts <- p
		select {
		case <-p.used:
		case <-s.ctx.Done():
			return
		}
	}
}

// merge waits for the response that is due. A heartbeat that entries have overtaken is passed over.
func (s *parallelStream) merge(into *readResponse) error {
	if s.lent != nil {
		s.lent.used <- struct{}{}
		s.lent = nil
	}
	for {
		i := slices.IndexFunc(s.waiting, func(p *part) bool { return p.err == nil && p.response.Position <= s.next })
		if i < 0 {
			select {
			case p := <-s.parts:
				if p.err != nil {
					return s.interrupted(p.err)
				}
				s.waiting = append(s.waiting, p)
			case <-s.ctx.Done():
				return s.ctx.Err()
			}
			continue
		}
		p := s.waiting[i]
		s.waiting = slices.Delete(s.waiting, i, i+1)
		if p.response.Position < s.next && len(p.response.Entries) == 0 {
			p.used <- struct{}{}
			continue
		}
		// The part keeps its buffer, and the reader what it was told in the first response.
		logID, end, lent := into.logID, into.end, into.lent
		*into, s.lent = p.response, p
		into.logID, into.end, into.lent = logID, end, lent
		return nil
	}
}

// interrupted returns what the reader is told when one of the connections fails. A status such as LOST may have
// overtaken entries on the others, and then it is not true of the position that is due. So it is never passed on.
// The read resumes on one connection, where the node says it again after the last entry before it.
func (s *parallelStream) interrupted(err error) error {
	if final(err) == nil {
		return err
	}
	*s.backlog = 0
	return errMoving
}
