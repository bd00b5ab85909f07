package repair

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A rota's period has at least minSlots, none longer than maxSlot.
	minSlots, maxSlot = 4, 5 * time.Minute
	// A node records how far its scrub has got this often, so a restart repeats no more than that.
	recordScrubEvery = 30 * time.Minute
)

// A rota makes each ID due once in every period, at a time that the ID picks. So one time says how far a scrub has got.
type rota struct {
	period time.Duration
	// Whatever was due before done has been visited.
	done time.Time
}

// resume goes on from a time in a node's record, if it has one.
func (r *rota) resume(t *loop.Task, recorded int64) {
	if recorded != 0 {
		r.done = t.Now().Add(-max(0, t.Since(time.Unix(recorded, 0))))
	}
}

// run calls visit for ever, for one slot of time after another. If it has fallen behind, it does not wait between them.
func (r *rota) run(t *loop.Task, visit func(due func(id uint64) bool)) {
	for slot := max(min(r.period/minSlots, maxSlot), time.Millisecond); ; r.done = r.done.Add(slot) {
		if behind := t.Since(r.done); behind >= 2*r.period { // One round makes up for any number.
			r.done = r.done.Add(behind.Truncate(r.period) - r.period)
		}
		t.Sleep(max(0, slot-t.Since(r.done)))
		from := time.Duration(r.done.UnixNano()) % r.period
		visit(func(id uint64) bool { return (time.Duration(id%uint64(r.period))-from+r.period)%r.period < slot })
	}
}

// OldestCheck is how long ago the copy that is next in turn was last due. It is about one period while the scrub keeps up.
func (k *Repairer) OldestCheck() time.Duration {
	return k.scrubRound.period + k.Since(k.scrubRound.done)
}

// resumeScrub goes on from where this node's record says that the last run had got, and keeps that record up to date.
// Otherwise the copies that were due while the node was down, or behind, would wait for another period.
func (k *Repairer) resumeScrub(t *loop.Task) {
	self, _ := k.logs.Store.Node(k.Name)
	k.scrubRound.resume(t, self.Scrubbed)
	k.Go(func(t *loop.Task) {
		for {
			t.Sleep(recordScrubEvery)
			// If this fails, a restart repeats more of the scrub.
			_ = k.logs.Store.UpdateNode(t, k.Name, func(n *metastore.Node) error {
				if n.Name == "" {
					return NoSuchNode(k.Name)
				}
				n.Scrubbed = k.scrubRound.done.Unix()
				if k.archiveRound != nil {
					n.ScrubbedArchives = k.archiveRound.done.Unix()
				}
				return nil
			})
		}
	})
}
