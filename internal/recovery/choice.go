package recovery

import (
	"cmp"
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A restore without one machine may go on from a begin that is not known to have committed, and show the segment before it up to
// the boundary that it names. The missing machine may have a later attempt, which never committed either, and which names a lower one.
// If the store is lost again, the disks do not say whether that later attempt was passed over, or had committed after all.
//
// So the restore first says so, in two manifests, of which the next restore hears at least one. The choice of the highest epoch stands, as a
// ballot does in Paxos. Two nodes may rebuild at once, and hear different disks, so a choice is stored in the recovering chain before it is recorded:
// that compare-and-swap lets one restore make only one.

// choice returns the latest choice among the begins with a segment's number, if there is one whose begin has been found.
func (w *walk) choice(s *chain.Segment) (latest *chain.Choice) {
	for _, c := range w.choices {
		if d := w.e.segment(c.ID).description; d != nil && c.Number == s.Number && d.Segment.Era() == s.Era() && (latest == nil || c.Epoch > latest.Epoch) {
			latest = &c
		}
	}
	if w.known != nil && w.known.Recovery.Chosen != nil && w.known.Recovery.Chosen.Number == s.Number {
		return w.known.Recovery.Chosen
	}
	return latest
}

// passedOver reports whether a restore has chosen a rival of a segment, which had therefore committed nothing.
func (w *walk) passedOver(s *chain.Segment) bool {
	c := w.choice(s)
	return c != nil && c.ID != s.ID
}

// unchosen returns the choice that the chain must have before its last segment is reopened, or nil if it needs none or has it.
func (w *walk) unchosen() *chain.Choice {
	last := w.segments[0]
	if c := w.choice(last); c == nil && (last.Number == 0 || w.tookOver(last)) || c != nil && c == w.recovery.Chosen {
		return nil
	}
	return &chain.Choice{Log: w.id, Number: last.Number, ID: last.ID, Epoch: w.e.epoch}
}

// recordChoice has two nodes record the choice of a segment, if there is one. An earlier restore may have reached only one.
func (w *walk) recordChoice(t *loop.Task, s *chain.Segment) error {
	if c := w.choice(s); c != nil && !w.recordOnTwo(t, flushRequest{Choice: c}) {
		return errors.New("two nodes must record from which begin the log goes on, and too few can save that")
	}
	return nil
}

// noteChoice puts a choice in the manifest, unless that has a later one for the log.
func (b *Recorder) noteChoice(c chain.Choice) {
	i := slices.IndexFunc(b.manifest.Choices, func(old chain.Choice) bool { return old.Log == c.Log })
	if i < 0 {
		b.manifest.Choices = append(slices.Clip(b.manifest.Choices), c)
	} else if old := b.manifest.Choices[i]; cmp.Or(cmp.Compare(c.Epoch, old.Epoch), cmp.Compare(c.Number, old.Number)) > 0 {
		b.manifest.Choices = slices.Replace(slices.Clone(b.manifest.Choices), i, i+1, c)
	}
}
