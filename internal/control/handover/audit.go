package handover

import (
	"fmt"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// auditSeal seals the loglet of a segment that has been handed over, and checks what the seal does.
//
// A planned handover takes the old sequencer's word and needs no seal. A protocol whose seal is
// broken would then work for months, and lose entries at the first failover. So every handover runs
// the seal afterwards. A mismatch is reported, and changes no boundary.
func (d *Driver) auditSeal(t *loop.Task, log *virtuallog.Log, s *chain.Segment) {
	protocol, err := d.logs.Protocols.Loglet(s.Placement.Protocol)
	if err != nil || s.Empty() || s.AcceptedEnd != nil {
		return
	}
	// A rebuild names copies for no incarnation, so each answers as if it could not have forgotten. That is no fault of the protocol's.
	if members := s.Placement.AllMembers(); len(members) > 0 && !slices.ContainsFunc(members, func(m loglet.Member) bool { return m.Incarnation != 0 }) {
		return
	}
	tail, err := protocol.Seal(t, s.Placement)
	if err != nil {
		return // Its nodes are gone, which may be why the log has left them.
	}
	var mismatch string
	if tail < s.End.Offset {
		mismatch = fmt.Sprintf("found %d batches where %d were committed", tail, s.End.Offset)
	} else if protocol.CheckOpen(t, s.Placement) == nil {
		mismatch = "left it open"
	} else {
		return
	}
	// A placement that has been trimmed or moved meanwhile may have been deleted, and then says anything.
	if _, err := d.logs.Store.Refresh(t, log.Name()); err != nil || log.Deleted {
		return
	}
	if now := log.Chain.Segment(s.Number); now != nil && now.Version == s.Version && now.Placement.ID == s.Placement.ID {
		problem := finding.SealBroken.With(s.Placement.Protocol, s.Number, log.Name(), mismatch)
		d.logger.Error(problem.String())
		d.brokenSeals[s.Placement.Protocol] = problem
	}
}

// Problems describes the protocols whose seal has failed its audit.
func (d *Driver) Problems() (problems []finding.Finding) {
	for _, protocol := range slices.Sorted(maps.Keys(d.brokenSeals)) {
		problems = append(problems, d.brokenSeals[protocol])
	}
	return problems
}
