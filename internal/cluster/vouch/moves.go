package vouch

import (
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A restart ends a disk's last incarnation, and so seals its copies. A move proves no such thing:
// the disk may be a copy, and that incarnation may still acknowledge appends on the old machine.
//
// So no group vouches for the incarnation that a disk was in when it moved. A quorum of witnesses
// can, because they can stop it. A witness that has saved a count from the new machine keeps no
// more counts from the old one, and once all but one have, the old one can acknowledge nothing
// firmly (quorum.go).
//
// A witness that has moved too may have an old machine of its own, which has made no such promise.
// So a witness counts only at the address that the disk had on record for it before the move, which
// is where the old machine would call it. Otherwise it takes an operator's word that the old
// machine is off.

// A Move says that a disk has turned up at another address than the one at which it last ran.
type Move struct {
	// Incarnation is the disk's last at the old address.
	Incarnation uint64 `json:"incarnation"`
	// Nodes has the address that the disk then had for each node, by name.
	Nodes map[string]string `json:"nodes"`
}

// keptAddresses is how many of a disk's last moves keep their addresses.
const keptAddresses = 16

// WithMove adds a move to a disk's list, which forgets none: the first machine may still run. An
// old move only loses its addresses, so no witness can vouch for its incarnation if none has yet.
func WithMove(moves []Move, m Move) []Move {
	moves = append(slices.Clone(moves), m)
	for i := range len(moves) - keptAddresses {
		moves[i].Nodes = nil
	}
	return moves
}

// movedMethod asks a witness to save a counter from a new machine, and so to shut out the old one.
var movedMethod = rpc.Method[Counter, shutOut]{Name: "vouch.moved"}

// A shutOut is a witness's word that it keeps no more counts from a disk's earlier boots.
type shutOut struct {
	// Disk and Address are the witness's own.
	Disk    uint64
	Address string
	// Heard has every count of the moved disk that the witness had kept by then.
	Heard reports
}

var errReplaced = errors.New("this disk has been started again since, perhaps on another machine")

// left returns the move by which the disk left an incarnation behind, or nil if there is none.
func (l *State) left(incarnation uint64) *Move {
	if i := slices.IndexFunc(l.moves, func(m Move) bool { return m.Incarnation == incarnation }); i >= 0 {
		return &l.moves[i]
	}
	return nil
}

// mayStillServe reports whether a witness may go on keeping the counts of an earlier incarnation.
func (l *State) mayStillServe(name string, incarnation uint64) bool {
	move, word := l.left(incarnation), l.peers[name].shutOut
	return move != nil && (word == nil || word.Disk != l.unproven[incarnation][name] || word.Address != move.Nodes[name])
}

// outlived reports whether a counter's disk is known to have worked in a later boot.
func (l *State) outlived(name string, m Counter) bool {
	return slices.ContainsFunc(l.heard[name], func(later Counter) bool { return later.Disk == m.Disk && later.Boot > m.Boot && !later.idle() })
}

// fromOldMachine reports whether a message's sender knows of no count of its own that is not outlived.
// Nothing that it says is kept: its counts stand for nothing firm, and would refute its replacement.
func (l *State) fromOldMachine(from string, m *Message) bool {
	own := m.Counters[from]
	return len(own) > 0 && !slices.ContainsFunc(own, func(c Counter) bool { return !l.outlived(from, c) })
}

// shutOutAt reports whether a counter is from an old machine of this disk that the witnesses have shut
// out. The disk holds all that it acknowledged firmly, however far it has counted since.
func (l *State) shutOutAt(m Counter) bool {
	return m.Disk == l.own.current().Disk && l.left(m.Incarnation) != nil && l.Proven(m.Incarnation)
}

func (l *State) hearShutOut(from string, word *shutOut) {
	l.absorb(from, map[string]reports{l.name: word.Heard})
	l.peers[from].shutOut = word
	l.prove()
}

func (w *Witness) shutOut(t *loop.Task, from string, counter *Counter) (*shutOut, error) {
	if w.state.Rival() != "" || !w.state.met(from) {
		return nil, errors.New("the disks may be of two histories")
	}
	w.state.absorb(from, map[string]reports{from: {*counter}})
	heard := w.state.heard[from]
	if err := w.Flush(t); err != nil {
		return nil, err
	}
	return &shutOut{w.state.identity(), w.config.Address, heard}, nil
}

// shutOutOldMachines runs until the witnesses have vouched for each incarnation that a move has left behind.
func (w *Witness) shutOutOldMachines(t *loop.Task) {
	unproven := func(m Move) bool { return w.state.unproven[m.Incarnation] != nil }
	for ; slices.ContainsFunc(w.state.moves, unproven); t.Sleep(t.UntilBeat(w.tick())) {
		counter := w.state.own.current()
		if counter.idle() { // An idle count shuts out nobody, since it may be an old machine's.
			continue
		}
		for _, name := range w.state.nodes {
			if p := w.state.peers[name]; p.answered && (p.shutOut == nil || p.shutOut.Disk != p.disk) {
				movedMethod.Go(w.Endpoint, name, &counter, w.keepTimeout(), func(word *shutOut, err error) {
					if err == nil {
						w.state.hearShutOut(name, word)
						w.settle()
					}
				})
			}
		}
	}
}
