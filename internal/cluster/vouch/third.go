package vouch

import (
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
)

// Two witnesses are enough against one older disk, but they let a commit rest on three nodes. If
// two of those lose their last moments and the third stays away, nobody else has heard of the
// batch. It does not help that one of the three is outside the segment.
//
// So a replica also waits for a third witness, as long as there is one that answers. Its count is
// then on four disks, its own included, and one of them is outside any segment of three replicas.
// The replica does without the third only when every witness that lacks the count is away, has
// failed to keep it, or is late. On five nodes that takes two faults, so one costs no wait.
//
// spec/third.pml is a model of this file.

const (
	// wantedHolders is how many witnesses keep a count, unless too few answer.
	wantedHolders = Holders + 1
	// urgentFanout is how many witnesses are asked to save a count at once. The rest hear at the
	// next tick.
	urgentFanout = wantedHolders + 1
	// The wait for a third witness is counted in steps, so that a pause of this process, whose
	// sockets may hold the receipt, is only one of them.
	patienceStep = 5 * time.Millisecond
)

// An urging is what has become of the requests to one witness.
type urging struct {
	// told is the highest count that it has been urged to keep, and ended the highest whose request
	// has had an answer or has failed.
	told, ended uint64
	// step is the queue's when the witness was last urged with no earlier request out.
	step int
	// late is set from when an acknowledgement has waited out the patience for the witness, until
	// it answers in time or has no request left. So a stream of appends waits only once.
	late bool
}

// patience is how long an acknowledgement waits for a third witness that is not away. On slow disks
// it is the time of a commit: three fsyncs in series, each behind another.
func (w *Witness) patience() time.Duration { return max(timeouts.Silence, 6*w.lastSave) }

// awaitsThird reports whether an acknowledgement that has its two witnesses must wait for another.
func (w *Witness) awaitsThird(a deferredAcknowledgement) bool {
	if w.state.holders(w.state.witnesses, a.count) >= wantedHolders {
		return false
	}
	awaits := false
	for name := range w.state.witnesses {
		if w.state.keeps(name, w.state.witnesses[name], a.count) || !w.mayKeep(name, a.count) {
			continue
		}
		u := w.urgings[name]
		if waited := time.Duration(w.steps-max(a.step, u.step)) * patienceStep; u.told >= a.count && waited > w.patience() {
			u.late = true
			w.urgings[name] = u
		} else {
			awaits = true
		}
	}
	if awaits {
		w.urge(a.count) // One that was asked at first may have gone since.
		w.nextStep.Set(w.Loop, patienceStep, w.step)
	}
	return awaits
}

// NextCount is [State.NextCount].
func (w *Witness) NextCount() uint64 { return w.state.NextCount() }

// Covers reports whether a count is witnessed, and by three witnesses, however many are away.
func (w *Witness) Covers(count uint64) bool {
	return w.state.holders(w.state.witnesses, count) >= wantedHolders && w.state.Witnessed(count)
}

func (w *Witness) step() {
	w.steps++
	w.releaseAcknowledgements()
}

// mayKeep reports whether a witness keeps a count, or can be expected to.
func (w *Witness) mayKeep(name string, count uint64) bool {
	u, away := w.urgings[name], w.config.Away != nil && w.config.Away(name)
	return w.state.keeps(name, w.state.witnesses[name], count) || !away && !u.late && u.ended < count
}

// urge makes sure that urgentFanout witnesses have been asked for a count that is on this node's
// disk. It prefers those that may keep it, and then those whose names follow this node's, so that a
// large cluster shares the work.
func (w *Witness) urge(count uint64) {
	names := slices.Sorted(maps.Keys(w.state.witnesses))
	i, _ := slices.BinarySearch(names, w.Name)
	var hopeful, others []string
	for _, name := range slices.Concat(names[i:], names[:i]) {
		if w.mayKeep(name, count) {
			hopeful = append(hopeful, name)
		} else {
			others = append(others, name)
		}
	}
	for _, name := range append(hopeful, others...)[:min(len(names), urgentFanout)] {
		if u := w.urgings[name]; u.told < count {
			if u.ended >= u.told {
				u.step = w.steps
			}
			u.told = w.state.own.current().Count
			w.urgings[name] = u
			w.tell([]string{name}, true)
		}
	}
}

// noteEnded is called when a request to keep a count has had its answer, or has failed.
func (w *Witness) noteEnded(name string, count uint64, took time.Duration) {
	u := w.urgings[name]
	u.ended = max(u.ended, count)
	u.late = u.late && u.ended < u.told && took > w.patience()
	w.urgings[name] = u
}
