package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/api"
)

// final returns err as the caller should see it, or nil if it is worth a retry.
func final(err error) *api.Error {
	e := api.AsError(err)
	if !e.Retryable() {
		return e
	}
	// These come without details from gRPC itself, or from a proxy.
	switch status.Code(err) {
	case codes.Unauthenticated:
		return api.Errorf(api.Error_UNAUTHENTICATED, "%v", e)
	case codes.PermissionDenied:
		return api.Errorf(api.Error_FORBIDDEN, "%v", e)
	case codes.Unimplemented:
		return api.Errorf(api.Error_INVALID, "the endpoint does not serve this call: %v", e)
	}
	return nil
}

// query makes a call that changes nothing. When a node is slow it asks another
// as well, and takes the first answer.
func query[T any](ctx context.Context, c *Client, call func(context.Context, *conn) (T, error)) (T, error) {
	return queryWithin(ctx, c, unhurried, call)
}

// An asking is one node's part in a query.
type asking struct {
	*conn
	began time.Time // less what earlier calls had waited for the same silence
	heard uint64    // the connection's count then
}

// queryWithin is [query] for a call whose answer is owed after a given time.
func queryWithin[T any](ctx context.Context, c *Client, owedAfter time.Duration, call func(context.Context, *conn) (T, error)) (T, error) {
	type result struct {
		from  *conn
		value T
		err   error
	}
	var (
		none    T
		ns      = c.nodes
		retry   retrier
		asked   []asking // and not yet heard from, oldest first
		results = make(chan result, len(ns.all))
	)
	attempts, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for _, a := range asked {
			if ctx.Err() != nil {
				a.wasSilent(time.Since(a.began), a.heard)
			}
			a.release()
		}
	}()
	next := time.NewTimer(0)
	defer next.Stop()
	for {
		select {
		case <-ctx.Done():
			return none, c.gaveUp(ctx)

		case <-next.C:
			if len(asked) == len(ns.all) {
				continue
			}
			if len(asked) > 0 && !asked[0].mayAskAnother() {
				next.Reset(backoff(longestBackoff))
				continue
			}
			if wait := retry.delay(&ns.retries); wait > 0 {
				next.Reset(wait)
				continue
			}
			to, err := ns.acquire(nodesOf(asked)...)
			if err != nil {
				return none, err
			}
			owed, silent, margin := to.owedAfter(owedAfter), to.silentFor(), ns.currentMargin()
			asked = append(asked, asking{to, time.Now().Add(-silent), to.heard.Load()})
			next.Reset(max(ns.stretch(owed+margin, len(asked)-1)-silent, margin/ticksPerMargin))
			limit := min(ns.stretch(ns.stall, retry.timeouts), 4*ns.stall)
			go func() {
				attempt, cancel := to.attempt(attempts)
				defer cancel(nil)
				defer time.AfterFunc(limit, func() { cancel(errStalled) }).Stop()
				value, err := call(attempt, to)
				if err != nil {
					err = reason(attempt, err)
				}
				results <- result{to, value, err}
			}()

		case r := <-results:
			i := slices.IndexFunc(asked, func(a asking) bool { return a.conn == r.from })
			if r.err == nil {
				r.from.hear(0) // A query also waits out a pause of the log, which says nothing of how silent a node may be.
				for _, overtaken := range asked[:i] {
					overtaken.overtakenBy(r.from)
				}
				retry.succeeded(&ns.retries)
				return r.value, nil
			}
			if expired(ctx) {
				return none, c.gaveUp(ctx)
			}
			if e := final(r.err); e != nil {
				r.from.hear(0)
				return none, e
			}
			next.Reset(retry.failed(r.from, r.err))
			asked = slices.Delete(asked, i, i+1)
			r.from.release()
		}
	}
}

// overtakenBy sends later calls elsewhere. If the node has answered no call since it was asked, the streams leave too.
func (a asking) overtakenBy(winner *conn) {
	if a.conn.heard.Load() == a.heard {
		a.leave(errOvertaken, winner)
	} else {
		a.fail(errStalled)
	}
}

func nodesOf(conns []asking) []*node {
	var nodes []*node
	for _, c := range conns {
		nodes = append(nodes, c.node)
	}
	return nodes
}

// expired reports whether ctx is over. A node may report the deadline a moment
// before the context does, and is not to blame for it.
func expired(ctx context.Context) bool {
	if deadline, ok := ctx.Deadline(); ok && !time.Now().Before(deadline) {
		<-ctx.Done()
	}
	return ctx.Err() != nil
}

// change makes a call that changes something, at one node at a time. Such a
// call may rightly be slow, so the node's life is judged by probes beside it.
func change[T any](ctx context.Context, c *Client, call func(context.Context, *conn) (T, error)) (T, error) {
	return changeAfter(ctx, c, nil, call)
}

// changeAfter is [change] for a caller whom a node has just answered. That node needs no probe before the first attempt.
func changeAfter[T any](ctx context.Context, c *Client, answered *conn, call func(context.Context, *conn) (T, error)) (T, error) {
	var (
		none  T
		retry retrier
	)
	for first := true; ; first = false {
		to, err := c.nodes.acquire()
		if err != nil {
			if !first && !errors.Is(err, ErrUnauthenticated) { // Then no node has had the request.
				err = inDoubt(err)
			}
			return none, err
		}
		value, err := changeAt(ctx, to, retry, first && to == answered, call)
		if err == nil || expired(ctx) || final(err) != nil {
			to.release()
			switch {
			case err == nil:
				retry.succeeded(&c.nodes.retries)
				return value, nil
			case ctx.Err() != nil:
				return none, c.gaveUp(ctx)
			}
			return none, final(err)
		}
		wait := retry.failed(to, err)
		to.release()
		if !retry.await(ctx, &c.nodes.retries, wait) {
			return none, c.gaveUp(ctx)
		}
	}
}

func changeAt[T any](ctx context.Context, to *conn, retry retrier, alive bool, call func(context.Context, *conn) (T, error)) (value T, err error) {
	ns, timeouts := to.nodes, retry.timeouts
	// A frozen node would act on the request whenever it woke, so look first. One that says that it is
	// cut off gets the request only once all have been tried: the call may be the one that mends the cluster.
	if !alive {
		if err := to.probe(ctx, timeouts); err != nil && (err != errNotServing || retry.failures+timeouts < len(ns.all)-1) {
			return value, err
		}
	}
	var probing sync.WaitGroup
	defer probing.Wait()
	attempt, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(ns.stretch(2*ns.stall, timeouts), func() { cancel(errStalled) }).Stop()
	probing.Go(func() {
		for sleep(attempt, ns.probeTimeout(0)) {
			if err := to.probe(attempt, timeouts); err == errSilent {
				cancel(err)
			}
		}
	})
	if value, err = call(attempt, to); err != nil {
		err = reason(attempt, err)
	}
	return value, err
}

// A probing is one check of a node, which any number of calls may be waiting for.
type probing struct {
	done chan struct{}
	err  error
}

// probe checks that the node is alive and serving. Calls share the check that is under way: a process that
// moves thousands of cursors would otherwise slow the node down with checks, and so send more.
func (c *conn) probe(ctx context.Context, timeouts int) error {
	c.mu.Lock()
	p := c.probing
	if p == nil {
		p = &probing{done: make(chan struct{})}
		c.probing = p
		go func() { // It ends when the node answers or is found silent.
			p.err = c.check(timeouts)
			c.mu.Lock()
			c.probing = nil
			c.mu.Unlock()
			close(p.done)
		}()
	}
	c.mu.Unlock()
	select {
	case <-p.done:
		return p.err
	case <-ctx.Done():
		return reason(ctx, ctx.Err())
	}
}

// check asks for a sign of life. Any answer of the node's own will do, but for that it is not serving.
func (c *conn) check(timeouts int) error {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	var ticks atomic.Int64 // As for a watchdog, a pause of this process counts as one.
	tick := c.nodes.probeTimeout(timeouts) / ticksPerMargin
	go func() {
		for sleep(ctx, tick) && ticks.Add(1) < ticksPerMargin {
		}
		cancel(errSilent)
	}()
	began, owed := time.Now(), c.owedAfter(api.FirstHeartbeat)
	health, err := grpc_health_v1.NewHealthClient(c).Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: api.Log_ServiceDesc.ServiceName})
	if err != nil && final(err) == nil && status.Code(err) != codes.NotFound {
		return reason(ctx, err)
	}
	c.hear(min(time.Since(began), time.Duration(ticks.Load()+1)*tick) - owed)
	if health.GetStatus() == grpc_health_v1.HealthCheckResponse_NOT_SERVING {
		return errNotServing
	}
	return nil
}
