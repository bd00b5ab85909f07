package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/stripe"
)

// errSwitch means that a read goes on at once in the other way: by stripes, or by one stream.
var errSwitch = errors.New("the read changes between one stream and stripes")

// A stripedRead carries out a [stripe.Schedule], with a goroutine for each request.
//
// It is only a faster way to the same entries, and leaves all else to the single stream, which it returns to when the log goes quiet,
// the cluster is in trouble, or any share meets a status such as LOST. So no status can overtake the entries before it.
type stripedRead struct {
	*reader
	// home is the node of the single stream.
	home *node
	// conns keeps each server's connections open from one segment to the next.
	conns   map[string]*conn
	workers sync.WaitGroup
	used    sync.Pool // of *readResponse
	// news wakes the reader. A chunk that comes before it is due wakes nobody.
	news chan struct{}

	mu       sync.Mutex
	schedule *stripe.Schedule[*readResponse]
	// found is how many of the schedule's servers the client had among its endpoints, when it last looked.
	found int
	// room wakes the requests that were full.
	room sync.Cond
	// stopped is set once the read must go on by one stream.
	stopped bool
}

type shareRequest = stripe.Request[*readResponse]

// readStripes returns nil if the read is over, and otherwise errSwitch.
func (r *reader) readStripes(ctx context.Context, home *node, advice stripe.Advice) error {
	nodes := r.log.client.nodes
	s := &stripedRead{reader: r, home: home, found: nodes.locate(advice.Servers...), conns: map[string]*conn{}, news: make(chan struct{}, 1)}
	s.room.L = &s.mu
	zone := ""
	if nodes.inOrder {
		zone = advice.Zone
	}
	s.schedule = stripe.New[*readResponse](r.next, advice, nodes.knownAs(home), zone, func(endpoint string) bool { return nodes.find(endpoint) != nil })
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		s.update(func() { s.stopped = true })
		s.room.Broadcast()
		s.workers.Wait()
		for _, c := range s.conns {
			c.close()
		}
	}()
	tick := time.NewTicker(stripe.Tick)
	defer tick.Stop()

	for waited := time.Duration(0); ctx.Err() == nil; {
		response, over := s.advance(ctx, waited)
		if over {
			break
		} else if response == nil {
			began := time.Now()
			select {
			case <-s.news:
			case <-tick.C:
			}
			waited = time.Since(began)
			continue
		}
		r.next, r.after, waited = response.Next(), response.SegmentID, 0
		if more := r.yield(response.Chunk, nil); !more || r.next >= r.to {
			return nil
		}
		if response.borrow {
			response.free()
			s.used.Put(response)
		}
	}
	return errSwitch
}

// advance starts the requests that the schedule wants, and returns the response that is due if it has come.
func (s *stripedRead) advance(ctx context.Context, waited time.Duration) (_ *readResponse, over bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.room.Broadcast()
	if waited > 0 {
		s.schedule.Waited(waited)
		if found := s.log.client.nodes.locate(s.schedule.Servers()...); found != s.found {
			s.found = found
			s.schedule.Reconsider()
		}
	}
	for _, request := range s.schedule.Deal() {
		s.start(ctx, request)
	}
	if chunk, ok := s.schedule.Next(); ok {
		chunk.Entries.skip(chunk.Skip)
		return chunk.Entries, false
	}
	return nil, s.stopped || s.schedule.Over()
}

// update changes the schedule, and wakes the reader.
func (s *stripedRead) update(change func()) {
	s.mu.Lock()
	change()
	s.mu.Unlock()
	s.wake()
}

func (s *stripedRead) wake() {
	select {
	case s.news <- struct{}{}:
	default:
	}
}

func (s *stripedRead) start(ctx context.Context, request *shareRequest) {
	attempt, cancel := context.WithCancel(ctx)
	request.Cancel = func(ending bool) {
		if ending {
			time.AfterFunc(linger, cancel) // A connection serves another share only once the status has been read.
		} else {
			cancel()
		}
	}
	from, wanted := s.connect(request.Node), &api.ReadRequest{
		Log: s.log.name, LogId: s.response.logID, From: &request.From, To: new(s.to), Follow: true, AfterSegmentId: new(s.after),
		Tags: s.tags, KnowsTags: true, AcceptsZstd: true, Stripe: true, Share: &api.Share{Batches: request.Share.Batches, Slots: request.Share.Slots},
	}
	s.workers.Go(func() {
		defer cancel()
		err := s.fetch(attempt, from, wanted, request)
		if attempt.Err() == nil && err != nil {
			s.update(func() {
				s.stopped = s.stopped || final(err) != nil
				s.schedule.Failed(request)
			})
		}
	})
}

func (s *stripedRead) connect(endpoint string) *conn {
	if s.conns[endpoint] == nil {
		ns := s.log.client.nodes
		c := ns.connect(cmp.Or(ns.find(endpoint), s.home), nil) // The endpoint may have turned out to be a load balancer's.
		// The client's other connections are made one at a time, and one to a frozen server would hold up its writers
		// and the other servers. The schedule bounds these instead, and leaves a node alone for a while once it has failed.
		c.direct.Attempt = nil
		s.conns[endpoint] = c
	}
	return s.conns[endpoint]
}

// fetch reads one share. It has no watchdog, since the schedule notices a silent node by the others' progress.
func (s *stripedRead) fetch(ctx context.Context, from *conn, wanted *api.ReadRequest, request *shareRequest) error {
	stream, err := api.NewLogClient(from).Read(ctx, wanted)
	if err != nil {
		return err
	}
	for {
		response, _ := s.used.Get().(*readResponse)
		if response == nil {
			response = &readResponse{borrow: s.response.borrow}
		}
		response.end = 0
		if err := stream.RecvMsg(response); err != nil {
			return err
		}
		if !response.described() || response.filtered != (s.tags != nil) || response.Next() < response.Position || response.Next() > wanted.GetTo() {
			return fmt.Errorf("the node sent a malformed chunk at position %d of a share", response.Position)
		}
		if ended := s.take(request, response); ended {
			_ = stream.RecvMsg(new(readResponse))
			return nil
		}
	}
}

// take gives a response to the schedule, and waits until there is room for another. It reports whether the share has ended.
func (s *stripedRead) take(request *shareRequest, response *readResponse) (ended bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if response.stripes != nil {
		s.schedule.Advise(*response.stripes)
	}
	if response.Next() == response.Position {
		if response.end != 0 {
			s.schedule.Ended(request, response.end)
			s.wake()
		}
		return response.end != 0
	}
	if due := s.schedule.Got(request, stripe.Chunk[*readResponse]{
		Entries: response, Position: response.Position, Count: response.Next() - response.Position, Bytes: response.size(),
		Segment: response.SegmentID, NextSlot: int(response.nextSlot % stripe.Slots),
	}); due {
		s.wake()
	}
	for request.Full() && !s.stopped {
		s.room.Wait()
	}
	return false
}
