package controller

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// These rules bring a log back to the nodes that it is pinned to. Package placement says what a pin is.

// possibleSuccessors lists the nodes to which a sequencer might give its log, best first.
func (s *logState) possibleSuccessors() []placement.Candidate {
	return s.placer.Candidates(append(s.placer.Pinned(s.log.Chain.Layout.Pin), s.log.Chain.Open().Standby)...)
}

// pinnedSequencer names the first pinned node that is eligible, if there is one. This node counts if it is well at
// all. So a log that works moves only up the list, even if the nodes differ in their opinions of each other.
func (s *logState) pinnedSequencer() string {
	layout := s.log.Chain.Layout
	if request := s.pendingSwap(); request != nil {
		layout = request.Layout
	}
	for _, name := range layout.Pin.Nodes() {
		if f := s.placer.Health(name); f == placement.Healthy && !s.declined[name] || name == s.Name && f <= placement.OnProbation {
			return name
		}
	}
	return ""
}

// mayRelieve reports whether the pin lets a node take the log from this one for being slow.
// A load that is too much for the pinned nodes is no reason to leave them.
func (s *logState) mayRelieve(name string) bool {
	pin := s.log.Chain.Layout.Pin
	return placement.PinAllows(pin, name) || !placement.PinAllows(pin, s.Name)
}

// returnToPin is a cause if a pinned node is eligible for a place that another has, and the next segment would give it that place.
func (s *logState) returnToPin(open *chain.Segment) *cause {
	layout, holders := s.log.Chain.Layout, open.Placement.Nodes()
	because := func(name string) *cause { return &cause{Kind: chain.ForUpkeep, Reason: "the log is pinned to " + name} }
	if name := s.pinnedSequencer(); name != "" && name != s.Name {
		return because(name)
	}
	if slices.ContainsFunc(holders, func(name string) bool { return name != s.Name && !placement.PinAllows(layout.Pin, name) }) {
		candidates := s.placer.CandidatesFor(layout.Pin, s.Name)
		for _, c := range candidates[:min(layout.Replicas, len(candidates))] {
			if c.Pinned > 0 && c.Health == placement.Healthy && c.Node != s.Name && !slices.Contains(holders, c.Node) {
				return because(c.Node)
			}
		}
	}
	return nil
}
