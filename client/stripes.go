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

// A stripedRead carries out a [stripe.Schedule].
//
// It is only a faster way to the same entries, and leaves all else to the single stream, which it returns to when the log goes quiet,
// the cluster is in trouble, or any stripe meets a status such as LOST. So no status can overtake the entries before it.
type stripedRead struct {
	*reader
	schedule *stripe.Schedule[*readResponse]
	// conns keeps each server's connection open between its stripes.
	conns    map[string]*conn
	arrivals chan arrival
	workers  sync.WaitGroup
	used     sync.Pool // of *readResponse
}

// An arrival is a response to a request, or the error that ended it.
type arrival struct {
	request  *stripe.Request
	response *readResponse
	err      error
}

// readStripes returns nil if the read is over, and otherwise errSwitch.
func (r *reader) readStripes(ctx context.Context, home *node, advice stripe.Advice) error {
	s := &stripedRead{reader: r, conns: map[string]*conn{}, arrivals: make(chan arrival, 32)}
	known := func(endpoint string) bool { return r.log.client.nodes.find(endpoint) != nil }
	s.schedule = stripe.New[*readResponse](r.next, r.to, advice, home.endpoint, known)
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		s.workers.Wait()
		for _, c := range s.conns {
			c.close()
		}
	}()
	tick := time.NewTicker(stripe.Tick)
	defer tick.Stop()

	for ctx.Err() == nil && !s.schedule.Over() {
		for _, request := range s.schedule.Deal() {
			s.start(ctx, request)
		}
		if response, ok := s.schedule.Next(); ok {
			if response.after != r.after && response.after != 0 && r.after != 0 {
				return errSwitch // The stripe may be of another history, which the single stream finds out.
			}
			r.next, r.after = r.next+uint64(len(response.Entries)), response.SegmentID
			if more := r.yield(response.Chunk, nil); !more || r.next >= r.to {
				return nil
			}
			s.recycle(response)
			if len(s.arrivals) == 0 {
				continue
			}
		}
		began, idle := time.Now(), len(s.arrivals) == 0
		select {
		case a := <-s.arrivals:
			if a.err != nil && final(a.err) != nil {
				return errSwitch
			}
			s.take(a)
		case <-tick.C:
		}
		if idle {
			s.schedule.Waited(time.Since(began))
		}
	}
	return errSwitch
}

func (s *stripedRead) take(a arrival) {
	if a.err != nil {
		s.schedule.Failed(a.request)
		return
	}
	if advice := a.response.stripes; advice != nil {
		s.schedule.Advise(*advice)
	}
	entries := a.response.Entries
	kept := len(entries) > 0 && s.schedule.Got(a.request, a.response, len(entries), encodedSize(entries))
	if !kept {
		s.recycle(a.response)
	}
}

func (s *stripedRead) recycle(response *readResponse) {
	if response.borrow {
		response.free()
		s.used.Put(response)
	}
}

func (s *stripedRead) start(ctx context.Context, request *stripe.Request) {
	attempt, cancel := context.WithCancel(ctx)
	request.Cancel = cancel
	from := s.connect(request.Node)
	deliver := func(a arrival) {
		select {
		case s.arrivals <- a:
		case <-ctx.Done():
		}
	}
	s.workers.Go(func() {
		defer cancel()
		if err := s.fetch(attempt, from, request, deliver); err != nil {
			deliver(arrival{request: request, err: err})
		}
	})
}

func (s *stripedRead) connect(endpoint string) *conn {
	if s.conns[endpoint] == nil {
		ns := s.log.client.nodes
		c := ns.connect(ns.find(endpoint), nil)
		// The client's other connections are made one at a time, and one to a frozen server would hold up its writers
		// and the hedges. The schedule bounds these instead, and leaves a node alone for a while once it has failed.
		c.direct.Attempt = nil
		s.conns[endpoint] = c
	}
	return s.conns[endpoint]
}

// fetch reads one stripe. It has no watchdog, since the schedule notices a silent node by the others' progress.
func (s *stripedRead) fetch(ctx context.Context, from *conn, request *stripe.Request, deliver func(arrival)) error {
	stream, err := api.NewLogClient(from).Read(ctx, &api.ReadRequest{
		Log: s.log.name, LogId: s.response.logID, From: &request.From, To: &request.To, Follow: true, Stripe: true, AfterSegmentId: new(uint64),
	})
	if err != nil {
		return err
	}
	var after uint64
	for next := request.From; next < request.To; {
		response, _ := s.used.Get().(*readResponse)
		if response == nil {
			response = &readResponse{borrow: s.response.borrow}
		}
		if err := stream.RecvMsg(response); err != nil {
			return err
		}
		// A stripe that began beyond the tail was not told what precedes it. That is its own segment, except at a handover.
		response.after, after = cmp.Or(after, response.SegmentID), cmp.Or(response.SegmentID, after)
		count := uint64(len(response.Entries))
		if response.Position != next || count > request.To-next || !response.described() {
			return fmt.Errorf("the node sent a malformed chunk at position %d of a stripe", next)
		}
		next += count
		deliver(arrival{request: request, response: response})
	}
	_ = stream.RecvMsg(new(readResponse)) // The connection serves another stripe only once the status has been read.
	return nil
}
