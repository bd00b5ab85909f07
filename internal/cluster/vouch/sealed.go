package vouch

import "slices"

// Two nodes of five go down, and the metadata store shrinks to three voters. The other three give up their witnesses, since any two
// must now be able to serve alone. One of them, A, has a copy of an open segment whose other replicas are the two that are down.
// Then A restarts. Nobody can rule out that A and one of those two went on acknowledging, so the segment could not be sealed without both.
//
// So before an incarnation gives up its witnesses, it seals each copy that it shares with a node which is down, and lists those in its next record.
//
// A disk with such a record holds all that the incarnation acknowledged in those copies, because the record is later and vouches for
// the segments (parts.go). A disk from before it still names the witnesses, and they keep a later count.

// NoteSealed takes the word of this incarnation that it will acknowledge nothing more in some copies.
func (l *State) NoteSealed(copies []uint64) {
	if len(copies) > 0 {
		incarnation := l.own.current().Incarnation
		l.sealed[incarnation] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.sealed[incarnation], copies))))
	}
}

// HadSealed reports whether an incarnation's own record shows that the disk holds all that the incarnation acknowledged in a copy.
func (l *State) HadSealed(incarnation, copyID uint64) bool {
	return l.refutedBy == "" && slices.Contains(l.sealed[incarnation], copyID)
}

// changeWitnesses has the state take the witnesses that the node would choose now.
func (w *Witness) changeWitnesses(chosen Witnesses) {
	givingUp := len(chosen) == 0 && len(w.state.witnesses) > 0 && len(w.state.former) == 0
	if givingUp && w.config.SealExposed != nil {
		w.state.NoteSealed(w.config.SealExposed())
	}
	w.state.SetWitnesses(chosen)
}
