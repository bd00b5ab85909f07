package client

import (
	"cmp"
	"context"
	"errors"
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

// A call is one attempt at a request.
type call[T any] func(context.Context, *conn) (T, error)

// query makes a call that changes nothing, and that a node answers within a second or two.
func query[T any](ctx context.Context, c *Client, call call[T]) (T, error) {
	return retryCall(ctx, c, func(ctx context.Context, to *conn, retry retrier) (T, error) {
		return watched(ctx, to, stretch(2*silence, retry.timeouts), call)
	})
}

// change makes a call that changes something, and that may rightly be slow.
func change[T any](ctx context.Context, c *Client, call call[T]) (T, error) {
	return changeAfter(ctx, c, nil, call)
}

// changeAfter is [change] for a caller whom a node has just answered. That node needs no probe before the first attempt.
func changeAfter[T any](ctx context.Context, c *Client, answered *conn, send call[T]) (T, error) {
	unanswered := false
	call := func(ctx context.Context, to *conn) (T, error) {
		value, err := send(ctx, to)
		if early, ok := err.(unsent); ok {
			return value, early.error
		}
		unanswered = unanswered || err != nil && final(err) == nil && !errors.Is(api.AsError(err), ErrRefused)
		return value, err
	}
	value, err := retryCall(ctx, c, func(ctx context.Context, to *conn, retry retrier) (none T, _ error) {
		// A frozen node would act on the request whenever it woke, so look first. One that says that it is
		// cut off gets the request only once all have been tried: the call may be the one that mends the cluster.
		lastResort := false
		if to != answered {
			serving, err := watched(ctx, to, silence, probe)
			if err != nil {
				return none, err
			} else if !serving && retry.failures+retry.timeouts < len(c.nodes.all)-1 {
				return none, errCutOff
			}
			lastResort = !serving
		}
		answered = nil
		patience := stretch(stall, retry.timeouts)
		if ctx.Value(lengthyKey{}) != nil {
			return whileServing(ctx, to, patience, lastResort, call)
		}
		return watched(ctx, to, patience, call)
	})
	if unanswered {
		err = afterUnanswered(err)
	}
	return value, err
}

// unsent is the error of an attempt that failed before it sent the change.
type unsent struct{ error }

// afterUnanswered is the error of a change of which an attempt had no answer. A node that turns the caller away speaks only for the last.
func afterUnanswered(err error) error {
	if errors.Is(err, ErrUnauthenticated) || errors.Is(err, ErrForbidden) {
		return unknownOutcome(err)
	}
	return err
}

type lengthyKey struct{}

// lengthy marks a change that takes as long as its segments are many, large or slow to reach. Every attempt begins anew, so none may be cut short.
func lengthy(ctx context.Context) context.Context { return context.WithValue(ctx, lengthyKey{}, true) }

// whileServing makes one attempt, which goes on for as long as the node says that it is serving. A node
// that is the last resort need only answer, since none serves when half of them are gone.
func whileServing[T any](ctx context.Context, to *conn, every time.Duration, lastResort bool, call call[T]) (T, error) {
	var probing sync.WaitGroup
	defer probing.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	probing.Go(func() {
		for sleep(ctx, every) {
			if serving, err := watched(ctx, to, silence, probe); err != nil || !serving && !lastResort {
				cancel(cmp.Or[error](err, errStalled))
			}
		}
	})
	return watched(ctx, to, 365*24*time.Hour, call)
}

// probe asks whether a node is serving. Any other answer of the node's own will do as well.
func probe(ctx context.Context, to *conn) (serving bool, _ error) {
	health, err := grpc_health_v1.NewHealthClient(to).Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: api.Log_ServiceDesc.ServiceName})
	if err != nil && final(err) == nil && status.Code(err) != codes.NotFound {
		return false, err
	}
	return health.GetStatus() != grpc_health_v1.HealthCheckResponse_NOT_SERVING, nil
}

// watched makes one attempt under a watchdog.
func watched[T any](ctx context.Context, to *conn, timeout time.Duration, call call[T]) (T, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	dog := watchdog{conn: to, cancel: cancel}
	dog.start(timeout)
	value, err := call(ctx, to)
	dog.stop()
	if err == nil || final(err) != nil {
		to.hear(nil)
		return value, err
	}
	return value, reason(ctx, err)
}

// retryCall makes attempts at the active node, one at a time, until one has a final answer.
func retryCall[T any](ctx context.Context, c *Client, attempt func(context.Context, *conn, retrier) (T, error)) (T, error) {
	var (
		none  T
		retry retrier
	)
	for first := true; ; first = false {
		to, err := c.router.acquire(ctx)
		switch {
		case ctx.Err() != nil:
			return none, c.gaveUp(ctx)
		case err != nil && !first && !errors.Is(err, ErrUnauthenticated): // Then no node has had the request.
			return none, unknownOutcome(err)
		case err != nil:
			return none, err
		}
		value, err := attempt(ctx, to, retry)
		switch {
		case err == nil:
			retry.succeeded(&c.nodes.retries)
			return value, nil
		case expired(ctx):
			return none, c.gaveUp(ctx)
		case final(err) != nil:
			return none, final(err)
		case !retry.await(ctx, &c.nodes.retries, retry.failed(to, err)):
			return none, c.gaveUp(ctx)
		}
	}
}

// expired reports whether ctx is over. A node may report the deadline a moment
// before the context does, and is not to blame for it.
func expired(ctx context.Context) bool {
	if deadline, ok := ctx.Deadline(); ok && !time.Now().Before(deadline) {
		<-ctx.Done()
	}
	return ctx.Err() != nil
}
