package client

import (
	"context"
	"math/rand/v2"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
)

// An import keeps this much unanswered, which carries 150 MB a second over a round trip of 400 ms.
const (
	importWindowBytes    = 64 << 20
	importWindowRequests = 1024
)

// CreateStandby is [Client.CreateLog] for a log that takes only [Log.Import] until [Log.Promote].
func (c *Client) CreateStandby(ctx context.Context, name string, source *api.Source, layout *api.Layout, options ...ChangeOption) error {
	request := &api.CreateLogRequest{Log: name, Source: source, Layout: layout, RequestId: rand.Uint64() | 1, Confirmed: confirmed(options)}
	_, err := changeCluster(ctx, c, func(ctx context.Context, to *conn, a *api.Attempt) (*api.CreateLogResponse, error) {
		// An older node would ignore the source, and make an ordinary log.
		if err := requireRelease2(ctx, to, "hold a copy of a log"); err != nil {
			return nil, err
		} else if err := requireLayout(ctx, to, layout); err != nil {
			return nil, err
		}
		request.Attempt = a
		return api.NewAdminClient(to).CreateLog(ctx, request)
	})
	return err
}

// Promote ends a standby's imports for good, lets it take appends, and returns the position of its first. It is no
// error if the log has been promoted already. Unless expectTail is nil, it fails with [ErrWrongTail] at any other position.
//
// Promote does not reach the source, so a standby that follows one needs [Confirmed]. Unless the
// source is lost, first call [Log.Stop] there, wait until the standby has that tail, and expect it.
func (l *Log) Promote(ctx context.Context, expectTail *uint64, options ...ChangeOption) (uint64, error) {
	response, err := changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64, a *api.Attempt) (*api.PromoteResponse, error) {
		return api.NewLogClient(to).Promote(ctx, &api.PromoteRequest{Log: l.name, LogId: id, Attempt: a, ExpectTail: expectTail, Confirmed: confirmed(options)})
	})
	return response.GetPromotedAt(), err
}

// Import pipelines requests to a standby, whose handle must come from [Log.Only]. It calls stored for each in turn once
// that is durable, and returns nil when the channel is closed and all are. If a node fails, it sends the unanswered ones to another.
func (l *Log) Import(ctx context.Context, requests <-chan *api.ImportRequest, stored func(*api.ImportRequest)) error {
	c, im := l.client, &importer{log: l, requests: requests, stored: stored}
	for {
		to, err := c.router.acquire(ctx)
		if ctx.Err() != nil {
			return c.gaveUp(ctx)
		} else if err != nil {
			return err
		}
		switch err := im.stream(ctx, to); {
		case err == nil:
			return nil
		case expired(ctx):
			return c.gaveUp(ctx)
		case final(err) != nil:
			return final(err)
		case !im.retry.await(ctx, &l.appendRetries, im.retry.failed(to, err)):
			return c.gaveUp(ctx)
		}
	}
}

// An importer is the state of a [Log.Import] that outlives its streams.
type importer struct {
	log      *Log
	requests <-chan *api.ImportRequest // nil once it has been closed
	stored   func(*api.ImportRequest)
	retry    retrier

	unanswered []*api.ImportRequest
	bytes      int
}

// stream imports through one node, beginning with the requests that earlier streams left unanswered.
func (im *importer) stream(ctx context.Context, to *conn) error {
	var halves sync.WaitGroup
	defer halves.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	dog := watchdog{conn: to, cancel: cancel}
	defer dog.stop()

	dog.start(stretch(stall, im.retry.timeouts))
	stream, err := api.NewLogClient(to).Import(ctx)
	if err != nil {
		return reason(ctx, err)
	}
	dog.answered()
	unsent, responses := make(chan *api.ImportRequest, importWindowRequests), make(chan *api.ImportResponse, importWindowRequests)
	defer close(unsent)
	halves.Go(func() {
		for request := range unsent {
			if stream.Send(request) != nil {
				return // Recv says what went wrong.
			}
		}
	})
	halves.Go(func() {
		for {
			response, err := stream.Recv()
			if err != nil {
				cancel(err)
				return
			}
			responses <- response
		}
	})

	// A quota refuses a copy again and again, and each time all that is out is wasted. So
	// after a refusal the stream starts with one request out, and adds one for each that is stored.
	out, allowed := 0, importWindowRequests
	if im.retry.refusals > 0 {
		allowed = 1
	}
	for im.requests != nil || len(im.unanswered) > 0 {
		for ; out < min(len(im.unanswered), allowed); out++ {
			unsent <- im.unanswered[out]
		}
		next := im.requests
		if len(im.unanswered) == importWindowRequests || im.bytes >= importWindowBytes {
			next = nil
		}
		if len(im.unanswered) > 0 {
			dog.start(stretch(stall, im.retry.timeouts))
		}
		select {
		case request, open := <-next:
			if !open {
				im.requests = nil
				continue
			}
			request.Log, request.LogId = im.log.name, im.log.id
			im.unanswered, im.bytes = append(im.unanswered, request), im.bytes+proto.Size(request)
		case response := <-responses:
			dog.answered()
			to.hear(nil)
			if response.Error != nil {
				return response.Error
			}
			im.retry.succeeded(&im.log.appendRetries)
			oldest := im.unanswered[0]
			im.unanswered[0] = nil
			im.unanswered, im.bytes = im.unanswered[1:], im.bytes-proto.Size(oldest)
			out, allowed = out-1, allowed+1
			im.stored(oldest)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
