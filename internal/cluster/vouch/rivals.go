package vouch

import (
	"maps"
	"slices"
)

// Copies of the disks are started without a restore, so they keep the cluster's ID. One of those machines is later given to a restore. It has heard counts from the
// other copies that the live disks lack, and the live nodes have heard counts that it lacks. One disk that has gone back cannot cause that,
// since it has heard only what the others hold. So two disks that refute each other are rivals: they are of two histories, and only an
// operator knows which is wanted.
//
// A rival is refuted like any other disk, but only for its incarnation. Neither keeps anything that the other says, so once one has been
// taken away, the other is as if the two had never met. A refutation by any node that is no rival lasts.
//
// No count may get round that through a third node. So after a restore a node passes on and takes no hearsay about another until it has met it.
// And a machine with an empty disk, which can know nobody for a rival, forgets the count of one that says that it has written nothing.

// An acquaintance is the part of a [State] that finds its rivals.
type acquaintance struct {
	// These are as in [Record].
	restore uint64
	unmet   []string
	before  history
	brought uint64
}

// Restored gives the ID of the disk's last restore, or zero. It is called before the first [State.Record].
func (l *State) Restored(id uint64) {
	if id != l.restore {
		l.acquaintance = acquaintance{restore: id, before: l.replaced, unmet: without(slices.Sorted(maps.Keys(l.heard)), l.name)}
		if len(l.own) > 1 {
			l.brought = l.own[len(l.own)-2].Incarnation
		}
	}
}

// Rival names a node whose disk and this one refute each other, unless this one's refutation lasts.
func (l *State) Rival() string {
	if l.lasting {
		return ""
	}
	return l.refutedBy
}

// void is for [Message.Void].
func (l *State) void() *Counter {
	if l.Rival() == "" || l.wrote() {
		return nil
	}
	return new(l.own.current())
}

// forgetVoid leaves this disk as if it had never heard from a void incarnation, unless that would cost it older evidence.
func (l *State) forgetVoid(from string, m *Message) {
	if m.Void == nil || l.knew[from] {
		return
	}
	if i, found := slices.BinarySearchFunc(l.heard[from], *m.Void, byIncarnation); found && l.heard[from][i].Count <= m.Void.Count {
		l.heard[from], l.news = nil, true
	}
}

// noteKnown keeps [State.knew] up to date, before some counters of a node are absorbed.
func (l *State) noteKnown(name string, counters reports) {
	isNew := func(m Counter) bool {
		_, found := slices.BinarySearchFunc(l.heard[name], m, byIncarnation)
		return !found
	}
	if len(l.heard[name]) > 0 && slices.ContainsFunc(counters, isNew) {
		l.knew[name] = true
	}
}

func (l *State) met(name string) bool { return !slices.Contains(l.unmet, name) }

// histories is for [Message.Histories].
func (l *State) histories() []history {
	if len(l.before) == 0 {
		return []history{l.own}
	}
	return []history{l.own, l.before}
}

// findRival reports whether the sender of a message is one. A third node may have given either disk a new identity by now,
// so the one that it brought to the restore counts too. Once both have new ones, nothing is left to dispute.
func (l *State) findRival(from string, m *Message) bool {
	if len(m.Histories) == 0 || slices.ContainsFunc(m.Histories, history.malformed) {
		return false
	}
	refuted := func(heard reports, histories ...history) bool {
		return slices.ContainsFunc(histories, func(h history) bool { return slices.ContainsFunc(heard, h.lacks) })
	}
	ofOwn, ofTheirs := m.Counters[l.name], l.heard[from]
	own := refuted(ofOwn, l.own)
	rival := own && refuted(ofTheirs, m.Histories...) || refuted(ofOwn, l.histories()...) && refuted(ofTheirs, m.Histories[0])
	if rival && own && l.refutedBy == "" {
		l.refutedBy = from
	}
	return rival
}

func (h history) malformed() bool {
	return len(h) == 0 || h.current().Boot < h[0].Boot || h.current().Boot-h[0].Boot != uint64(len(h)-1)
}

func without(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name })
}
