package grpcapi

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// RetireNode implements [api.AdminServer].
func (s *Server) RetireNode(ctx context.Context, req *api.RetireNodeRequest) (*api.RetireNodeResponse, error) {
	return change(ctx, s, metastore.Retirement, req.Node, req, done, func(t *loop.Task) (*api.RetireNodeResponse, error) {
		if req.Cancel {
			return &api.RetireNodeResponse{}, s.Engine.Repairer.CancelRetirement(t, req.Node)
		}
		return &api.RetireNodeResponse{}, s.Engine.Repairer.Retire(t, req.Node)
	})
}

// DrainNode implements [api.AdminServer].
func (s *Server) DrainNode(ctx context.Context, req *api.DrainNodeRequest) (*api.DrainNodeResponse, error) {
	return change(ctx, s, metastore.DrainChange, req.Node, req, done, func(t *loop.Task) (*api.DrainNodeResponse, error) {
		if req.Cancel {
			return &api.DrainNodeResponse{}, s.Engine.UndrainNode(t, req.Node)
		}
		return &api.DrainNodeResponse{}, s.Engine.DrainNode(t, req.Node, req.Duration.AsDuration(), cmp.Or(req.RequestId, t.NewID()))
	})
}

// MoveSegments implements [api.AdminServer].
func (s *Server) MoveSegments(ctx context.Context, req *api.MoveSegmentsRequest) (*api.MoveSegmentsResponse, error) {
	kind := metastore.MoveChange
	if req.Before == nil && req.Protocol != "" && req.Protocol != api.ArchiveProtocol {
		kind = metastore.Migration
	}
	return change(ctx, s, kind, req.Log, req, nil, func(t *loop.Task) (*api.MoveSegmentsResponse, error) {
		if err := s.mayArchive(ctx, t, req.Log, req.Location, req.Mirror); err != nil {
			return nil, err
		}
		if err := s.warnOfMigration(t, req.Log, req.Protocol); err != nil && !req.Confirmed {
			return nil, err
		}
		to := chain.Destination{Protocol: req.Protocol, Location: req.Location, Mirror: req.Mirror}
		if !req.Confirmed {
			if err := cmp.Or(s.warnOfCapacity(t, req.Log, req.Protocol, true), s.warnOfArchive(t, req.Log, to)); err != nil {
				return nil, err
			}
		}
		order, err := s.Engine.MoveSegments(t, req.Log, to, (*batch.Position)(req.Before), caller(ctx))
		if err != nil || order.Protocol == "" {
			return &api.MoveSegmentsResponse{}, err
		}
		return &api.MoveSegmentsResponse{Before: uint64(order.Before), Move: &api.Move{
			LogId: order.LogID, Protocol: order.Protocol, Location: order.Location, Mirror: order.Mirror, Below: order.Below, Swapped: order.Swapped,
		}}, nil
	})
}

// GetProgress implements [api.AdminServer].
func (s *Server) GetProgress(ctx context.Context, req *api.GetProgressRequest) (*api.Progress, error) {
	p, err := call(ctx, s, func(t *loop.Task) (repair.Progress, error) {
		if node := req.GetNode(); node != "" {
			return s.Engine.Retirement(t, node)
		}
		if node := req.GetDrainedNode(); node != "" {
			return s.Engine.Drainage(t, node)
		}
		if m := req.Move; m != nil {
			order := repair.Order{LogID: m.LogId, Swapped: m.Swapped}
			order.Destination, order.Below = chain.Destination{Protocol: m.Protocol, Location: m.Location, Mirror: m.Mirror}, m.Below
			return s.Engine.Moving(t, req.GetLog(), order)
		}
		log, err := s.Engine.Logs.Latest(t, req.GetLog())
		if err != nil {
			return repair.Progress{}, err
		}
		return s.Engine.Repairer.Sending(t, log)
	})
	return describeProgress(p), err
}

func describeProgress(p repair.Progress) *api.Progress {
	return &api.Progress{Done: p.Done, SegmentsLeft: uint64(p.Segments), BytesLeft: p.Bytes, Stuck: p.Stuck, Impossible: p.Impossible}
}

// GetRedundancy implements [api.AdminServer].
func (s *Server) GetRedundancy(ctx context.Context, _ *api.GetRedundancyRequest) (*api.Progress, error) {
	p, err := call(ctx, s, func(t *loop.Task) (repair.Progress, error) { return s.Engine.Redundancy(t), nil })
	if !auth.From(ctx).May(auth.Metrics, "") { // As in a status, the reasons may name any log.
		p = (repair.Progress{Done: p.Done, Impossible: p.Impossible})
		if p.Impossible != "" {
			p.Impossible = "an access token that grants metrics shows why"
		}
	}
	return describeProgress(p), err
}

// SetPolicy implements [api.AdminServer].
func (s *Server) SetPolicy(ctx context.Context, req *api.SetPolicyRequest) (*api.SetPolicyResponse, error) {
	p := req.Policy
	policy := chain.Policy{
		Retain:  chain.Limit{Bytes: p.GetRetainBytes(), Age: p.GetRetainAge().AsDuration()},
		Cursors: chain.Limit{Bytes: p.GetCursorBytes(), Age: p.GetCursorAge().AsDuration()},

		DedupWindow: p.GetDedupWindow().AsDuration(), DedupBytes: p.GetDedupBytes(), AdminsOnly: p.GetAdminsOnly(),
	}
	if p.GetArchiveTo() != "" || p.GetArchiveMirror() != "" {
		policy.Archive = chain.Destination{Protocol: api.ArchiveProtocol, Location: p.ArchiveTo, Mirror: p.ArchiveMirror}
		policy.ArchiveAfter = p.ArchiveAfter.AsDuration()
	}
	again := func(t *loop.Task) (*api.SetPolicyResponse, error) {
		response, err := recorded[api.SetPolicyResponse](s, ref(req))(t)
		if err == nil && policy.AdminsOnly {
			err = s.Engine.AwaitReserved(t, ref(req))
		}
		return response, err
	}
	return change(ctx, s, metastore.PolicyChange, req.Log, req, again, func(t *loop.Task) (*api.SetPolicyResponse, error) {
		if err := s.mayArchive(ctx, t, req.Log, p.GetArchiveTo(), p.GetArchiveMirror()); err != nil {
			return nil, err
		}
		if err := policy.Check(); err != nil {
			return nil, err
		}
		if !req.Confirmed {
			if err := allWarnings(s.warnOfPolicy(t, req.Log, policy), s.warnOfArchivePolicy(t, req.Log, policy.Archive)); err != nil {
				return nil, err
			}
		}
		return &api.SetPolicyResponse{}, s.Engine.SetPolicy(t, ref(req), policy)
	})
}

func describePolicy(p chain.Policy) *api.Policy {
	return &api.Policy{
		RetainBytes: p.Retain.Bytes, RetainAge: durationpb.New(p.Retain.Age),
		CursorBytes: p.Cursors.Bytes, CursorAge: durationpb.New(p.Cursors.Age),
		ArchiveTo: p.Archive.Location, ArchiveMirror: p.Archive.Mirror, ArchiveAfter: durationpb.New(p.ArchiveAfter),
		DedupWindow: durationpb.New(p.DedupWindow), DedupBytes: p.DedupBytes, AdminsOnly: p.AdminsOnly,
	}
}

// ConfirmLog implements [api.AdminServer].
func (s *Server) ConfirmLog(ctx context.Context, req *api.ConfirmLogRequest) (*api.ConfirmLogResponse, error) {
	return change(ctx, s, metastore.Confirmation, req.Log, req, done, func(t *loop.Task) (*api.ConfirmLogResponse, error) {
		return &api.ConfirmLogResponse{}, s.Engine.ConfirmLog(t, ref(req))
	})
}

// AcceptLoss implements [api.AdminServer].
func (s *Server) AcceptLoss(ctx context.Context, req *api.AcceptLossRequest) (*api.AcceptLossResponse, error) {
	accept := func(t *loop.Task) (*api.AcceptLossResponse, error) {
		lost, err := s.Engine.AcceptLossKeeping(t, ref(req), req.Segment, (*batch.Position)(req.GiveUpFrom), req.KeepEntries)
		return &api.AcceptLossResponse{
			From: uint64(lost.From), To: uint64(lost.To), Batches: lost.Batches, KeptEntries: lost.Kept, SavedEntries: lost.Saved, SavedTo: lost.File,
			OutOfReach: lost.OutOfReach, Pending: lost.Pending, EndFound: lost.EndFound,
		}, err
	}
	if req.GiveUpFrom == nil { // A question changes nothing.
		return write(ctx, s, accept)
	}
	return change(ctx, s, metastore.LossChange, req.Log, req, nil, accept)
}
