package controller

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

const forBalance = "its sequencer's node had more than its share of the load"

// Give hands a log that this node sequences to another node, for balance, and waits for that up to a limit.
// Any other reason for a handover comes first, and then takes the place of this one.
func (c *Controller) Give(t *loop.Task, log *virtuallog.Log, to string, limit time.Duration) {
	s := c.byLog[log]
	if s == nil || c.sequencers.Sequencer(log) == nil {
		return
	}
	s.heir = to // A new open segment clears it.
	s.review()
	for began := t.Now(); s.heir != "" && t.Since(began) < limit; {
		log.Changed.WaitFor(t, limit-t.Since(began))
	}
	s.heir = ""
}

// balance is a cause if the log is to be given to a node that can take it.
func (s *logState) balance() *cause {
	if s.heir == "" || s.declined[s.heir] || s.placer.Health(s.heir) != placement.Healthy || s.log.Chain.Layout.Pin != "" {
		return nil
	}
	return &cause{Kind: chain.ForUpkeep, Reason: forBalance, Heir: s.heir}
}
