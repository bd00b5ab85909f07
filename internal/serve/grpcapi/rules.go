package grpcapi

import (
	"context"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1alpha"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/serve/admission"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/loop"
)

// Rules gives what each method needs. One that is not here needs [access.Cluster].
var Rules = map[string]auth.Need{
	api.Log_Append_FullMethodName:       auth.Append,
	api.Log_AppendStream_FullMethodName: auth.Append,
	api.Log_WatchNode_FullMethodName:    auth.Known,
	api.Log_Read_FullMethodName:         auth.Read,
	api.Log_Tail_FullMethodName:         auth.Look,
	api.Log_Identify_FullMethodName:     auth.Look,
	api.Log_GetRevision_FullMethodName:  auth.Known,
	api.Log_ResetFence_FullMethodName:   auth.Admin,
	api.Log_Import_FullMethodName:       auth.Admin,
	api.Log_Promote_FullMethodName:      auth.Admin,
	api.Log_Trim_FullMethodName:         auth.Admin,
	api.Log_SetCursor_FullMethodName:    auth.Read, // and see ownCursor
	api.Log_DeleteCursor_FullMethodName: auth.Read,

	api.Admin_CreateLog_FullMethodName: auth.Admin,
	api.Admin_DeleteLog_FullMethodName: auth.Admin,
	api.Admin_Swap_FullMethodName:      auth.Admin,
	api.Admin_GetChain_FullMethodName:  auth.Read,
	api.Admin_ListLogs_FullMethodName:  auth.Known, // and see visibleLogs
	api.Admin_Status_FullMethodName:    auth.Known, // and see visibleStatus

	api.Admin_GetRedundancy_FullMethodName: auth.Known, // and the reasons need more
	api.Admin_ListQuotas_FullMethodName:    auth.Known, // and each quota needs more

	api.Admin_MoveSegments_FullMethodName: auth.Admin, // and see mayArchive
	api.Admin_SetPolicy_FullMethodName:    auth.Admin,
	api.Admin_GetProgress_FullMethodName:  auth.Admin, // of a log; a node's names none

	api.Access_MirrorAccessTokens_FullMethodName: auth.Admin,

	grpc_health_v1.Health_Check_FullMethodName:                                   auth.Known,
	grpc_health_v1.Health_Watch_FullMethodName:                                   auth.Known,
	grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName:      auth.Known,
	grpc_reflection_v1alpha.ServerReflection_ServerReflectionInfo_FullMethodName: auth.Known,
}

// ClassOf returns a method's class at the admission gate.
func ClassOf(method string) admission.Class {
	switch method {
	case api.Log_Append_FullMethodName, api.Log_AppendStream_FullMethodName, api.Log_WatchNode_FullMethodName,
		api.Log_Read_FullMethodName, api.Log_Tail_FullMethodName, api.Log_Import_FullMethodName,
		grpc_health_v1.Health_Check_FullMethodName, grpc_health_v1.Health_Watch_FullMethodName,
		api.Access_CreateAccessToken_FullMethodName: // Each client may need one, and only the cluster's admin can make them.
		return admission.Data
	case grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName, grpc_reflection_v1alpha.ServerReflection_ServerReflectionInfo_FullMethodName:
		return admission.Local
	case api.Log_Identify_FullMethodName, api.Log_GetRevision_FullMethodName, api.Log_SetCursor_FullMethodName, api.Log_DeleteCursor_FullMethodName,
		api.Log_Trim_FullMethodName, api.Log_ResetFence_FullMethodName, api.Log_Promote_FullMethodName,
		api.Admin_CreateLog_FullMethodName, api.Admin_DeleteLog_FullMethodName,
		api.Access_MirrorAccessTokens_FullMethodName:
		return admission.Metadata
	}
	return admission.Report
}

// ownCursor keeps a reader from moving another's cursor, and so letting the log be trimmed under it.
func ownCursor(ctx context.Context, log, cursor string) error {
	caller := auth.From(ctx)
	if metastore.CursorOwner(cursor) == caller.Principal() || caller.May(auth.Admin, log) {
		return nil
	}
	return api.ForeignCursor(caller.Principal())
}

// mayArchive keeps a log's admin from choosing a URL, which the nodes would write to
// with their own rights. It may use the one that the log's policy has already.
func (s *Server) mayArchive(ctx context.Context, t *loop.Task, name, location, mirror string) error {
	if location == "" && mirror == "" || auth.From(ctx).May(auth.Cluster, "") {
		return nil
	}
	log, err := s.Engine.Logs.Latest(t, name)
	if err == nil && (log.Chain.Policy.Archive.Location != location || log.Chain.Policy.Archive.Mirror != mirror) {
		err = api.Errorf(api.Error_FORBIDDEN, "to choose an archive's URL takes an access token that grants cluster")
	}
	return err
}

// visibleStatus names what a caller may see rather than what it may not, so that a new field starts out hidden.
func visibleStatus(ctx context.Context, status *api.StatusResponse) *api.StatusResponse {
	if status == nil || auth.From(ctx).May(auth.Metrics, "") {
		return status
	}
	visible := &api.StatusResponse{
		Healthy: status.Healthy, MetadataLeader: status.MetadataLeader, ClusterVersion: status.ClusterVersion,
		Logs: status.Logs, MoreLogs: status.MoreLogs, LogCount: status.LogCount, SegmentCount: status.SegmentCount, // These are of its own logs already.
	}
	for _, n := range status.Nodes {
		visible.Nodes = append(visible.Nodes, &api.NodeStatus{
			Name: n.Name, Endpoint: n.Endpoint, Zone: n.Zone, State: n.State, MetadataMember: n.MetadataMember, SequencedLogs: n.SequencedLogs,
		})
	}
	if !status.Healthy {
		return withProblem(visible, finding.Hidden.With())
	}
	return visible
}
