package mvcc

import (
	"math"
	"sync"

	"go.etcd.io/etcd/pkg/v3/adt"
)

// A watch has no queue of events. It is either idle, which means that it has been
// sent everything so far, or it has the revision from which its stream will read
// history. A write only wakes the idle watches of its key.
//
// Pushing each event to each watch would need a second path for catching up, and
// a handover between the two in which to lose events. It would also make a write
// cost as much as its key has watches, however far behind they are.
type watch struct {
	id     int64
	stream *Stream
	group  *group

	start                      int64 // no event is older
	noPut, noDelete, wantsPrev bool
	// compacted is the store's when the watch began. In etcd an event at that revision has
	// lost its previous value, and Kubernetes takes that as the sign to list again.
	compacted int64

	// unsent is the first revision that may hold an event, or idle.
	unsent int64
	// slot is the index in group.idle, while idle.
	slot int
}

// idle is no revision that a watch may ask for.
const idle = -1

// A group is the watches of one span.
type group struct {
	span
	size int
	idle []*watch
}

// watches is guarded, along with its watches and streams, by the store's lock
// held for writing, or else by that held for reading and mu.
type watches struct {
	mu     sync.Mutex
	groups map[span]*group
	ranges adt.IntervalTree // of the groups that are not single keys
	// busy has the streams with watches that are not idle.
	busy  map[*Stream]struct{}
	count int64
}

func newWatches() watches {
	return watches{groups: map[span]*group{}, ranges: adt.NewIntervalTree(), busy: map[*Stream]struct{}{}}
}

func (sp span) interval() adt.Interval {
	if sp.end == unbounded {
		sp.end = ""
	}
	return adt.NewStringAffineInterval(sp.key, sp.end)
}

func (ws *watches) join(w *watch, sp span) {
	w.group = ws.groups[sp]
	if w.group == nil {
		w.group = &group{span: sp}
		ws.groups[sp] = w.group
		if !sp.single() {
			ws.ranges.Insert(sp.interval(), w.group)
		}
	}
	w.group.size++
	ws.count++
}

func (ws *watches) leave(w *watch) {
	g := w.group
	ws.count--
	if w.unsent == idle {
		last := len(g.idle) - 1
		g.idle[w.slot] = g.idle[last]
		g.idle[w.slot].slot = w.slot
		g.idle[last] = nil
		g.idle = g.idle[:last]
	}
	g.size--
	if g.size == 0 {
		delete(ws.groups, g.span)
		if !g.single() {
			ws.ranges.Delete(g.interval())
		}
	}
}

// rest makes w idle.
func (w *watch) rest() {
	w.unsent, w.slot = idle, len(w.group.idle)
	w.group.idle = append(w.group.idle, w)
}

// rouse hands w to its stream, to read history from a revision on.
func (ws *watches) rouse(w *watch, revision int64) {
	w.unsent = max(revision, w.start)
	stream := w.stream
	stream.awake = append(stream.awake, w)
	if len(stream.awake) == 1 {
		ws.busy[stream] = struct{}{}
		stream.signal()
	}
}

func (ws *watches) rouseGroup(g *group, revision int64) {
	for _, w := range g.idle {
		ws.rouse(w, revision)
	}
	clear(g.idle)
	g.idle = g.idle[:0]
}

// wake rouses the idle watches that cover v.
func (ws *watches) wake(v *version) {
	if g := ws.groups[span{key: v.record.key}]; g != nil {
		ws.rouseGroup(g, v.modified)
	}
	if ws.ranges.Len() > 0 {
		ws.ranges.Visit(adt.NewStringAffinePoint(v.record.key), func(found *adt.IntervalValue) bool {
			ws.rouseGroup(found.Val.(*group), v.modified)
			return true
		})
	}
}

// oldestUnsent is the oldest revision that some watch still has to read.
func (ws *watches) oldestUnsent() int64 {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	oldest := int64(math.MaxInt64)
	for stream := range ws.busy {
		for _, w := range stream.awake {
			oldest = min(oldest, w.unsent)
		}
	}
	return oldest
}
