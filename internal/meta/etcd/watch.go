package etcd

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// watchProbe is how often a watch makes sure that its member is still in touch:
// a frozen or cut-off member looks just like a quiet store.
const watchProbe = 500 * time.Millisecond

// watch sends out the events under prefix after revision since, in runs of whole
// transactions. It moves from member to member, and returns when none answers
// or the revisions that it needs are compacted.
func (c *Client) watch(ctx context.Context, prefix string, since int64, out chan<- []*mvccpb.Event) error {
	var s *stream
	defer func() { s.close() }()
	for {
		o := c.probe(ctx, c.routes())
		if o.err != nil {
			return o.err
		}
		if s != nil && s.route != o.route {
			since, s = s.close(), nil
		}
		if s == nil {
			s = openStream(ctx, c, o.route, prefix, since, out)
		}
		select {
		case <-time.After(time.Until(time.Now().Truncate(watchProbe).Add(watchProbe))): // with the others, so that the leader wakes once
		case <-s.ended:
			if Refused(s.err) {
				return s.err
			}
			c.demote(s.route)
			since, s = s.close(), nil
			sleep.For(ctx, retryPause)
		}
	}
}

// A stream is a watch on one member.
type stream struct {
	client *Client
	route  *route
	cancel context.CancelFunc
	ended  chan struct{}

	// These may be read once ended is closed.
	sent int64 // the last revision sent out
	err  error
}

func openStream(ctx context.Context, c *Client, r *route, prefix string, since int64, out chan<- []*mvccpb.Event) *stream {
	s := &stream{client: c, route: r, ended: make(chan struct{}), sent: since}
	ctx, s.cancel = context.WithCancel(ctx)
	go func() {
		defer close(s.ended)
		_, s.err = request[any](func(ctx context.Context, _ *route) (any, error) {
			return nil, s.run(ctx, prefix, out)
		}).on(ctx, r)
	}()
	return s
}

func (s *stream) run(ctx context.Context, prefix string, out chan<- []*mvccpb.Event) error {
	watch, err := s.route.watch.Watch(ctx)
	if err != nil {
		return err
	}
	create := &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: PrefixEnd(prefix), StartRevision: s.sent + 1}
	if err := watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}); err != nil {
		return err
	}
	for {
		response, err := watch.Recv()
		if err == nil {
			err = s.route.only.check(s.route, response.Header)
		}
		switch {
		case err != nil:
			return err
		case response.CompactRevision != 0:
			return status.Errorf(codes.OutOfRange, "etcd has compacted revisions below %d, and the watch is at %d", response.CompactRevision, s.sent)
		case response.Canceled:
			return status.Errorf(codes.InvalidArgument, "etcd ended the watch: %s", response.CancelReason)
		case len(response.Events) == 0:
			continue
		}
		for _, event := range response.Events {
			if _, err := s.client.intact(s.route, nil, []*mvccpb.KeyValue{event.Kv}); err != nil {
				return err
			}
		}
		select {
		case out <- response.Events:
			s.sent = response.Events[len(response.Events)-1].Kv.ModRevision
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// close ends the stream, if there is one, and returns the last revision that it sent out.
func (s *stream) close() int64 {
	if s == nil {
		return 0
	}
	s.cancel()
	<-s.ended
	return s.sent
}
