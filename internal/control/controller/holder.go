package controller

import (
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
)

// Only a handover replaces a holder, since a seal must know whom to ask. Without its holder a
// segment commits on the witnesses, so no append waits for that handover.

// holderSoughtEvery is how often a log in use looks for a holder while there is none to be had.
const holderSoughtEvery = time.Second

// holderFault is the cause for leaving a holder that is gone or going, even if no other can be had.
// If every replica then restarted, the segment could not be sealed without one of them.
func (s *logState) holderFault(own *sequencer.Sequencer) *cause {
	for _, m := range own.Segment.Placement.AllHolders() {
		if why := s.degraded(m.Node); why != nil {
			return why
		} else if s.replicaLost(own, m) {
			return &cause{Kind: chain.ForFailure, Reason: fmt.Sprintf("holder %s was lost", m.Node)}
		}
	}
	return nil
}

// holderWanted is the cause for replacing a segment that waits for witnesses, if the next would not.
// That is only a matter of speed, so it can wait until the log is used.
func (s *logState) holderWanted(open *chain.Segment) *cause {
	has, parts := fastParts(open.Placement)
	if has == parts || !s.log.InUse() || s.Since(s.holderSought) < holderSoughtEvery || !s.placer.CommitsFast(s.log.Chain.Layout) {
		return nil
	}
	why := &cause{Kind: chain.ForUpkeep, Reason: "the segment had no fourth copy"}
	if next, err := s.planNext(why, nil); err == nil {
		if fast, all := fastParts(next.Placement); fast == all && all > 0 {
			return why
		}
	}
	s.holderSought = s.Now()
	return nil
}

// fastParts counts the parts of a placement that have members, and those of them that may commit without witnesses.
func fastParts(p loglet.Placement) (fast, all int) {
	if len(p.Members) > 0 {
		all++
	}
	if p.CommitsFast() {
		fast++
	}
	for _, child := range p.Children {
		f, a := fastParts(child)
		fast, all = fast+f, all+a
	}
	return fast, all
}
