package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// A growth is the open segment's size at some time, and whether it had grown quickly until then.
type growth struct {
	segment, bytes uint64
	at             time.Time
	quick          bool
}

// growsQuickly is [logState.busy] for the last half second, since a peak may come to a segment that has been open for hours.
func (s *logState) growsQuickly() bool {
	now, last := growth{segment: s.segment, bytes: s.log.CommitPoint().Bytes, at: s.Now()}, s.growth
	if elapsed := now.at.Sub(last.at).Abs(); last.segment != now.segment {
		now.quick = s.busy()
	} else if elapsed >= time.Second/2 {
		now.quick = float64(now.bytes)-float64(last.bytes) > elapsed.Seconds()*busyRate
	} else {
		now = last
	}
	s.growth = now
	return now.quick
}

// contention is the cause for taking a busy log off a machine that its host keeps from running, if a better segment can be had.
//
// The node earns no penalty, since it says itself when it is well again. Other logs stay, and leave it as they roll.
func (s *logState) contention(open *chain.Segment) *cause {
	because := func(role, name string) *cause {
		return &cause{Kind: chain.ForUpkeep, Reason: fmt.Sprintf("the host of %s %s withheld its processors", role, name)}
	}
	if !s.log.InUse() || !s.growsQuickly() {
		return nil
	}
	if s.peers.Get(s.Name).Contended && s.log.Chain.Layout.Pin == "" {
		for _, c := range s.possibleSuccessors() {
			if c.Health == placement.Healthy && !s.declined[c.Node] {
				why := because("sequencer", s.Name)
				why.Heir = c.Node
				return why
			}
		}
	}
	for _, m := range slices.Concat(open.Placement.AllMembers(), open.Placement.AllHolders()) {
		if m.Node != s.Name && s.peers.Get(m.Node).Contended {
			if why := because("replica", m.Node); s.leavesOut(m.Node, open, why) {
				return why
			}
		}
	}
	return nil
}
