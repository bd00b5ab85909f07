package engine

import (
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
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
