package controller

import (
	"fmt"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// A pin keeps a log's open segments on the nodes that an operator chose, such as the machines with the
// fastest links. It is a preference and never a condition: a pinned node that fails is replaced as any
// other would be, and the log returns to it once its penalty has ended. Failovers take no notice of it,
// and the spread over zones comes first.

// settlePin gives a wish's layout its pin, given the one that the log has.
func settlePin(wish *chain.Wish, had chain.Pin) error {
	switch {
	case wish.Pin == nil:
		if wish.Layout.Pin = had; slices.ContainsFunc(wish.Nodes, func(name string) bool { return !pinAllows(had, name) }) {
			return api.Errorf(api.Error_INVALID, "the log is pinned to %s, and would return there: "+
				"add --pin to pin it to the new nodes, or --pin=false to unpin it", had)
		}
	case !*wish.Pin:
		wish.Layout.Pin = ""
	case len(wish.Nodes) == 0:
		return api.Errorf(api.Error_INVALID, "name the nodes to pin the log to")
	default:
		wish.Layout.Pin = chain.PinTo(wish.Nodes...)
	}
	return nil
}

func pinAllows(pin chain.Pin, name string) bool {
	return pin == "" || slices.Contains(pin.Nodes(), name)
}

// pinned returns the nodes of a pin that can take a segment, in its order but for those that have been too slow.
// One that has just been relieved as the sequencer stays a replica, which has less to send.
func (c *Controller) pinned(pin chain.Pin) []string {
	nodes := slices.DeleteFunc(pin.Nodes(), func(name string) bool {
		f := c.fitness(name)
		return f > onProbation || f == onProbation && c.penalty(name).fault != slowSequencer
	})
	slices.SortStableFunc(nodes, func(a, b string) int { return int(c.fitness(a) - c.fitness(b)) })
	return nodes
}

// heirs lists the nodes to which a sequencer might give its log, best first.
func (s *steward) heirs() []Candidate {
	return s.Candidates(append(s.pinned(s.log.Chain.Layout.Pin), s.log.Chain.Open().Standby)...)
}

// pinnedSequencer names the first pinned node that is fit, if there is one. This node counts if it is well at
// all. So a log that works moves only up the list, even if the nodes differ in their opinions of each other.
func (s *steward) pinnedSequencer() string {
	layout := s.log.Chain.Layout
	if wish := s.wish(); wish != nil {
		layout = wish.Layout
	}
	for _, name := range layout.Pin.Nodes() {
		if f := s.fitness(name); f == fit && !s.declined[name] || name == s.Name && f <= onProbation {
			return name
		}
	}
	return ""
}

// mayRelieve reports whether the pin lets a node take the log from this one for being slow.
// A load that is too much for the pinned nodes is no reason to leave them.
func (s *steward) mayRelieve(name string) bool {
	pin := s.log.Chain.Layout.Pin
	return pinAllows(pin, name) || !pinAllows(pin, s.Name)
}

// returnToPin is a cause if a pinned node is fit for a place that another has, and the next segment would give it that place.
func (s *steward) returnToPin(open *chain.Segment) *cause {
	layout, holders := s.log.Chain.Layout, open.Placement.Nodes()
	because := func(name string) *cause { return &cause{Kind: chain.ForUpkeep, Reason: "the log is pinned to " + name} }
	if name := s.pinnedSequencer(); name != "" && name != s.Name {
		return because(name)
	}
	if slices.ContainsFunc(holders, func(name string) bool { return name != s.Name && !pinAllows(layout.Pin, name) }) {
		candidates := s.candidatesFor(layout.Pin, s.Name)
		for _, c := range candidates[:min(layout.Replicas, len(candidates))] {
			if c.pinned > 0 && c.fitness == fit && c.Node != s.Name && !slices.Contains(holders, c.Node) {
				return because(c.Node)
			}
		}
	}
	return nil
}

// PinWarning says so if a log cannot be where it is pinned.
func (c *Controller) PinWarning(log *chain.Chain) string {
	pin, open := log.Layout.Pin, log.Open()
	var gone, absent []string
	for _, name := range pin.Nodes() {
		if n, ok := c.logs.Store.Node(name); !ok || n.State != metastore.Serving {
			gone = append(gone, name)
		} else if !slices.Contains(open.Nodes(), name) {
			absent = append(absent, name)
		}
	}
	others := slices.DeleteFunc(open.Nodes(), func(name string) bool { return pinAllows(pin, name) })
	switch {
	case len(gone) > 0:
		return fmt.Sprintf("log %q is pinned to %s, which takes no segments any more: choose other nodes with 'switchyard swap %[1]s --nodes NODES --pin'",
			log.Name, strings.Join(gone, ","))
	case len(absent) > 0 && len(others) > 0:
		return fmt.Sprintf("log %q uses %s in place of the pinned %s: it returns by itself once that is well, unless it shares a zone with another copy",
			log.Name, strings.Join(others, ","), strings.Join(absent, ","))
	}
	return ""
}
