package vouch

import (
	"maps"
	"slices"
)

const (
	// restTicks is the most ticks between two questions to a node.
	restTicks = 4
	// patience is for how many ticks a node may be silent and still be in sight.
	patience = 2 * restTicks
)

// A Record is what a ledger keeps on the disk.
type Record struct {
	Own []Mark
	// Compared is the last boot in which every other node answered, and none refuted the disk.
	Compared uint64
	Heard    map[string]hearsay
	// InSight lists, for each node, the others with which it could not have worked
	// without this one hearing of it.
	InSight map[string][]string
	// Witnesses has those of each run for which they have not yet vouched, and Proven the other runs that had any.
	Witnesses map[uint64]Witnesses `cbor:",omitempty"`
	Proven    []uint64             `cbor:",omitempty"`
	// Sealed has the copies that each run sealed before it gave up its witnesses: see sealed.go.
	Sealed map[uint64][]uint64 `cbor:",omitempty"`
	// Parts says how far each part of the data directory had been synced.
	Parts map[string]Extents `cbor:",omitempty"`
}

// A Word is what one node tells another, in a question or in its answer.
type Word struct {
	// Marks are about the speaker and the listener. An answer adds those that were wanted.
	Marks map[string]hearsay
	// Wants, in a question, names the nodes that the speaker cannot hear for itself.
	Wants []string `cbor:",omitempty"`

	// Disk, in an answer, is the identity of the speaker's disk, or zero if that has been refuted.
	Disk uint64 `cbor:",omitempty"`
	// Holds, in an answer, lists the marks of the speaker's earlier runs that the question
	// had and that its disk holds. Its present mark makes them redundant.
	Holds []Mark `cbor:",omitempty"`
	// Doubts, in an answer, names the nodes that may know more of the speaker's disk
	// than it does, and for which the listener has not stood in.
	Doubts []string `cbor:",omitempty"`
	// StandsIn, in an answer, names the nodes whose word the listener can do without:
	// until the speaker went down, it would have heard if they had worked together.
	StandsIn []string `cbor:",omitempty"`
}

// A pair is a node, and another that it might work with. It is in sight while
// either answers: the node gives its own mark, and the other passes it on.
type pair struct{ node, other string }

// A peer is what this run has had from another node.
type peer struct {
	// tried is set once a question has ended, and answered once one has been answered.
	tried, answered bool
	heard           int      // the tick of its last answer
	disk            uint64   // [Word.Disk] of that answer
	doubting        bool     // that answer had doubts
	standsIn        []string // all that it has stood in for
}

// A Ledger is one run's evidence, about its own disk and as a witness of the
// others. It is a state machine, with no clock, socket or file.
type Ledger struct {
	name  string
	own   history // as the disk has it; until Saved is first called, the last mark is not yet there
	heard map[string]hearsay
	peers map[string]*peer
	nodes []string // the others, in order
	now   int
	// compared is [Record.Compared].
	compared uint64
	// recorded is the count of the last record, which may not be on the disk yet.
	recorded uint64

	// sighted has the tick at which this run last had each pair in sight.
	sighted map[pair]int
	// inherited are the pairs that were in sight when the node went down, and that
	// it has not sighted since. Only these can be stood in for: a witness that was
	// running when it lost sight of a pair cannot tell their end from a cut.
	inherited map[pair]bool

	quorum

	refutedBy string
	byHand    bool
	// news is set when there is something that should not wait a tick to be saved.
	news bool
}

// NewLedger starts a run on a disk, from the record that was found there. The
// run must say nothing until its first [Ledger.Record] is on the disk.
func NewLedger(name string, disk, run uint64, found Record) *Ledger {
	l := &Ledger{
		name: name, heard: map[string]hearsay{}, peers: map[string]*peer{},
		sighted: map[pair]int{}, inherited: map[pair]bool{},
		quorum: quorum{kept: map[string]keptCount{}, unproven: map[uint64]Witnesses{}, sealed: map[uint64][]uint64{}},
	}
	mark := Mark{Disk: disk, Run: run}
	if own := history(found.Own); len(own) > 0 && own.current().Disk == disk {
		l.own, l.compared, mark.Boot = own.since(found.Compared), found.Compared, own.current().Boot+1
		l.inherit(found, l.own)
		for node, others := range found.InSight {
			for _, other := range others {
				l.inherited[pair{node, other}] = true
			}
		}
	}
	l.own = append(l.own, mark)
	if maps.Copy(l.heard, found.Heard); slices.ContainsFunc(l.heard[name], l.own.lacks) {
		l.refutedBy = name
	}
	return l
}

// SetNodes says which nodes there are.
func (l *Ledger) SetNodes(names []string) {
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
func (l *Ledger) Tick(ticks int) {
	l.now += ticks
	maps.DeleteFunc(l.sighted, func(_ pair, at int) bool { return l.now-at > patience })
}

// Record returns what to write next, with the count one further.
func (l *Ledger) Record() Record {
	r := Record{Own: slices.Clone(l.own), Compared: l.compared, Heard: maps.Clone(l.heard), InSight: map[string][]string{}}
	r.Own[len(r.Own)-1].Count++
	l.recorded = history(r.Own).current().Count
	for p := range l.sighted {
		r.InSight[p.node] = append(r.InSight[p.node], p.other)
	}
	for p := range l.inherited {
		r.InSight[p.node] = append(r.InSight[p.node], p.other)
	}
	for _, others := range r.InSight {
		slices.Sort(others)
	}
	l.record(&r)
	l.news = false
	return r
}

// Saved notes that a record is on the disk, so that its count may be told.
func (l *Ledger) Saved(r Record) {
	l.own = r.Own
	l.heard[l.name] = l.heard[l.name].without(l.own.holds).with(l.own.current())
}

// identity is that of the disk, or zero if it has been refuted and so can answer for nothing.
func (l *Ledger) identity() uint64 {
	if l.refutedBy != "" {
		return 0
	}
	return l.own.current().Disk
}

// Ask returns the question for a node.
func (l *Ledger) Ask(to string) *Word {
	question := &Word{Marks: l.marks(l.name, to)}
	for _, name := range l.nodes {
		if name != to && (!l.inTouch(name) || l.peers[name].doubting) {
			question.Wants = append(question.Wants, name)
		}
	}
	return question
}

// Answer takes a node's question, and returns the answer.
func (l *Ledger) Answer(from string, question *Word) *Word {
	l.absorb(from, question.Marks)
	answer := &Word{Disk: l.identity(), Marks: l.marks(append([]string{l.name, from}, question.Wants...)...)}
	for _, m := range question.Marks[l.name] {
		if l.own.holds(m) && m.Run != l.own.current().Run {
			answer.Holds = append(answer.Holds, m)
		}
	}
	for _, name := range l.nodes {
		if l.inherited[pair{from, name}] {
			answer.StandsIn = append(answer.StandsIn, name)
		}
		if name != from && !l.accounts(from, name) {
			answer.Doubts = append(answer.Doubts, name)
		}
	}
	return answer
}

// Hear takes the answer to a question that this run asked within the last few ticks.
func (l *Ledger) Hear(from string, answer *Word) {
	l.absorb(from, answer.Marks)
	l.heard[from] = l.heard[from].without(func(m Mark) bool { return slices.Contains(answer.Holds, m) })
	p := l.peers[from]
	p.tried, p.answered, p.heard, p.doubting = true, true, l.now, len(answer.Doubts) > 0
	p.disk = answer.Disk
	l.noteCompared()
	l.prove()
	for _, name := range answer.StandsIn {
		if !slices.Contains(p.standsIn, name) {
			p.standsIn = append(p.standsIn, name)
		}
	}
	for _, name := range l.nodes {
		if name == from {
			continue
		}
		if !slices.Contains(answer.Doubts, name) {
			l.sight(pair{from, name})
		}
		l.sight(pair{name, from})
	}
}

func (l *Ledger) noteCompared() {
	if l.refutedBy == "" && !slices.ContainsFunc(l.nodes, func(name string) bool { return !l.answered(name) }) {
		l.compared = l.own.current().Boot
	}
}

// Unanswered notes that a question to a node got no answer.
func (l *Ledger) Unanswered(to string) {
	l.peers[to].tried = true
	l.prove()
}

// Silent notes that a question to a node has waited for restTicks in vain. Its pairs
// that nobody else has answered for meanwhile are out of sight, without more patience.
func (l *Ledger) Silent(to string) {
	before := len(l.sighted)
	maps.DeleteFunc(l.sighted, func(p pair, at int) bool { return (p.node == to || p.other == to) && l.now-at >= restTicks })
	l.news = l.news || len(l.sighted) < before
}

func (l *Ledger) sight(p pair) {
	_, was := l.sighted[p]
	l.news = l.news || !was
	l.sighted[p] = l.now
	delete(l.inherited, p)
}

func (l *Ledger) marks(names ...string) map[string]hearsay {
	marks := make(map[string]hearsay, len(names))
	for _, name := range names {
		marks[name] = l.heard[name]
	}
	return marks
}

// absorb keeps marks, this node's own among them: what refuted a disk has to
// reach the other witnesses, in case that disk is put back once more.
func (l *Ledger) absorb(from string, marks map[string]hearsay) {
	for name, heard := range marks {
		for _, m := range heard {
			if name == l.name && l.own.holds(m) {
				continue
			}
			if name == l.name && l.refutedBy == "" && l.own.lacks(m) {
				l.refutedBy = from
			}
			l.heard[name] = l.heard[name].with(m)
		}
	}
}
