package grpcapi

import (
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/loop"
)

// statusGap is the rest between one status report and the next.
const statusGap = 50 * time.Millisecond

// A status report asks every node about every log, and anyone may ask for /healthz. So a node makes one at a time, and callers share it.
type statusRounds struct {
	begun, ended uint64
	latest       *engine.ClusterStatus
	running      bool
	changed      loop.Signal
}

// ClusterStatus returns one that began after the call did. It is called on the loop, and the result must not be modified.
func (s *Server) ClusterStatus(t *loop.Task) *engine.ClusterStatus {
	all := &s.statusRounds
	for needed := all.begun + 1; all.ended < needed; all.changed.Wait(t) {
		if !all.running {
			all.running = true
			all.begun++
			t.Go(s.makeStatus)
		}
	}
	return all.latest
}

func (s *Server) makeStatus(t *loop.Task) {
	all := &s.statusRounds
	all.latest, all.ended = s.Engine.ClusterStatus(t), all.begun
	all.changed.Broadcast()
	t.Sleep(statusGap)
	all.running = false
	all.changed.Broadcast()
}

// findings converts a report's entries. A caller who limits the logs gets no more subjects than that in a group.
func findings(entries []finding.Entry, limit uint32) (all []*api.Finding) {
	for _, e := range entries {
		if limit > 0 && uint64(len(e.Subjects)) > uint64(limit) {
			e.Subjects = e.Subjects[:limit]
		}
		all = append(all, &api.Finding{
			Code: string(e.Code), Severity: string(e.Severity), Scope: string(e.Scope), Subjects: e.Subjects, Detail: e.Detail, Action: e.Action,
		})
	}
	return all
}

// withProblem gives a status one problem, in place of a report that the caller may not see.
func withProblem(status *api.StatusResponse, problem finding.Finding) *api.StatusResponse {
	status.Problems, status.Findings = []string{problem.String()}, findings([]finding.Entry{{Finding: problem, Severity: finding.Problem}}, 0)
	return status
}
