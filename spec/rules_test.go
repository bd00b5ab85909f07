package spec

import (
	"iter"
	"math/bits"
	"slices"
)

// This file compares commit rules, by trying every way in which one batch can meet some faults.
// Unlike the Spin models it has no interleavings, and so can afford seven nodes and several rules
// side by side. The metadata store is taken to serve. No node has the sequencer's part, so a stripe
// of a striped segment is like any other segment.

// A set has nodes as its bits.
type set uint8

func first(n int) set        { return 1<<n - 1 }
func (s set) size() int      { return bits.OnesCount8(uint8(s)) }
func (s set) has(n int) bool { return s>>n&1 != 0 }

// subsets yields those whose sizes are from least to most.
func (s set) subsets(least, most int) iter.Seq[set] {
	return func(yield func(set) bool) {
		for sub := s; ; sub = (sub - 1) & s {
			if least <= sub.size() && sub.size() <= most && !yield(sub) || sub == 0 {
				return
			}
		}
	}
}

// A layout has its replicas on the first nodes. Three replicas have the next node as their holder.
type layout struct{ nodes, replicas int }

func (l layout) all() set      { return first(l.nodes) }
func (l layout) members() set  { return first(l.replicas) }
func (l layout) majority() int { return l.replicas/2 + 1 }
func (l layout) copies() set   { return first(max(l.replicas, 4)) }

// following returns up to n of some nodes, those after a replica first.
func (l layout) following(replica int, among set, n int) (chosen set) {
	for i := 1; i < l.nodes && chosen.size() < n; i++ {
		chosen |= among & (1 << ((replica + i) % l.nodes))
	}
	return chosen
}

// faults are what befalls one batch.
type faults struct {
	// The late nodes never hear of the batch, the disks that go back lose it and restart, and the
	// absent nodes answer nobody afterwards.
	late, back, absent set
	// files is set if only the segments' volumes go back, and the disks keep their counts.
	files bool
	// restarted are further nodes that lose their memory. With cut they lose power at the commit, and
	// have only what it waited for. Otherwise whatever was sent before the commit arrives, and is saved.
	restarted set
	cut       bool
}

// A rule is a way to commit.
type rule struct {
	// asks returns the witnesses that a replica asks, and enough says whether some of them will do.
	asks   func(l layout, replica int, up set) set
	enough func(l layout, keepers, asked set) bool
	// fourth is set if all the copies commit without witnesses, and apart if the holder's ring is not
	// on the segments' volume.
	fourth, apart bool
	notice        notice
}

// A notice is what the nodes without a copy hear of a batch, in memory.
type notice int

const (
	noNotice notice = iota
	// intent comes from the sequencer, as it sends the batch.
	intent
	// synced comes from each replica, before its acknowledgement.
	synced
)

func asksFour(l layout, replica int, up set) set { return l.following(replica, up, 4) }

func anyTwo(_ layout, keepers, _ set) bool { return keepers.size() >= 2 }

func anyThree(_ layout, keepers, asked set) bool {
	return keepers.size() >= max(2, min(3, asked.size()))
}

// asksOutsideFirst asks some witnesses, of which as many as possible are outside the replicas.
func asksOutsideFirst(n int) func(layout, int, set) set {
	return func(l layout, replica int, up set) set {
		outside := l.following(replica, up&^l.members(), n)
		if outside.size() < n {
			return outside | l.following(replica, up&l.members(), max(n, 3)-outside.size())
		}
		return outside
	}
}

type outcome int

const (
	serves outcome = iota
	waits
	loses
)

func (o outcome) String() string { return [...]string{"serves", "waits", "LOSES"}[o] }

// A trace is what a batch has left behind, before any disk goes back.
type trace struct {
	committed bool
	// data have the batch, and counted are the replicas that have saved a count since.
	data, counted set
	// refutable are those of the counted that a witness refutes if they go back.
	refutable set
	// told is set if the listeners have had their notice.
	told bool
}

// canCommit reports whether the nodes that are not late are enough.
func (l layout) canCommit(late set) bool {
	return (l.members()&^late).size() >= l.majority() && (l.nodes < 5 || (l.all()&^late).size() >= 3)
}

// traces lists the worst that a batch can leave. The witnesses that were quickest are always those
// that help least.
func (r rule) traces(l layout, f faults) []trace {
	up, unsaved, forgetful := l.all()&^f.late, set(0), f.absent
	if f.cut {
		unsaved = f.restarted
	}
	if !f.files {
		forgetful |= f.back
	}
	traces := []trace{{told: r.notice == intent}} // The batch has reached no disk.
	for firm := range (l.members() & up).subsets(l.majority(), l.majority()) {
		t := trace{committed: true, data: firm | l.members()&up&^unsaved}
		for n := range l.replicas {
			if l.nodes >= 5 && firm.has(n) {
				t.counted |= 1 << n
				if asked := r.asks(l, n, up); asked&^forgetful&^unsaved != 0 || !r.enough(l, asked&forgetful, asked) {
					t.refutable |= 1 << n
				}
			}
		}
		traces = append(traces, t)
	}
	if r.fourth && l.nodes >= 5 && l.copies()&f.late == 0 {
		traces = append(traces, trace{committed: true, data: l.copies(), told: r.notice != noNotice})
	}
	if up&^forgetful != 0 && l.nodes >= 5 { // The regular count may also have gone round by then.
		for _, t := range slices.Clone(traces[1:]) {
			t.counted, t.refutable = t.data&l.members(), t.data&l.members()
			traces = append(traces, t)
		}
	}
	return traces
}

// worst returns the worst outcome of some faults.
func (r rule) worst(l layout, f faults) (worst outcome) {
	for _, t := range r.traces(l, f) {
		worst = max(worst, r.seal(l, f, t))
	}
	return worst
}

// seal follows quorum/tally.go, and for the fourth copy journal/fourth-copy.md.
func (r rule) seal(l layout, f faults, t trace) outcome {
	present, running := l.all()&^f.absent, l.all()&^f.absent&^f.back&^f.restarted
	lost, damaged, blank := f.back, f.back&t.refutable, set(0)
	if f.files {
		damaged, blank = f.back&t.counted, f.back&t.counted // They fall short of their own records.
		if r.apart {
			lost &= l.members()
		}
	}
	found, decided := t.data&present&^lost != 0, true
	if r.fourth && l.nodes >= 5 && running&l.copies() == 0 {
		decided = (l.copies() & present &^ blank).size() >= 3
		if t.told && !found && running&^f.late != 0 {
			if r.notice == synced {
				damaged |= t.data
			} else if l.copies()&f.absent != 0 {
				decided = false
			}
		}
	}

	sound, away := l.members()&present&^damaged, l.members()&(f.absent|blank)
	vouched := l.nodes >= 5 && f.absent.size() < 2
	if !vouched && away.size()+1 >= l.majority() {
		sound &= running
	}
	switch {
	case !decided || sound.size() < l.majority():
		return waits
	case t.committed && !found:
		return loses
	}
	return serves
}

// everyFault yields up to two late nodes, four older disks and two absent nodes. Of the rest none
// restarts, or all do, or all but one.
func (l layout) everyFault(yield func(faults) bool) {
	var rest []faults
	for _, files := range []bool{false, true} {
		rest = append(rest, faults{files: files}, faults{files: files, restarted: l.all()})
		for spared := range l.all().subsets(0, 1) {
			rest = append(rest, faults{files: files, restarted: l.all() &^ spared, cut: true})
		}
	}
	for late := range l.all().subsets(0, 2) {
		if !l.canCommit(late) {
			continue
		}
		for back := range l.all().subsets(0, 4) {
			for absent := range (l.all() &^ back).subsets(0, 2) {
				for _, f := range rest {
					f.late, f.back, f.absent = late, back, absent
					if !yield(f) {
						return
					}
				}
			}
		}
	}
}
