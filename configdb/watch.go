package configdb

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/configdb/internal/mvcc"
	"github.com/switchyard-log/switchyard/replica"
)

// fragmentBytes is about the most that one response holds, for a watch that
// allows a revision to be split.
const fragmentBytes = 1 << 20

type watchServer struct {
	pb.UnimplementedWatchServer
	db *DB
}

// A session is one client's stream of watches. One goroutine sends everything on
// it, so that a notice of progress cannot pass the events that it covers.
type session struct {
	db     *DB
	client pb.Watch_WatchServer
	stream *mvcc.Stream
	// trust ends if the store may be wrong, and nothing is sent from then on.
	trust   context.Context
	watches map[int64]*watchOptions
	account watchAccount
	ticks   <-chan time.Time // nil until a watch asks for progress

	// progressAsked holds until a poll leaves no watch behind.
	progressAsked bool
	// pollAgain is set while that waits for a watch that starts in the future, which no write to other keys wakes.
	pollAgain <-chan time.Time
}

type watchOptions struct {
	start              int64
	cost               int
	progress, fragment bool
	quiet              bool // no event since the last tick
}

func (s watchServer) Watch(client pb.Watch_WatchServer) error {
	contact := s.db.contact.Load()
	if err := s.db.requireLeader(client.Context()); err != nil {
		return err
	}
	ss := &session{db: s.db, client: client, trust: s.db.replica.Trust(), stream: s.db.store.NewStream(), watches: map[int64]*watchOptions{}}
	defer ss.stream.Close()
	if ss.account = s.db.newWatchAccount(client.Context()); !ss.account.take(streamBytes) {
		return errNoRoomForWatches
	}
	defer ss.account.close()
	if err := ss.reasonToEnd(); err != nil {
		return err
	}
	requests, ended := receive(client)
	for {
		var err error
		select {
		case <-ss.stream.Ready():
			_, err = ss.poll()
		case req := <-requests:
			err = ss.handle(req)
		case <-ss.pollAgain:
			_, err = ss.poll()
		case <-ss.ticks:
			err = ss.notify(false)
		case err = <-ended:
			if errors.Is(err, io.EOF) { // The client has no more requests, but still listens.
				err = nil
			}
		case <-client.Context().Done():
			err = rpctypes.ErrGRPCWatchCanceled
		case <-ss.trust.Done():
			err = ss.reasonToEnd()
		case <-contact.Done():
			// etcd's clients resume a watch elsewhere after any other error than "no leader".
			contact = s.db.contact.Load()
			if !contact.inTouch {
				err = cmp.Or(s.db.requireLeader(client.Context()), errCutOff)
			}
		case <-s.db.Done():
			// With their progress fresh, watches resume elsewhere before history is compacted.
			err = cmp.Or(ss.notify(true), rpctypes.ErrGRPCStopped)
		}
		if err != nil {
			return err
		}
	}
}

// receive reads a stream until its handler returns.
func receive[Request, Response any](stream grpc.BidiStreamingServer[Request, Response]) (<-chan *Request, <-chan error) {
	requests, ended := make(chan *Request), make(chan error, 1)
	go func() {
		for {
			req, err := stream.Recv()
			if err != nil {
				ended <- err
				return
			}
			select {
			case requests <- req:
			case <-stream.Context().Done():
				return
			}
		}
	}()
	return requests, ended
}

func (ss *session) handle(req *pb.WatchRequest) error {
	switch req := req.RequestUnion.(type) {
	case *pb.WatchRequest_CreateRequest:
		create := req.CreateRequest
		cost := watchCost(create)
		if !ss.account.take(cost) {
			refusal := &pb.WatchResponse{
				Header: &pb.ResponseHeader{Revision: ss.db.store.Stats().Revision}, WatchId: mvcc.NoWatch, Created: true, Canceled: true, CancelReason: noRoomForWatches,
			}
			ss.db.sign(refusal)
			return ss.client.Send(refusal)
		}
		responses := ss.stream.Watch(create)
		if refusal := responses[0]; refusal.Canceled { // Its ID may be that of another watch.
			ss.account.give(cost)
			ss.db.sign(refusal)
			return ss.client.Send(refusal)
		}
		ss.watches[responses[0].WatchId] = &watchOptions{start: create.StartRevision, cost: cost, progress: create.ProgressNotify, fragment: create.Fragment, quiet: true}
		if create.ProgressNotify && ss.ticks == nil {
			ss.ticks = time.Tick(ss.db.config.ProgressInterval)
		}
		return ss.send(responses...)
	case *pb.WatchRequest_CancelRequest:
		return ss.send(ss.stream.Cancel(req.CancelRequest.GetWatchId())...)
	case *pb.WatchRequest_ProgressRequest:
		ss.progressAsked = true
		_, err := ss.poll()
		return err
	}
	return nil
}

// poll sends the next events. It returns the revision that every watch has now
// reached, or 0 if some are still behind.
func (ss *session) poll() (reached int64, err error) {
	responses, reached := ss.stream.Poll()
	if err := ss.send(responses...); err != nil {
		return 0, err
	}
	if !ss.progressAsked || reached == 0 || len(ss.watches) == 0 {
		return reached, nil
	}
	for _, w := range ss.watches {
		if w.start > reached+1 {
			ss.pollAgain = time.After(upkeepInterval)
			return reached, nil
		}
	}
	ss.progressAsked = false
	return reached, ss.send(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: reached}, WatchId: mvcc.NoWatch})
}

// notify sends progress to the watches that want it: to the quiet ones, or to all.
func (ss *session) notify(all bool) error {
	reached, err := ss.poll()
	for id, w := range ss.watches {
		if err == nil && w.progress && (all || w.quiet) && reached > 0 && w.start <= reached+1 {
			err = ss.send(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: reached}, WatchId: id})
		}
		w.quiet = true
	}
	return err
}

// reasonToEnd says why the session must end. If its replica is the wrong one of several, a
// client that resumed elsewhere would keep the wrong events that it has been sent. So
// its watches are canceled as if compacted, which makes it list again.
func (ss *session) reasonToEnd() error {
	why := context.Cause(ss.trust)
	if errors.Is(why, replica.ErrDiverged) || errors.Is(why, replica.ErrTied) && !ss.db.winsTie(ss.client.Context()) {
		revision := ss.db.store.Stats().Revision
		for id := range ss.watches {
			resp := &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: revision}, WatchId: id, Canceled: true, CompactRevision: revision}
			ss.db.sign(resp)
			if err := ss.client.Send(resp); err != nil {
				return err
			}
		}
	}
	return etcdError(why)
}

func (ss *session) send(responses ...*pb.WatchResponse) error {
	if ss.trust.Err() != nil {
		return ss.reasonToEnd()
	}
	for _, resp := range responses {
		ss.db.sign(resp)
		if resp.Canceled {
			if w := ss.watches[resp.WatchId]; w != nil {
				ss.account.give(w.cost)
			}
			delete(ss.watches, resp.WatchId)
		} else if len(resp.Events) > 0 {
			w := ss.watches[resp.WatchId]
			w.quiet = false
			if w.fragment {
				if err := ss.sendFragments(resp); err != nil {
					return err
				}
			}
		}
		if err := ss.client.Send(resp); err != nil {
			return err
		}
	}
	return nil
}

// sendFragments sends events from the front of resp until the rest fit in one response.
func (ss *session) sendFragments(resp *pb.WatchResponse) error {
	events, from, size := resp.Events, 0, 0
	for i, event := range events {
		size += proto.Size(event)
		if size > fragmentBytes && i > from {
			if err := ss.client.Send(&pb.WatchResponse{Header: resp.Header, WatchId: resp.WatchId, Events: events[from:i], Fragment: true}); err != nil {
				return err
			}
			from, size = i, proto.Size(event)
		}
	}
	resp.Events = events[from:]
	return nil
}
