package vouch

import "slices"

// A node moves to another machine, on a copy of its directory. Later the old machine boots, beside a peer that has missed the move,
// and tells that peer a count which the copy lacks. But the old machine never reaches the metadata store, and writes nothing.
//
// So an incarnation is idle until it does either, and its counts show that. A directory that has moved pardons the idle counts of incarnations
// that it does not know. If one of those was its own, it has gone back by no write but the last tick's, which any count may lag behind.
// A copy from before the old machine's last work is still refuted, because an idle incarnation keeps telling the count of that work.

// Counts rise from idleCounts while an incarnation is idle, and then from activeCounts. One that starts at zero, as in 0.2.0, is never idle.
const (
	idleCounts   = 1 << 48
	activeCounts = 2 << 48
)

func (m Counter) idle() bool { return idleCounts <= m.Count && m.Count < activeCounts }

// Idle reports whether the record's last count is of an idle incarnation.
func (r Record) Idle() bool { return len(r.Own) > 0 && history(r.Own).current().idle() }

// BeginIdle is called before the first [State.Record].
func (l *State) BeginIdle() {
	l.floor = idleCounts
	for _, m := range slices.Backward(l.own[:len(l.own)-1]) {
		if !m.idle() {
			l.heard[l.name] = l.heard[l.name].with(m)
			return
		}
	}
}

// SetMoved gives [Config.Moved].
func (l *State) SetMoved(moved bool) { l.moved = moved }

// Act ends the idleness, from the next record on.
func (l *State) Act() {
	if l.floor == idleCounts {
		l.floor = activeCounts
	}
}

// LacksWork is [Record.Lacks] without the counts that a directory which has moved would pardon.
func (r Record) LacksWork(disk uint64, counters []Counter) bool {
	return r.Lacks(disk, 0, reports(counters).without(history(r.Own).mayPardon))
}

func (l *State) pardons(m Counter) bool { return l.moved && l.own.mayPardon(m) || l.shutOutAt(m) }

func (h history) mayPardon(m Counter) bool {
	known := func(own Counter) bool { return own.Incarnation == m.Incarnation }
	return len(h) > 0 && m.idle() && m.Disk == h.current().Disk && !slices.ContainsFunc(h, known)
}

// supersedes reports whether a witness that has this disk's present counter has no more need of another.
func (l *State) supersedes(m Counter) bool {
	return l.pardons(m) || l.own.holds(m) && (m.idle() || !l.own.current().idle())
}
