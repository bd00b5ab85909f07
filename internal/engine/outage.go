package engine

import (
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
)

// whyStopped says what a log that does not serve is waiting for, if this node knows. It is for the errors of callers, who may not be
// allowed a status report, and so asks nobody.
func (e *Engine) whyStopped(log *virtuallog.Log) string {
	if e.config.StoreLost == nil || !e.config.StoreLost() {
		if err := e.Controller.Stuck(log); err != nil {
			return "its handover fails: " + strings.ReplaceAll(err.Error(), "\n", "; ")
		}
		return ""
	}
	if remedy := e.Remedy(); remedy != "" {
		return remedy
	}
	reasons := []string{"the metadata store does not answer"}
	for _, p := range e.Peers.All() {
		if p.Down {
			reasons = append(reasons, finding.NodeDownAndNeeded.With(p.Name, e.Since(p.Since).Round(time.Second)).String())
		} else if p.Up && p.MemberWaits != "" {
			reasons = append(reasons, p.MemberWaits)
		}
	}
	return strings.Join(reasons, "; ")
}

// VouchNeeded is the diagnosis, if the metadata store lacks only an operator's word for some disks.
// It goes by the heartbeats, so every node that is up comes to the same, whether or not it has restarted.
func (e *Engine) VouchNeeded() []finding.Finding {
	if e.config.StoreLost == nil || !e.config.StoreLost() {
		return nil
	}
	var (
		waiting, absent []string
		down            []*health.Peer
	)
	for _, p := range e.Peers.All() {
		if p.Down || p.DiskState == health.DiskFailed { // A node on a dead disk can neither vote nor save a count.
			absent, down = append(absent, p.Name), append(down, p)
		} else if p.Up && p.AwaitsVouch {
			waiting = append(waiting, p.Name)
		}
	}
	if len(waiting) == 0 || len(down) == 0 || e.lacksMajority(down) {
		return nil
	}
	asNode := ""
	if e.config.Secure { // No node can check an access token without the store.
		asNode = " --as-node CERTS"
	}
	return finding.VouchNeeded.Only(strings.Join(waiting, " and "), strings.Join(absent, " or "), asNode)
}

// Remedy is that diagnosis as the whole message of an error, which anyone may see, or else nothing.
func (e *Engine) Remedy() string {
	for _, f := range e.VouchNeeded() {
		return api.NeedsOperator + f.String()
	}
	return ""
}
