package grpcapi

import (
	"cmp"
	"context"

	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/loop"
)

// CreateLog implements [api.AdminServer].
func (s *Server) CreateLog(ctx context.Context, req *api.CreateLogRequest) (*api.CreateLogResponse, error) {
	return change(ctx, s, metastore.Creation, req.Log, req, done, func(t *loop.Task) (*api.CreateLogResponse, error) {
		if err := warnOfReplicas(req.Log, req.Layout); err != nil && !req.Confirmed {
			return nil, err
		}
		request := swapRequest(ctx, cmp.Or(req.RequestId, req.Attempt.GetId(), t.NewID()), req.Layout)
		if req.Source != nil {
			if req.Source.Compressed && s.Engine.Store.ClusterVersion() >= version.V5 {
				request.Compress = cmp.Or(request.Compress, api.CompressZstd)
			}
			return &api.CreateLogResponse{}, s.Engine.CreateStandby(t, req.Log, request, sourceOf(req.Source))
		}
		return &api.CreateLogResponse{}, s.Engine.CreateLog(t, req.Log, request)
	})
}

// DeleteLog implements [api.AdminServer].
func (s *Server) DeleteLog(ctx context.Context, req *api.DeleteLogRequest) (*api.DeleteLogResponse, error) {
	if !req.Confirmed {
		return call(ctx, s, func(t *loop.Task) (*api.DeleteLogResponse, error) { return nil, s.warnOfDeletion(t, req.Log) })
	}
	return change(ctx, s, metastore.Deletion, req.Log, req, done, func(t *loop.Task) (*api.DeleteLogResponse, error) {
		return &api.DeleteLogResponse{}, s.Engine.DeleteLog(t, req.Log, cmp.Or(req.RequestId, t.NewID()))
	})
}

// ListLogs implements [api.AdminServer].
func (s *Server) ListLogs(ctx context.Context, req *api.ListLogsRequest) (*api.ListLogsResponse, error) {
	return call(ctx, s, func(t *loop.Task) (*api.ListLogsResponse, error) {
		err := s.Engine.Store.Sync(t)
		if err == nil {
			err = s.Engine.Store.CheckMarks(t)
		}
		page, more := firstPage(narrow(s.visibleChains(ctx), req.Prefix, req.After), req.Limit)
		return &api.ListLogsResponse{Logs: summaries(t, page), MoreLogs: more}, err
	})
}

// Swap implements [api.AdminServer].
func (s *Server) Swap(ctx context.Context, req *api.SwapRequest) (*api.SwapResponse, error) {
	return change(ctx, s, metastore.SwapChange, req.Log, req, nil, func(t *loop.Task) (*api.SwapResponse, error) {
		if !req.Confirmed {
			if err := s.warnOfCapacity(t, req.Log, req.Layout.GetProtocol(), false); err != nil {
				return nil, err
			}
		}
		request := swapRequest(ctx, cmp.Or(req.RequestId, req.Attempt.GetId(), t.NewID()), req.Layout)
		request.Layout.Thin = req.Confirmed && request.Layout.Replicas == safeReplicas
		segment, err := s.Engine.Swap(t, req.Log, request)
		if err != nil {
			return nil, err
		}
		return &api.SwapResponse{Segment: s.describe(segment)}, nil
	})
}

// GetChain implements [api.AdminServer].
func (s *Server) GetChain(ctx context.Context, req *api.GetChainRequest) (*api.GetChainResponse, error) {
	return call(ctx, s, func(t *loop.Task) (*api.GetChainResponse, error) {
		log, confirmed, err := s.Engine.Chain(t, req.Log)
		if err == nil {
			err = metastore.Persist(t, func() error { return s.Engine.Store.SyncCursors(t) })
		}
		if err != nil {
			return nil, err
		}
		c := log.Chain
		response := &api.GetChainResponse{
			Version: uint64(c.Version), TrimPoint: uint64(c.Trim), SwappingTo: swappingTo(c), PendingTrim: pendingTrim(c),
			Pinned: c.Layout.Pin.Nodes(), Older: s.olderThan(log, req.Newest), Stop: describeStop(c.Stop),
			Policy: describePolicy(c.Policy), Layout: &api.Layout{
				Protocol: c.Layout.Protocol, Replicas: uint32(c.Layout.Replicas), Stripes: uint32(c.Layout.Stripes), SegmentBytes: c.Layout.SegmentBytes,
				Commit: c.Layout.CommitRule(s.Engine.Store.ClusterVersion()), Compress: c.Layout.Codec(),
			},
		}
		openBytes := log.CommitPoint().Bytes
		s.Engine.Store.Aside(t, func() { s.listCursors(c.ID, req.CursorPrefix, response) })
		if err := s.listSegments(t, c, req, response); err != nil {
			return nil, err
		}
		if open := response.Segments[len(response.Segments)-1]; open.End == nil {
			open.Bytes, open.Unconfirmed = openBytes, !confirmed
		}
		if c.Successor != nil {
			response.Successor = &api.Segment{
				Number: c.Successor.Number, Protocol: c.Successor.Placement.Protocol, Sequencer: c.Successor.Sequencer, Nodes: c.Successor.Placement.Nodes(),
			}
		}
		return response, nil
	})
}

// Status implements [api.AdminServer].
func (s *Server) Status(ctx context.Context, req *api.StatusRequest) (*api.StatusResponse, error) {
	if caller := auth.From(ctx); caller != nil && caller.Principal() == "" {
		return s.statusForUnverified(ctx)
	}
	leader := make(chan string, 1)
	go func() { leader <- s.MetadataLeader(ctx) }()
	status, err := call(ctx, s, func(t *loop.Task) (*api.StatusResponse, error) {
		report := s.ClusterStatus(t)
		status := &api.StatusResponse{
			Healthy: report.Healthy(), Problems: report.Problems, Consequences: report.Consequences, Warnings: report.Warnings,
			UnderReplicatedSegments: uint64(report.Repair.Segments), UnderReplicatedBytes: report.Repair.Bytes,
			ClusterVersion: uint32(s.Engine.Store.ClusterVersion()), Balancing: report.Balancing, Findings: findings(report.Findings, req.GetLimit()),
		}
		for _, n := range s.Engine.Store.Nodes() {
			status.Nodes = append(status.Nodes, s.nodeStatus(n))
		}
		s.listStatuses(ctx, t, req, report, status)
		return status, nil
	})
	if name := <-leader; err == nil {
		status.MetadataLeader = name
	}
	return visibleStatus(ctx, status), err
}

// statusForUnverified is for a caller whose access token this node cannot check yet. It tells no more than the probes do.
func (s *Server) statusForUnverified(ctx context.Context) (*api.StatusResponse, error) {
	if s.Keyring.Cluster() != "" {
		return nil, api.Errorf(api.Error_REFUSED, "this node has only just loaded the access tokens; try again")
	}
	return call(ctx, s, func(*loop.Task) (*api.StatusResponse, error) {
		if needed := s.Engine.VouchNeeded(); len(needed) > 0 {
			return withProblem(new(api.StatusResponse), needed[0]), nil
		}
		return withProblem(new(api.StatusResponse), finding.StoreNeverReached.With()), nil
	})
}

func logStatus(l *engine.LogStatus) *api.LogStatus {
	status := &api.LogStatus{Tail: (*uint64)(l.Tail), EntriesPerSecond: l.Rate, Backlog: l.Backlog, Serving: !l.Stopped}
	if len(l.Waits) > 0 {
		status.LatencyP50, status.LatencyP99 = durationpb.New(l.Latency(0.5)), durationpb.New(l.Latency(0.99))
	}
	if l.Copies != nil {
		status.Copies = new(uint32(*l.Copies))
	}
	return status
}

func swapRequest(ctx context.Context, id uint64, l *api.Layout) chain.SwapRequest {
	return chain.SwapRequest{ID: id, By: caller(ctx), Nodes: l.GetNodes(), Commit: l.GetCommit(), Compress: l.GetCompress(), Pin: cmp.Or(l, new(api.Layout)).Pin, Layout: chain.Layout{
		Protocol: l.GetProtocol(), Replicas: int(l.GetReplicas()), Stripes: int(l.GetStripes()), SegmentBytes: l.GetSegmentBytes(),
	}}
}

// caller names a client to operators.
func caller(ctx context.Context) string {
	principal := auth.From(ctx).Principal()
	p, ok := peer.FromContext(ctx)
	switch {
	case !ok:
		return principal
	case principal == "":
		return p.Addr.String()
	}
	return principal + "@" + p.Addr.String()
}

func swappingTo(c *chain.Chain) string {
	if c.Swap == nil {
		return ""
	}
	return c.Swap.Layout.Protocol
}

func (s *Server) describe(segment *chain.Segment) *api.Segment {
	described := &api.Segment{
		Number: segment.Number, Start: uint64(segment.Start), Protocol: segment.Placement.Protocol,
		Holders: segment.Placement.HolderNodes(), Sequencer: segment.Sequencer, Nodes: s.Engine.Repairer.Nodes(segment), UnderReplicated: s.Engine.Repairer.UnderReplicated(segment),
		Location: segment.Placement.Location, Mirror: chain.ArchivedOf(segment.Placement).Mirror, Moving: segment.Moving != nil,
		Opened: timestamppb.New(segment.Origin.Time), Reason: segment.Origin.Reason, By: segment.Origin.By,
	}
	if segment.End != nil {
		described.End, described.Bytes = new(uint64(segment.End.Position)), segment.End.Bytes
	}
	if segment.Origin.Pause > 0 {
		described.Pause = durationpb.New(segment.Origin.Pause)
	}
	return described
}

func (s *Server) nodeStatus(n metastore.Node) *api.NodeStatus {
	p := s.Engine.Peers.Get(n.Name)
	status := &api.NodeStatus{
		Name: n.Name, Endpoint: n.Address, Zone: n.Zone, Version: n.Version, MetadataMember: n.Metadata, EtcdMember: n.EtcdMember, FreeBytes: p.Free, UsedBytes: p.Used,
		Witness: n.Witness,
	}
	if p.Up && p.Fsync > 0 {
		status.Fsync = durationpb.New(p.Fsync)
	}
	if d, drained := s.Engine.Store.Drains()[n.Name]; drained {
		status.DrainedUntil = timestamppb.New(d.Until)
	}
	switch {
	case n.State == metastore.Retiring:
		status.State = "retiring"
	case !p.Up:
		status.State = "down"
	case p.Draining:
		status.State = "draining"
	case p.Degraded != "":
		status.State = "degraded"
	default:
		status.State = "up"
	}
	return status
}

func pendingTrim(c *chain.Chain) uint64 {
	if c.TrimTarget <= c.Trim {
		return 0
	}
	return uint64(c.TrimTarget)
}
