package vouch

import (
	"maps"
	"slices"
)

// A rack loses power. The sequencer of a segment never returns, and a replica reboots. The third
// replica cannot say whether the two went on without it for a while, so the group cannot vouch
// for the one that rebooted. A quorum of witnesses can: a replica acknowledges an append firmly only
// once two of its witnesses keep a count that refutes the disk from before (acknowledge.go).
// After a restart one of those two is among any that leave out just one witness.
//
// spec/witness.pml is a model of this file.

// Holders is how many witnesses must keep a count. With more, a bare majority of five nodes could not serve.
// A replica waits for one more while one answers: see third.go.
const Holders = 2

// Witnesses has the identity of each witness's disk, by name. A node with another disk has forgotten
// what it kept, and is not that witness. With none, an incarnation acknowledges alone and only its group vouches.
type Witnesses map[string]uint64

// A quorum is the part of a [State] that makes its node the subject of a quorum of witnesses.
type quorum struct {
	// witnesses are this incarnation's. Each record names them, and a disk is judged by those that it names.
	witnesses Witnesses
	// stranded is [Record.Stranded].
	stranded bool
	// former are those of the counts before changedAt. An older copy of the disk would ask them,
	// so they remain in force, and no other change is made, until two of them keep that count.
	former    Witnesses
	changedAt uint64
	// kept is the highest count of this incarnation that each node has said is on its disk.
	kept map[string]keptCount
	// addresses are those that the disk has on record, by name. arrivals has the first count after
	// one changed, until this incarnation may rely on that witness again: see arrivals.go.
	addresses map[string]string
	arrivals  map[string]uint64

	// unproven has the last witnesses of each earlier incarnation for which they have not yet vouched. A later
	// incarnation cannot choose others for it, or it might leave out the very two who know better.
	unproven map[uint64]Witnesses
	proven   []uint64
	// sealed is [Record.Sealed].
	sealed map[uint64][]uint64
}

type keptCount struct{ disk, count uint64 }

// inherit takes over what an earlier incarnation knew of those that the disk remembers, and its witnesses. A segment can name
// this incarnation from its first moment. If it then died with a record that names no witnesses, no quorum could vouch for it.
func (q *quorum) inherit(found Record, own history) {
	if !found.Stranded {
		q.witnesses = found.Witnesses[own.current().Incarnation]
	}
	for _, m := range own {
		if witnesses := found.Witnesses[m.Incarnation]; witnesses != nil {
			q.unproven[m.Incarnation] = witnesses
		}
		if copies := found.Sealed[m.Incarnation]; copies != nil {
			q.sealed[m.Incarnation] = copies
		}
		if slices.Contains(found.Proven, m.Incarnation) {
			q.proven = append(q.proven, m.Incarnation)
		}
	}
}

func (q *quorum) record(r *Record) {
	r.Witnesses, r.Proven, r.Sealed = maps.Clone(q.unproven), slices.Clone(q.proven), maps.Clone(q.sealed)
	r.Stranded = q.stranded
	if len(q.witnesses) > 0 {
		r.Witnesses[history(r.Own).current().Incarnation] = q.witnesses
	}
}

// SetWitnesses changes this incarnation's witnesses, unless the last change is unfinished.
func (l *State) SetWitnesses(witnesses Witnesses) {
	if len(l.former) == 0 && !maps.Equal(witnesses, l.witnesses) {
		l.former, l.witnesses, l.changedAt = l.witnesses, witnesses, l.NextCount()
		l.news = true
	}
}

// NextCount is the first count that no copy of the disk made so far can have.
func (l *State) NextCount() uint64 { return l.recorded + 1 }

// Kept notes that a node has one of this incarnation's counts on its disk.
func (l *State) Kept(name string, disk, count uint64) {
	if known := l.kept[name]; known.disk != disk || known.count < count {
		l.kept[name] = keptCount{disk, count}
	}
	if l.keep(l.former, l.changedAt) {
		l.former = nil
	}
	l.settleArrivals()
}

// Witnessed reports whether no quorum would vouch for a copy of the disk from before a count.
func (l *State) Witnessed(count uint64) bool {
	return l.keep(l.witnesses, count) && l.keep(l.former, count)
}

func (q *quorum) keep(witnesses Witnesses, count uint64) bool {
	keeping := q.holders(witnesses, count)
	return len(witnesses) == 0 || keeping >= Holders
}

// holders counts the witnesses that keep a count.
func (q *quorum) holders(witnesses Witnesses, count uint64) (n int) {
	for name, disk := range witnesses {
		if q.keeps(name, disk, count) {
			n++
		}
	}
	return n
}

func (q *quorum) keeps(name string, disk, count uint64) bool {
	kept := q.kept[name]
	return kept.disk == disk && kept.count >= count && q.arrivals[name] == 0
}

// Proven reports whether a quorum has vouched that the disk holds all that an earlier incarnation acknowledged firmly.
func (l *State) Proven(incarnation uint64) bool {
	return l.refutedBy == "" && slices.Contains(l.proven, incarnation)
}

// prove looks for such quorums. It waits until every node has been tried, since any may yet refute the disk.
func (l *State) prove() {
	if len(l.unproven) == 0 || l.refutedBy != "" || l.untried() != "" {
		return
	}
	for _, incarnation := range slices.Sorted(maps.Keys(l.unproven)) {
		absent := 0
		for name, disk := range l.unproven[incarnation] {
			if !l.answered(name) || l.peers[name].disk != disk || l.mayStillServe(name, incarnation) {
				absent++
			}
		}
		if absent < Holders {
			l.proven = append(l.proven, incarnation)
			delete(l.unproven, incarnation)
		}
	}
}
