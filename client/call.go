package client

import (
	"context"
	"errors"
	"slices"
	"sync"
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
	type result struct {
		from  *conn
		value T
		err   error
	}
	var (
		none    T
		ns      = c.nodes
		retry   retrier
		asked   []*conn // and not yet heard from, oldest first
		results = make(chan result, len(ns.all))
	)
	attempts, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for _, to := range asked {
			to.release()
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
			if wait := retry.delay(&c.retries); wait > 0 {
				next.Reset(wait)
				continue
			}
			to, err := ns.acquire(nodesOf(asked)...)
			if err != nil {
				return none, err
			}
			limit := min(ns.patience(ns.stall, retry.timeouts), 4*ns.stall)
			go func() {
				attempt, cancel := context.WithCancelCause(attempts)
				defer cancel(nil)
				defer time.AfterFunc(limit, func() { cancel(errStalled) }).Stop()
				value, err := call(attempt, to)
				if err != nil {
					err = reason(attempt, err)
				}
				results <- result{to, value, err}
			}()
			next.Reset(ns.patience(ns.silence, len(asked)))
			asked = append(asked, to)

		case r := <-results:
			if r.err == nil {
				for _, overtaken := range asked[:slices.Index(asked, r.from)] {
					overtaken.fail(errStalled)
				}
				retry.succeeded(&c.retries)
				return r.value, nil
			}
			if expired(ctx) {
				return none, c.gaveUp(ctx)
			}
			if e := final(r.err); e != nil {
				return none, e
			}
			next.Reset(retry.failed(r.from, r.err))
			i := slices.Index(asked, r.from)
			asked = slices.Delete(asked, i, i+1)
			r.from.release()
		}
	}
}

func nodesOf(conns []*conn) []*node {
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
		value, err := changeAt(ctx, to, retry.timeouts, call)
		if err == nil || expired(ctx) || final(err) != nil {
			to.release()
			switch {
			case err == nil:
				retry.succeeded(&c.retries)
				return value, nil
			case ctx.Err() != nil:
				return none, c.gaveUp(ctx)
			}
			return none, final(err)
		}
		wait := retry.failed(to, err)
		to.release()
		if !retry.await(ctx, &c.retries, wait) {
			return none, c.gaveUp(ctx)
		}
	}
}

func changeAt[T any](ctx context.Context, to *conn, timeouts int, call func(context.Context, *conn) (T, error)) (value T, err error) {
	// A frozen node would act on the request whenever it woke, so look first.
	if err := to.probe(ctx, timeouts); err != nil {
		return value, err
	}
	ns := to.nodes
	var probing sync.WaitGroup
	defer probing.Wait()
	attempt, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(ns.patience(2*ns.stall, timeouts), func() { cancel(errStalled) }).Stop()
	probing.Go(func() {
		for sleep(attempt, ns.silence) {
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

// probe checks that the node is alive. Calls share the check that is under way: a process that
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

// check asks for a sign of life. Any answer of the node's own will do.
func (c *conn) check(timeouts int) error {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	dog := watchdog{cancel: cancel}
	dog.start(c.nodes.patience(c.nodes.silence, timeouts))
	_, err := grpc_health_v1.NewHealthClient(c).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	took := dog.stop()
	if err != nil && final(err) == nil {
		return reason(ctx, err)
	}
	c.nodes.observe(took)
	return nil
}
