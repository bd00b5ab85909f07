package vouch

import (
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

// Verdict judges this node's disk, for its part in a group. It goes by the counts that the others have heard,
// which may be a tick behind the disk. Only [State.Proven] covers a disk's last moments.
//
// A member that was down cannot stand in for one that is absent. Say that C is down, A and B go on, and A's disk goes
// back to when C stopped. A and C then hold the same bytes as after a power cut of all three, and only B knows better.
func (l *State) Verdict(g Group) Verdict {
	if rival := l.Rival(); rival != "" {
		return Verdict{Refuted: true, Why: "its data directory and that of " + rival + " are of two histories, as when copies of the disks have been started elsewhere. " +
			"Stop every node, move away any data directory that has the history which you do not want, and run 'switchyard metadata restore' again"}
	} else if l.refutedBy != "" {
		return Verdict{Refuted: true, Why: l.refutedBy + " has heard more from this disk than it holds"}
	}
	if l.byHand {
		return Verdict{Vouched: true}
	}
	absent := slices.DeleteFunc(slices.Clone(g.Members), func(name string) bool { return name == l.name || l.answered(name) })
	if len(absent) > 0 && 1+len(absent) >= g.Majority {
		return Verdict{Why: "it waits for word from " + strings.Join(absent, " or ")}
	}
	// If a second disk of the group has gone back, only a node outside it can tell.
	if name := l.untried(); name != "" {
		return Verdict{Why: "it waits to hear whether " + name + " answers"}
	}
	return Verdict{Vouched: true}
}

// Vouched reports whether the disk holds all that an earlier incarnation acknowledged firmly in a copy, which is through [Witness.WhenWitnessed].
// It may lack a batch that committed without witnesses, so its "I don't have it" counts only as one of a majority.
func (l *State) Vouched(incarnation, copyID uint64) bool {
	return l.Proven(incarnation) || l.Complete(incarnation, copyID)
}

// Complete reports whether the disk holds all that an earlier incarnation acknowledged in a segment's copy, even without witnesses.
func (l *State) Complete(incarnation, copyID uint64) bool {
	return l.ByHand() || l.HadSealed(incarnation, copyID) || l.recalls(incarnation)
}

// recalls reports whether the memo speaks for an incarnation. It does not outweigh any node that answers.
func (l *State) recalls(incarnation uint64) bool {
	return slices.Contains(l.recalled, incarnation) && l.refutedBy == "" && l.untried() == "" && slices.ContainsFunc(l.nodes, l.answered)
}

// Unrefuted reports whether the disk has stood up to the counts that a group, and any other node in reach, heard
// from an earlier incarnation. A replica that is a majority by itself has no group, so every node must answer.
// No group can tell that an incarnation has ended if the disk moved during it: see moves.go.
func (l *State) Unrefuted(incarnation uint64, g Group) bool {
	if g.Majority == 1 {
		g.Members = l.nodes
	}
	return l.mayHaveRun(incarnation) && l.Verdict(g).Vouched && (l.byHand || l.left(incarnation) == nil)
}

// VouchByHand takes an operator's word for the disk, in every group, for this incarnation.
// It does not outweigh a refutation.
func (l *State) VouchByHand() { l.byHand = true }

// ByHand reports whether an operator's word for the disk stands.
func (l *State) ByHand() bool { return l.byHand && l.refutedBy == "" }

// Compared reports whether all those nodes have answered this incarnation, and nobody has refuted the disk.
func (l *State) Compared(names []string) bool {
	return l.refutedBy == "" && !slices.ContainsFunc(names, func(name string) bool { return name != l.name && !l.answered(name) })
}

// Intact reports whether the disk holds all that it acknowledged together with any one of some nodes. Either those nodes are
// there to speak for themselves, or a quorum of witnesses has found no count beyond that of its last incarnation.
// Like [State.Vouched], it does not cover a batch that committed without witnesses. Two other nodes have synced such a batch.
func (l *State) Intact(names []string) bool {
	away := func(name string) bool { return name != l.name && !l.inTouch(name) }
	return l.Verdict(Group{Members: names, Majority: 2}).Vouched && (l.byHand || !slices.ContainsFunc(names, away)) ||
		len(l.own) > 1 && l.Proven(l.own[len(l.own)-2].Incarnation)
}

// ProvenUpToRestore is the second half of [State.Intact], for what the disk acknowledged before its last restore. That is all that counts
// in a log which has not resumed. The incarnations since may have had no witnesses, as the new store began with three members.
func (l *State) ProvenUpToRestore() bool { return l.Proven(l.brought) }

// mayHaveRun reports whether the disk remembers an incarnation, or has forgotten its first ones.
func (l *State) mayHaveRun(incarnation uint64) bool {
	return l.own[0].Boot > 0 || slices.ContainsFunc(l.own, func(m Counter) bool { return m.Incarnation == incarnation })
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
