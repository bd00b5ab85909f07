package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

const (
	// Silence is how long a cluster may answer nothing before it counts as down.
	// It outlasts an election.
	Silence = time.Second
	// retryPause spaces out reads that a member fails at once.
	retryPause = 5 * time.Millisecond
)

var (
	errClosed = errors.New("the etcd client is closed, or has no endpoints")
	errLost   = errors.New("etcd lost its leader, or a member, during a write")
)

// Refused reports whether etcd turned a request down, so that asking again at
// once would not help: it is too large, its revision is compacted, or etcd is full.
func Refused(err error) bool {
	switch status.Code(err) {
	case codes.InvalidArgument, codes.OutOfRange, codes.ResourceExhausted, codes.PermissionDenied, codes.Unauthenticated:
		return true
	}
	return false
}

type outcome[T any] struct {
	answer T
	route  *route
	err    error
}

// race asks the first route and, each time that the hedge delay passes, one more.
// The first answer wins. The request must be harmless to repeat. That delay and
// the time to give up both stretch by work, for a request known to be long.
func race[T any](ctx context.Context, c *Client, routes []*route, work time.Duration, ask request[T]) outcome[T] {
	if len(routes) == 0 {
		return outcome[T]{err: errClosed}
	}
	hedgeDelay := c.pace.Limit() + work
	ctx, cancel := context.WithTimeout(ctx, c.Slowdown.Allow(Silence)+10*work)
	defer cancel()

	outcomes := make(chan outcome[T])
	persist := func(r *route) {
		for pause := retryPause; ; pause = min(2*pause, 10*retryPause) {
			began := time.Now()
			answer, err := ask.on(ctx, r)
			if err == nil && work == 0 {
				c.pace.Observe(time.Since(began))
			}
			select {
			case outcomes <- outcome[T]{answer, r, err}:
			case <-ctx.Done():
			}
			if err == nil || !sleep.For(ctx, pause) {
				return
			}
		}
	}

	cause := context.DeadlineExceeded
	next := time.NewTimer(hedgeDelay)
	defer next.Stop()
	for started, more := 0, true; ; {
		if more && started < len(routes) {
			go persist(routes[started])
			started++
			next.Reset(hedgeDelay)
		}
		select {
		case <-next.C:
			more = true
		case o := <-outcomes:
			if o.err == nil || Refused(o.err) {
				for i := 0; routes[i] != o.route; i++ {
					c.demote(routes[i])
				}
				return o
			}
			cause, more = o.err, o.route == routes[started-1]
		case <-ctx.Done():
			return outcome[T]{err: fmt.Errorf("no member of etcd answers for a majority: %w", cause)}
		case <-c.closed.Done():
			return outcome[T]{err: errClosed}
		}
	}
}

// Read makes a linearizable read, and rides out an election or the loss of a
// member. Work is how much longer than a small read it should be expected to take.
func (c *Client) Read(ctx context.Context, read *pb.RangeRequest, work time.Duration) (*pb.RangeResponse, error) {
	o := c.read(ctx, c.routes(), read, work)
	return o.answer, o.err
}

// ReadImmutable reads keys that are written in order and never change. It takes any member's word
// for the keys that it has, and so works without a majority. Only an empty answer is linearizable.
func (c *Client) ReadImmutable(ctx context.Context, from, to []byte, work time.Duration) (*pb.RangeResponse, error) {
	o := race(ctx, c, c.routes(), work, func(ctx context.Context, r *route) (*pb.RangeResponse, error) {
		found, err := r.kv.Range(ctx, &pb.RangeRequest{Key: from, RangeEnd: to, Serializable: true})
		if err == nil && len(found.Kvs) == 0 {
			// The member may be behind. If it has no majority to ask, this waits, and the next member gets its turn.
			found, err = r.kv.Range(ctx, &pb.RangeRequest{Key: from, RangeEnd: to})
		}
		if err == nil {
			found.Kvs, err = c.intact(r, found.Header, found.Kvs)
		}
		return found, err
	})
	return o.answer, o.err
}

// ErrSilent means that a member which is not known to be down has not answered in time.
var ErrSilent = errors.New("a member of etcd may be up, and does not answer: wait for it, or stop its node")

// ReadRemains is [Client.ReadImmutable] for a cluster that has lost its majority. It asks all members
// at once, and takes the first answer that has any key. An empty answer says only that none of those
// which can be reached has one. It fails if none answers, and with [ErrSilent] if one is silent
// whose endpoint is not among the absent.
func (c *Client) ReadRemains(ctx context.Context, from, to []byte, absent []string) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Slowdown.Allow(Silence))
	defer cancel()
	ask := request[*pb.RangeResponse](func(ctx context.Context, r *route) (*pb.RangeResponse, error) {
		found, err := r.kv.Range(ctx, &pb.RangeRequest{Key: from, RangeEnd: to, Serializable: true})
		if err == nil {
			found.Kvs, err = c.intact(r, found.Header, found.Kvs)
		}
		return found, err
	})
	routes := c.routes()
	outcomes := make(chan outcome[*pb.RangeResponse], len(routes))
	for _, r := range routes {
		go func() {
			answer, err := ask.on(ctx, r)
			outcomes <- outcome[*pb.RangeResponse]{answer, r, err}
		}()
	}
	var empty *pb.RangeResponse
	cause, silent := errClosed, slices.Clone(routes)
	for range routes {
		select {
		case o := <-outcomes:
			if o.err == nil || ctx.Err() == nil && status.Code(o.err) != codes.DeadlineExceeded {
				silent = slices.DeleteFunc(silent, func(r *route) bool { return r == o.route })
			}
			if o.err != nil {
				cause = o.err
			} else if empty = o.answer; len(o.answer.Kvs) > 0 {
				return o.answer, nil
			}
		case <-ctx.Done():
		}
	}
	if slices.ContainsFunc(silent, func(r *route) bool { return !slices.Contains(absent, r.endpoint) }) {
		return nil, ErrSilent
	} else if empty == nil {
		return nil, fmt.Errorf("no member of etcd answers with those keys: %w", cmp.Or(ctx.Err(), cause))
	}
	return empty, nil
}

func (c *Client) read(ctx context.Context, routes []*route, read *pb.RangeRequest, work time.Duration) outcome[*pb.RangeResponse] {
	o := race(ctx, c, routes, work, func(ctx context.Context, r *route) (*pb.RangeResponse, error) {
		found, err := c.guard.Load().read(ctx, r, read)
		if err == nil {
			found.Kvs, err = c.intact(r, found.Header, found.Kvs)
		}
		return found, err
	})
	c.noteTerm(o.answer.GetHeader().GetRaftTerm())
	return o
}

// ProbeRequest is the least that needs a leader and a majority.
func ProbeRequest() *pb.RangeRequest { return &pb.RangeRequest{Key: []byte{0}, CountOnly: true} }

// probe finds the first of routes that is in touch with a majority.
func (c *Client) probe(ctx context.Context, routes []*route) outcome[*pb.RangeResponse] {
	read := ProbeRequest()
	read.Key = append([]byte(c.keyPrefix), read.Key...)
	return c.read(ctx, routes, read, 0)
}

// Write sends txn once. After an error it may have been applied, or be later still.
//
// A write that is slow to be answered is given up as soon as probes suggest that
// it was lost, which is also the moment from which a second try would succeed.
func (c *Client) Write(ctx context.Context, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	routes := c.routes()
	if len(routes) == 0 {
		return nil, errClosed
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	term := c.noteTerm(0)
	outcomes := make(chan outcome[*pb.TxnResponse], 2)
	go func() {
		write := request[*pb.TxnResponse](func(ctx context.Context, r *route) (*pb.TxnResponse, error) {
			return r.kv.Txn(ctx, txn)
		})
		answer, err := write.on(ctx, routes[0])
		if err != nil && !Refused(err) && ctx.Err() == nil {
			c.demote(routes[0])
		}
		outcomes <- outcome[*pb.TxnResponse]{answer: answer, err: err}
	}()
	go func() { outcomes <- outcome[*pb.TxnResponse]{err: c.awaitLoss(ctx, routes, term)} }()
	o := <-outcomes
	c.noteTerm(o.answer.GetHeader().GetRaftTerm())
	return o.answer, o.err
}

// awaitLoss returns once a write that went to routes[0] in the given term looks
// lost: the term is over, or another member answers sooner, or none does.
func (c *Client) awaitLoss(ctx context.Context, routes []*route, term uint64) error {
	for sleep.For(ctx, c.pace.Limit()) {
		o := c.probe(ctx, routes)
		if o.err != nil {
			return o.err
		}
		if term == 0 {
			term = o.answer.Header.RaftTerm
		}
		if o.route != routes[0] || o.answer.Header.RaftTerm > term {
			// If everything was merely stalled, the answer is just behind.
			sleep.For(ctx, c.Slowdown.Stretch(c.pace.Limit()))
			return errLost
		}
	}
	return ctx.Err()
}

// Leader names the cluster's leader, or is empty if no majority answers.
func (c *Client) Leader(ctx context.Context) string {
	o := c.probe(ctx, c.routes())
	if o.err != nil {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, Silence)
	defer cancel()
	name, _ := o.route.leader(ctx)
	return name
}
