package vouch

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A replica is busy if it has been given more than quietAppends in this tick or the last.
	quietAppends = 8
	// urgentFanout is how many witnesses are asked to save a count at once. The rest hear at the next tick.
	urgentFanout = 4
)

// An ackQueue holds back a replica's acknowledgements until its witnesses keep a count: see quorum.go.
//
// A quiet replica waits for a count that is later than the append, which costs a message and a
// witness's fsync. A busy one cannot afford that, and waits only for the count of the tick before
// the last, which is normally kept already. Cut off from its witnesses, it stops within two ticks.
type ackQueue struct {
	// lastTick and tickBefore are the first counts that followed those ticks.
	lastTick, tickBefore uint64
	// appends counts those of this tick, and appendsBefore those of the last.
	appends, appendsBefore int

	// deferred is in the order of the acknowledgements, each of which stands for those before it.
	deferred []deferredAcknowledgement
	// wanted are the counts that appends need and that the witnesses have not been urged to keep.
	// All up to urgentUpTo have been.
	wanted     []uint64
	urgentUpTo uint64

	// stranded counts the ticks for which only former witnesses have been missing.
	stranded int
}

type deferredAcknowledgement struct {
	count uint64
	since time.Time
	send  func()
}

// Appending is called when a replica is given an append. Once that is synced, the replica
// passes its acknowledgement to the function that is returned, which sends it in due course.
func (w *Witness) Appending() (whenWitnessed func(acknowledge func())) {
	if w.appends == 0 && len(w.state.witnesses) == 0 {
		w.state.SetWitnesses(w.chooseWitnesses()) // An incarnation that has just begun does not wait for a tick.
	}
	count := w.state.NextCount()
	w.appends++
	if max(w.appends, w.appendsBefore) > quietAppends {
		count = w.tickBefore
	}
	if count > w.urgentUpTo && !slices.Contains(w.wanted, count) && !w.state.Witnessed(count) {
		w.wanted = append(w.wanted, count)
		w.state.news = w.state.news || count == w.state.NextCount()
		w.settle()
	}
	w.Wake()
	return func(acknowledge func()) {
		if len(w.deferred) == 0 && w.state.Witnessed(count) {
			acknowledge()
			return
		}
		w.deferred = append(w.deferred, deferredAcknowledgement{count, w.Now(), acknowledge})
	}
}

// Unwitnessed is how long the oldest acknowledgement has been held back, if any is.
func (w *Witness) Unwitnessed() time.Duration {
	if len(w.deferred) == 0 {
		return 0
	}
	return w.Since(w.deferred[0].since)
}

// tickAckQueue starts a tick, and reports whether the queue needs the witnesses to be told of it.
func (w *Witness) tickAckQueue() (needed bool) {
	w.tickBefore, w.lastTick = w.lastTick, w.state.NextCount()
	w.appendsBefore, w.appends = w.appends, 0
	chosen := w.chooseWitnesses()
	w.changeWitnesses(chosen)

	// A node that was cut off while most of its witnesses were replaced can never finish the change.
	// A new incarnation can begin afresh, as no older disk is vouched for in the segments that name it.
	w.stranded++
	if len(w.state.former) == 0 || len(chosen) == 0 || !w.state.keep(chosen, w.state.changedAt) {
		w.stranded = 0
	} else if w.stranded == timeoutTicks {
		w.config.Stranded()
	}
	return len(w.deferred) > 0 || len(w.state.former) > 0
}

func (w *Witness) chooseWitnesses() Witnesses {
	if w.config.Witnesses == nil {
		return nil
	}
	return w.config.Witnesses()
}

// AwaitAlone returns once this node acknowledges without witnesses. [Config.Witnesses] must name none by now.
func (w *Witness) AwaitAlone(t *loop.Task) error {
	for began := w.state.now; len(w.state.witnesses)+len(w.state.former) > 0; w.Changed.WaitFor(t, w.tick()) {
		if w.state.now-began > timeoutTicks {
			return errors.New("too few witnesses answer")
		}
	}
	return nil
}

// Settled reports whether this node's witnesses are those that it would choose now, and the former ones are
// no longer needed. Until then it could be stranded by a cut that would otherwise leave it enough of them.
func (w *Witness) Settled() bool {
	return len(w.state.former) == 0 && maps.Equal(w.state.witnesses, w.chooseWitnesses())
}

// releaseAcknowledgements urges some witnesses once a count that is wanted has been saved, and sends what may be sent.
func (w *Witness) releaseAcknowledgements() {
	saved := w.state.own.current().Count
	if ready := func(count uint64) bool { return count <= saved }; slices.ContainsFunc(w.wanted, ready) {
		w.wanted, w.urgentUpTo = slices.DeleteFunc(w.wanted, ready), saved
		w.tell(w.nearestWitnesses(), true)
	}
	for len(w.deferred) > 0 && w.state.Witnessed(w.deferred[0].count) {
		send := w.deferred[0].send
		w.deferred[0], w.deferred = deferredAcknowledgement{}, w.deferred[1:]
		send()
	}
}

// nearestWitnesses picks those that answer and whose names follow this node's, so that a large cluster shares the work.
func (w *Witness) nearestWitnesses() []string {
	names := slices.Sorted(maps.Keys(w.state.witnesses))
	i, _ := slices.BinarySearch(names, w.Name)
	names = slices.Concat(names[i:], names[:i])
	if len(names) > urgentFanout {
		names = slices.DeleteFunc(names, func(name string) bool { return !w.state.inTouch(name) })
	}
	return names[:min(len(names), urgentFanout)]
}
