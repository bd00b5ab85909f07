package gateway

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
)

// Suppose that this node's link loses a fifth of its packets. Its peers still hear it, and so do its clients, whose appends
// queue here without end. An overload looks just the same from inside, and clients that moved would only add to that.
// So they are sent away only if the sequencer says that it commits promptly, and most nodes that their own appends are prompt.

// A lag is what is known of why a log's appends queue at this gateway.
type lag struct {
	asked time.Time
	// keptUp is when the sequencer last said that it keeps up.
	keptUp time.Time
}

// faster has the logs whose appends have queued for seconds at this node alone, and names the nodes that do better.
// A node that is short of processor time names none, since that load would follow its clients.
func (g *Gateway) faster(up []string) map[string][]string {
	prompt := slices.DeleteFunc(slices.Clone(up), func(name string) bool {
		return name == g.endpoint.Name || g.peers.Get(name).AppendP99 > standingAge
	})
	if g.peers.Starved() {
		return nil
	}
	faster := map[string][]string{}
	for _, log := range g.used {
		// The sequencer is asked while the others still work off a failover's backlog, so that its answer is here when they have.
		if d := g.logStates[log]; d != nil && g.lags(log, d) && 2*len(prompt) > len(up) {
			faster[log.Name()] = prompt
		}
	}
	return faster
}

// queueing reports whether some log's appends have lately queued here.
func (g *Gateway) queueing() bool {
	return slices.ContainsFunc(g.used, func(log *virtuallog.Log) bool {
		d := g.logStates[log]
		return d != nil && d.looks[0].long
	})
}

// lags goes by the sequencer's last answer, and asks it again. If the sequencer is here, it is the log that must leave.
func (g *Gateway) lags(log *virtuallog.Log, d *logState) bool {
	if !d.looks[0].long || !d.saturated(g.look(log, d)) || log.Chain.Open().Sequencer == g.endpoint.Name {
		return false
	}
	if g.endpoint.Since(d.lag.asked) >= timeouts.Backlog {
		d.lag.asked = g.endpoint.Now()
		sequencer.AskWait(g.endpoint, log, func(wait *sequencer.Wait, err error) {
			if err == nil && wait.Commit <= standingAge/2 {
				d.lag.keptUp = g.endpoint.Now()
			} else if err == nil {
				d.lag.keptUp = time.Time{}
			}
		})
	}
	return g.endpoint.Since(d.lag.keptUp) < timeouts.GiveUp
}
