package vouch

import (
	"fmt"
	"maps"
	"slices"
)

const (
	// restTicks is the most ticks between two questions to a node.
	restTicks = 4
	// timeoutTicks is for how many ticks a witness may leave a request unanswered.
	timeoutTicks = 2 * restTicks
)

// A Record is what a [State] keeps on the disk.
type Record struct {
	Own []Counter
	// Compared is the last boot in which every other node answered, and none refuted the disk.
	Compared uint64
	Heard    map[string]reports
	// Witnesses has those of each incarnation for which they have not yet vouched, and Proven the other incarnations that had any.
	Witnesses map[uint64]Witnesses `cbor:",omitempty"`
	Proven    []uint64             `cbor:",omitempty"`
	// Stranded is set if the last incarnation could not change its witnesses, so that the next does not inherit them.
	Stranded bool `cbor:",omitempty"`
	// Sealed has the copies that each incarnation sealed before it gave up its witnesses: see sealed.go.
	Sealed map[uint64][]uint64 `cbor:",omitempty"`
	// Parts says how far each part of the data directory had been synced.
	Parts map[string]Extents `cbor:",omitempty"`
	// Restore is the ID of the disk's last restore, and Unmet names the nodes that have not answered it since. Before is
	// what Own was if the disk has got a new identity meanwhile. See rivals.go.
	Restore uint64    `cbor:",omitempty"`
	Unmet   []string  `cbor:",omitempty"`
	Before  []Counter `cbor:",omitempty"`
	// Brought is the disk's last incarnation before that restore, if it had one.
	Brought uint64 `cbor:",omitempty"`
}

// Counters returns what has been heard, by node.
func (r Record) Counters() map[string][]Counter {
	counters := make(map[string][]Counter, len(r.Heard))
	for name, heard := range r.Heard {
		counters[name] = heard
	}
	return counters
}

// Lacks reports whether the counters would refute a disk on which an incarnation has found this record.
func (r Record) Lacks(disk, incarnation uint64, counters []Counter) bool {
	own := history(r.Own)
	return len(own) > 0 && own.current().Disk == disk &&
		slices.ContainsFunc(counters, func(m Counter) bool { return m.Incarnation != incarnation && own.lacks(m) })
}

// A Message is what one node tells another, in a question or in its answer.
type Message struct {
	// Counters are about the sender and the receiver. An answer adds those that were wanted.
	Counters map[string]reports
	// Wants, in a question, names the nodes that the sender cannot hear for itself.
	Wants []string `cbor:",omitempty"`
	// Histories are the sender's [Record.Own] and [Record.Before], if either node has not met the other since its restore.
	Histories []history `cbor:",omitempty"`
	// Void is the sender's counter, if its incarnation has a rival and has written nothing. See rivals.go.
	Void *Counter `cbor:",omitempty"`

	// Disk, in an answer, is the identity of the sender's disk, or zero if that has been refuted.
	Disk uint64 `cbor:",omitempty"`
	// Holds, in an answer, lists the counters of the sender's earlier incarnations that the question
	// had and that its disk holds. Its present counter makes them redundant.
	Holds []Counter `cbor:",omitempty"`
}

// A peer is what this incarnation has had from another node.
type peer struct {
	// tried is set once a question has ended, and answered once one has been answered.
	tried, answered bool
	rival           bool   // set if it has answered as one, which does not count
	heard           int    // the tick of its last answer
	disk            uint64 // [Message.Disk] of that answer
	// shutOut is its word that it no longer serves this disk's old machines: see moves.go.
	shutOut *shutOut
}

// A State is one incarnation's evidence, about its own disk and as a witness of the
// others. It is a state machine, with no clock, socket or file.
//
// It keeps three invariants. A counter is told to others only once it is on the disk, so an intact disk is never refuted.
// A reported counter is dropped only when its own disk has shown that it holds that counter. And a refutation is final for the incarnation.
type State struct {
	name  string
	own   history // as the disk has it; until Saved is first called, the last counter is not yet there
	heard map[string]reports
	peers map[string]*peer
	nodes []string // the others, in order
	now   int
	// compared is [Record.Compared].
	compared uint64
	// recorded is the count of the last record, which may not be on the disk yet.
	recorded uint64
	// floor is below the count of the next record, and moved is [Config.Moved]. See idle.go.
	floor uint64
	moved bool
	// moves is [Config.Moves].
	moves []Move
	// recalled is [Config.Recalled].
	recalled []uint64

	quorum
	acquaintance
	// replaced is the disk's history under its last identity, if this incarnation is the first under a new one.
	replaced history
	// knew has the nodes whose counters here have not all come from one incarnation.
	knew map[string]bool
	// wrote reports whether this incarnation has written anything that it must not forget.
	wrote func() bool

	refutedBy string
	// lasting is set unless only rivals have refuted the disk.
	lasting bool
	byHand  bool
	// news is set when there is something that should not wait a tick to be saved.
	news bool
}

// NewState starts an incarnation on a disk, from the record that was found there. The
// incarnation must say nothing until its first [State.Record] is on the disk.
func NewState(name string, disk, incarnation uint64, found Record) *State {
	l := &State{
		name: name, heard: map[string]reports{}, peers: map[string]*peer{}, knew: map[string]bool{}, wrote: func() bool { return false },
		quorum: quorum{kept: map[string]keptCount{}, arrivals: map[string]uint64{}, unproven: map[uint64]Witnesses{}, sealed: map[uint64][]uint64{}},
	}
	l.acquaintance = acquaintance{found.Restore, found.Unmet, found.Before, found.Brought}
	counter := Counter{Disk: disk, Incarnation: incarnation}
	if own := history(found.Own); len(own) > 0 && own.current().Disk == disk {
		l.own, l.compared, counter.Boot = own.since(found.Compared), found.Compared, own.current().Boot+1
		l.inherit(found, l.own)
	} else if l.replaced = own; len(l.unmet) > 0 && len(l.before) == 0 {
		l.before = own
	}
	l.own = append(l.own, counter)
	for name, heard := range found.Heard {
		l.heard[name], l.knew[name] = heard, len(heard) > 0
	}
	if slices.ContainsFunc(l.heard[name], l.own.lacks) {
		l.refutedBy, l.lasting = name, true
	}
	return l
}

// SetNodes says which nodes there are.
func (l *State) SetNodes(names []string) {
	l.nodes = slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return name == l.name })
	for _, name := range l.nodes {
		if l.peers[name] == nil {
			l.peers[name] = new(peer)
		}
	}
	if slices.Equal(names, []string{l.name}) {
		l.noteCompared()
	}
}

// Tick notes that time has passed. The time for which the process was frozen counts.
func (l *State) Tick(ticks int) { l.now += ticks }

// Record returns what to write next, with the count one further.
func (l *State) Record() Record {
	r := Record{Own: slices.Clone(l.own), Compared: l.compared, Heard: maps.Clone(l.heard)}
	r.Restore, r.Unmet, r.Before, r.Brought = l.restore, l.unmet, l.before, l.brought
	l.recorded = max(l.own.current().Count, l.floor) + 1
	r.Own[len(r.Own)-1].Count = l.recorded
	l.record(&r)
	l.news = false
	return r
}

// Saved notes that a record is on the disk, so that its count may be told.
func (l *State) Saved(r Record) {
	if saved, own := history(r.Own).current(), l.own.current(); saved.Incarnation != own.Incarnation || saved.Count < own.Count {
		panic(fmt.Sprintf("vouch: the disk's counter would go from %+v back to %+v", own, saved)) // A witness would then refute an intact disk.
	}
	l.own = r.Own
	l.heard[l.name] = l.heard[l.name].without(l.supersedes).with(l.own.current())
}

// identity is that of the disk, or zero if it has been refuted and so can answer for nothing.
func (l *State) identity() uint64 {
	if l.refutedBy != "" {
		return 0
	}
	return l.own.current().Disk
}

// Ask returns the question for a node.
func (l *State) Ask(to string) *Message {
	question := &Message{Counters: l.counters(l.name, to), Void: l.void()}
	if !l.met(to) {
		question.Histories = l.histories()
	}
	for _, name := range l.nodes {
		if name != to && !l.inTouch(name) && l.met(name) {
			question.Wants = append(question.Wants, name)
		}
	}
	return question
}

// Answer takes a node's question, and returns the answer.
func (l *State) Answer(from string, question *Message) *Message {
	// A question without histories does not show whether an unmet node is a rival. Its answer to this node's question will.
	if !l.findRival(from, question) && (l.met(from) || len(question.Histories) > 0) && !l.fromOldMachine(from, question) {
		l.absorb(from, question.Counters)
		l.forgetVoid(from, question)
	}
	wants := slices.DeleteFunc(slices.Clone(question.Wants), func(name string) bool { return !l.met(name) })
	answer := &Message{Disk: l.identity(), Counters: l.counters(append([]string{l.name, from}, wants...)...), Void: l.void()}
	if !l.met(from) || len(question.Histories) > 0 {
		answer.Histories = l.histories()
	}
	for _, m := range question.Counters[l.name] {
		if answer.Void == nil && l.supersedes(m) && m.Incarnation != l.own.current().Incarnation {
			answer.Holds = append(answer.Holds, m)
		}
	}
	return answer
}

// Hear takes the answer to a question that this incarnation asked within the last few ticks.
func (l *State) Hear(from string, answer *Message) {
	if l.findRival(from, answer) {
		l.peers[from].rival = true
		l.Unanswered(from)
		return
	} else if l.fromOldMachine(from, answer) {
		l.Unanswered(from)
		return
	}
	l.absorb(from, answer.Counters)
	if !l.met(from) {
		if l.unmet = without(l.unmet, from); len(l.unmet) == 0 {
			l.before = nil // No node was its rival.
		}
	}
	l.heard[from] = l.heard[from].without(func(m Counter) bool { return slices.Contains(answer.Holds, m) })
	l.forgetVoid(from, answer)
	p := l.peers[from]
	p.tried, p.answered, p.heard, p.disk = true, true, l.now, answer.Disk
	l.noteCompared()
	l.prove()
}

func (l *State) noteCompared() {
	if l.refutedBy == "" && !slices.ContainsFunc(l.nodes, func(name string) bool { return !l.answered(name) }) {
		l.compared = l.own.current().Boot
	}
}

// Unanswered notes that a question to a node got no answer.
func (l *State) Unanswered(to string) {
	l.peers[to].tried = true
	l.prove()
}

func (l *State) counters(names ...string) map[string]reports {
	counters := make(map[string]reports, len(names))
	for _, name := range names {
		counters[name] = l.heard[name]
	}
	if l.void() != nil {
		delete(counters, l.name)
	}
	return counters
}

// absorb keeps counters, this node's own among them: what refuted a disk has to
// reach the other witnesses, in case that disk is put back once more.
func (l *State) absorb(from string, counters map[string]reports) {
	for name, heard := range counters {
		l.noteKnown(name, heard)
		for _, m := range heard {
			if name == l.name && (l.own.holds(m) || l.pardons(m)) {
				continue
			}
			if name == l.name && !l.lasting && l.own.lacks(m) {
				l.refutedBy, l.lasting = from, true
			}
			l.heard[name] = l.heard[name].with(m)
		}
	}
}
