package grpcapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/flow/quota"
	"github.com/switchyard-log/switchyard/internal/flow/stripe"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/serve/overload"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// Each read that is starting has a step waiting on the loop, and tens of thousands would keep
// appends and heartbeats waiting too. So only maxStarting are let onto the loop until they have
// their first entries or, if they follow, their place. The others wait here, for less time than
// a client takes to give a node up as silent.
//
// A read that is still starting after startingFor is waiting for another node, and costs the loop nothing.
// It then counts only against its own log, or the readers of some hundred stuck logs would have every place.
const (
	startingFor     = 100 * time.Millisecond
	maxWaitingReads = 8192
	maxReadWait     = 250 * time.Millisecond
)

var maxStarting = 512 // A test lowers it.

// Read implements [api.LogServer].
func (s *Server) Read(req *api.ReadRequest, stream api.Log_ReadServer) error {
	ctx := stream.Context()
	var told *api.Routing
	send := func(chunk *gateway.Chunk) error {
		response := &readResponse{Chunk: chunk, filtered: len(req.Tags) > 0, written: make(chan struct{})}
		if heartbeat := chunk.Next() == chunk.Position && chunk.LogID == 0; (heartbeat || req.Follow) && !req.Stripe {
			response.routing = s.route(req.Log, heartbeat, &told)
		}
		if err := stream.SendMsg(response); err != nil || chunk.Count == 0 {
			return err
		}
		select {
		case <-response.written:
			return nil
		case <-ctx.Done():
			return public(ctx.Err())
		}
	}
	return s.ReadChunks(ctx, req, send)
}

// ReadChunks is Read for any transport. An empty chunk is a heartbeat, or the progress of a filtered read. Send must not succeed while it
// has the chunk's memory, and must fail once the connection that ctx names is closed. If it fails, it may keep the memory.
func (s *Server) ReadChunks(ctx context.Context, req *api.ReadRequest, send func(*gateway.Chunk) error) error {
	wanted, err := newRange(req)
	if err != nil {
		return public(err)
	}
	wanted.Client, wanted.Evict = caller(ctx), func() { go overload.From(ctx).Evict() }
	starting := s.startingReads
	if req.Follow {
		starting = s.startingFollowers
	}
	if err := starting.acquire(ctx, keyOf(req.Log), quota.Client(wanted.Client)); err != nil {
		return err
	}
	held := starting.placeOf(keyOf(req.Log))
	started := sync.OnceFunc(held.release)
	defer started()

	// A chunk counts against the node's memory for readers until it is taken, and the task
	// reads no further than its read-ahead meanwhile. So a reader that stalls holds up nobody else.
	var (
		task *loop.Task
		// The task adds to offered, and then waits for taken. Meanwhile only this goroutine touches the chunks.
		offered []gateway.Chunk
		taken   loop.Signal
	)
	offers, ended, resume := make(chan []gateway.Chunk, 1), make(chan error, 1), taken.Broadcast
	s.Loop.Post(func() {
		task = s.Loop.Go(func(t *loop.Task) {
			defer started()
			defer t.After(startingFor, held.park)()
			ended <- s.read(t, req, wanted, func(chunk gateway.Chunk) {
				if chunk.Next() > chunk.Position || req.Follow {
					started()
				}
				chunk.Refs.Retain() // The task may be cancelled, and the cache may move on, while a transport has the bytes.
				if offered = append(offered, chunk); !chunk.More {
					offers <- offered
					taken.Wait(t)
					offered = slices.Delete(offered, 0, len(offered))
				}
			})
		})
	})
	defer s.Loop.Post(func() { task.Cancel() })

	heartbeat := time.NewTimer(api.Keepalive)
	defer heartbeat.Stop()
	var (
		next  batch.Position
		began bool
	)
	for ; ; heartbeat.Reset(api.Keepalive) {
		select {
		case chunks := <-offers:
			began = true
			empty := len(chunks) == 1 && chunks[0].Count == 0
			if empty { // It holds nothing, so the task need not wait.
				chunks = slices.Clone(chunks)
				s.Loop.Post(resume)
			}
			for i := range chunks {
				if err := send(&chunks[i]); err != nil {
					return err
				}
				chunks[i].Refs.Release()
				next = chunks[i].Next()
			}
			if !empty {
				s.Loop.Post(resume)
			}
		case <-heartbeat.C:
			if began {
				err = send(&gateway.Chunk{Position: next})
			} else { // No heartbeat goes before the first response, so the read fails where one would say to leave.
				err = public(s.cutFrom(req.Log))
			}
			if err != nil {
				return err
			}
		case err := <-ended:
			if api.AsError(err).GetCode() == api.Error_REFUSED {
				starting.refusals.Add(1)
			}
			return public(err)
		case <-ctx.Done():
			return public(ctx.Err())
		}
	}
}

func newRange(req *api.ReadRequest) (gateway.Range, error) {
	r := gateway.Range{From: (*batch.Position)(req.From), To: (*batch.Position)(req.To), Last: req.Last, Limit: req.Limit, Follow: req.Follow, Stripe: req.Stripe, ByID: req.LogId != 0, Frames: req.AcceptsZstd}
	if req.From != nil && (req.Since != nil || req.Last != nil) || req.Since != nil && req.Last != nil {
		return r, api.Errorf(api.Error_INVALID, "a read takes only one of from, since and last")
	}
	if req.Stripe && (!req.Follow || req.From == nil || req.To == nil || req.LogId == 0) {
		return r, api.Errorf(api.Error_INVALID, "a stripe must follow, and have from, to and log_id")
	}
	r.Share = stripe.Share{Batches: req.Share.GetBatches(), Slots: req.Share.GetSlots()}
	if req.Share != nil && (!req.Stripe || req.Limit != nil || !r.Share.Valid()) {
		return r, api.Errorf(api.Error_INVALID, "a share needs stripe, no limit, from 1 to %d batches, and some of the slots from 0 to %d", stripe.MaxBatches, stripe.Slots-1)
	}
	if r.After = req.AfterSegmentId; req.GetAfterSegmentId() != 0 && (req.GetFrom() == 0 || req.Stripe && req.Share == nil) {
		return r, api.Errorf(api.Error_INVALID, "after_segment_id names the entry before from, so it needs a from above 0, and goes with stripe only in a share")
	}
	if len(req.Tags) > api.MaxReadTags {
		return r, api.Errorf(api.Error_TOO_LARGE, "a read names at most %d tags", api.MaxReadTags)
	}
	if r.Filter = virtuallog.NewFilter(req.Tags); r.Filter != nil && req.GetLast() > 0 {
		return r, api.Errorf(api.Error_INVALID, "in a read that names tags, last can only be 0; give from or since instead")
	}
	if req.Since != nil {
		if !req.Since.IsValid() {
			return r, api.Errorf(api.Error_INVALID, "since is not a time between the years 1 and 9999")
		}
		r.Since = new(batch.TimeOf(req.Since.AsTime().Add(time.Microsecond - 1)))
	}
	return r, nil
}

func (s *Server) read(t *loop.Task, req *api.ReadRequest, wanted gateway.Range, deliver func(gateway.Chunk)) error {
	log, err := s.findPinned(t, ref(req))
	if err != nil {
		return err
	}
	if wanted.Filter != nil {
		if err := s.Engine.RequireTags(t); err != nil {
			return err
		}
	}
	began, mayDropTags := false, !req.KnowsTags && wanted.Filter == nil && req.AfterSegmentId != nil
	for chunk, err := range log.Read(t, wanted) {
		if err != nil && !began && log.Deleted() {
			return s.read(t, req, wanted, deliver) // Another log may have had the name all along.
		} else if err != nil {
			return err
		}
		if mayDropTags && len(chunk.Tags) > 0 {
			return errBlindToTags(log.Name())
		}
		began = true
		deliver(chunk)
	}
	return nil
}

// Tail implements [api.LogServer].
func (s *Server) Tail(ctx context.Context, req *api.TailRequest) (*api.TailResponse, error) {
	return call(ctx, s, func(t *loop.Task) (*api.TailResponse, error) {
		for {
			log, err := s.find(t, req.Log)
			if err != nil {
				return nil, err
			}
			tail, err := s.tailUnlessCutFrom(t, log)
			if err != nil && log.Deleted() {
				continue // Another log may have had the name all along.
			} else if err != nil {
				return nil, err
			}
			trim := min(log.Chain().Trim, tail.CommitPoint.Position)
			return &api.TailResponse{
				Tail: uint64(tail.CommitPoint.Position), TrimPoint: uint64(trim), Fence: tail.Fence, Generation: tail.Generation,
				Epoch: tail.Epoch, LogId: log.Chain().ID, DedupWindowMs: uint64(tail.Window.Milliseconds()), ClusterId: s.Cluster,
				BindsStreams: s.Engine.Store.ClusterVersion() >= version.V4, TakesTags: s.Engine.HasTags(),
				AncestorIds: s.Ancestors(), IgnoredIds: s.Engine.Store.Restoration().Descent.Ignored(), LostTo: uint64(log.Chain().LostTo),
				Copy: copyState(log.Chain().Open().Source, tail), CompressionRatio: tail.Ratio, Compressed: log.Chain().Layout.Compress,
			}, nil
		}
	})
}

// Trim implements [api.LogServer].
func (s *Server) Trim(ctx context.Context, req *api.TrimRequest) (*api.TrimResponse, error) {
	again := func(t *loop.Task) (*api.TrimResponse, error) {
		point, err := s.Engine.RecordLatest(t, ref(req))
		return &api.TrimResponse{TrimPoint: uint64(point)}, err
	}
	return change(ctx, s, metastore.TrimChange, req.Log, req, again, func(t *loop.Task) (*api.TrimResponse, error) {
		var (
			point batch.Position
			err   error
		)
		switch {
		case !req.Cancel:
			point, err = s.Engine.Trim(t, ref(req), batch.Position(req.Before))
		case req.Before == 0:
			point, err = s.Engine.CancelTrim(t, ref(req))
		default:
			err = api.Errorf(api.Error_INVALID, "a request that cancels a trim has no position")
		}
		return &api.TrimResponse{TrimPoint: uint64(point)}, err
	})
}
