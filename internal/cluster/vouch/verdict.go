package vouch

import (
	"fmt"
	"slices"
	"strings"
)

// A Group is the nodes that acknowledge something together.
type Group struct {
	// Members may or may not list the node that asks.
	Members []string
	// Majority is how many it takes, that node included.
	Majority int
}

// A Verdict is what the evidence says of a disk. The zero value is a wait.
type Verdict struct {
	Vouched, Refuted bool
	// Why says, unless the disk is vouched for, who refuted it or what it waits for.
	Why string
}

// Verdict judges this node's disk, for its part in a group.
func (l *State) Verdict(g Group) Verdict {
	if l.refutedBy != "" {
		return Verdict{Refuted: true, Why: l.refutedBy + " has heard more from this disk than it holds"}
	}
	var present, absent []string
	for _, name := range g.Members {
		if l.answered(name) {
			present = append(present, name)
		} else if name != l.name {
			absent = append(absent, name)
		}
	}
	if l.byHand || 1+len(absent) < g.Majority {
		return Verdict{Vouched: true}
	}

	// The absent could have made a majority with this node. Those present may attest
	// for them, but only all together: one that was down knows no better than
	// one that was running and lost sight.
	unaccounted := slices.DeleteFunc(slices.Clone(absent), func(name string) bool {
		return len(present) > 0 && !slices.ContainsFunc(present, func(witness string) bool { return !l.accounts(witness, name) })
	})
	if len(unaccounted) > 0 && 1+len(unaccounted) >= g.Majority {
		why := "it waits for word from " + strings.Join(unaccounted, " or ")
		if len(present) > 0 {
			why += fmt.Sprintf(", because %s cannot say what happened while out of touch", strings.Join(present, " and "))
		}
		return Verdict{Why: why}
	}
	// That is the weakest evidence, so anyone outside the group may yet refute it.
	if name := l.untried(); name != "" {
		return Verdict{Why: "it waits to hear whether " + name + " answers"}
	}
	return Verdict{Vouched: true}
}

// VouchByHand takes an operator's word for the disk, in every group, for this incarnation.
// It does not outweigh a refutation.
func (l *State) VouchByHand() { l.byHand = true }

// Compared reports whether all those nodes have answered this incarnation, and nobody has refuted the disk.
func (l *State) Compared(names []string) bool {
	return l.refutedBy == "" && !slices.ContainsFunc(names, func(name string) bool { return name != l.name && !l.answered(name) })
}

// Intact reports whether the disk holds all that it acknowledged together with any one of some nodes. Either
// those nodes vouch for it as a group, or a quorum of witnesses has found no count beyond that of its last incarnation.
func (l *State) Intact(names []string) bool {
	return l.Verdict(Group{Members: names, Majority: 2}).Vouched || len(l.own) > 1 && l.Proven(l.own[len(l.own)-2].Incarnation)
}

// HadIncarnation reports whether the disk remembers an incarnation.
func (l *State) HadIncarnation(incarnation uint64) bool {
	return slices.ContainsFunc(l.own, func(m Counter) bool { return m.Incarnation == incarnation })
}

func (l *State) answered(name string) bool { return l.peers[name] != nil && l.peers[name].answered }

func (l *State) inTouch(name string) bool {
	return l.answered(name) && l.now-l.peers[name].heard <= restTicks
}

// untried names a node to which no question of this incarnation has ended yet, if there is one.
func (l *State) untried() string {
	for _, name := range l.nodes {
		if !l.peers[name].tried {
			return name
		}
	}
	return ""
}

// accounts reports whether, with a witness's help, this incarnation needs no more from a node.
func (l *State) accounts(witness, name string) bool {
	return l.byHand || l.answered(name) || l.answered(witness) && slices.Contains(l.peers[witness].attests, name)
}
