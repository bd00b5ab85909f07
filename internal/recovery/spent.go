package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// A restart brings back whatever a ring has not yet written over, and a batch does not name its log.
// After a restore, the node sets aside the batches that no log has, since those may have been given up.
// So its manifest says which of the ring's copies it has seen trimmed away, or deleted with their log.

// A HeldCopy is a fourth copy of which this node's ring may still have batches.
type HeldCopy struct {
	Copy uint64 `json:"copy"`
	// Name, Log and Number are those of its log and its segment. They are dropped once it is spent.
	Name   string `json:"name,omitempty"`
	Log    uint64 `json:"log,omitempty"`
	Number uint64 `json:"number,omitempty"`
}

func (h HeldCopy) spent() bool { return h.Log == 0 }

// noteHeld remembers whose copies this node holds, since a sealed segment no longer names its holders.
func (b *Recorder) noteHeld(c *chain.Chain) {
	if c == nil || b.Ring == nil {
		return
	}
	note := func(s *chain.Segment) {
		for _, m := range s.Placement.AllHolders() {
			if m.Node != b.Name {
				continue
			}
			b.held[m.Copy] = HeldCopy{Copy: m.Copy, Name: c.Name, Log: c.ID, Number: s.Number}
			if m.Incarnation == b.peers.Get(b.Name).Incarnation {
				b.Ring.Named()
			}
		}
	}
	if note(c.Open()); c.Successor != nil {
		note(&c.Successor.Segment)
	}
}

// recordHeld keeps [Manifest.Held] up to date.
func (b *Recorder) recordHeld() {
	if b.Ring == nil {
		return
	}
	store := b.logs.Store
	self, _ := store.Node(b.Name)
	// Until this node has set aside what a restore gave up, a trim or a deletion may have come after that loss.
	rescued := self.Rescued == store.Restoration().ID
	mayHave := b.Ring.MayHave()
	b.manifest.Held = nil
	for _, h := range slices.SortedFunc(maps.Values(b.held), func(a, b HeldCopy) int { return cmp.Compare(a.Copy, b.Copy) }) {
		c := store.Chain(h.Name)
		exists := c != nil && c.ID == h.Log
		if exists && h.Number >= c.Open().Number {
			// It may yet get its first batch.
		} else if !mayHave(h.Copy) {
			delete(b.held, h.Copy)
		} else if rescued && (!exists || h.Number < c.First || c.Segment(h.Number).End.Position <= c.Trim) {
			h = HeldCopy{Copy: h.Copy}
			b.held[h.Copy] = h
		}
		if mayHave(h.Copy) {
			b.manifest.Held = append(b.manifest.Held, h)
		}
	}
}

// Spent reports whether this node has seen the segment of one of its ring's copies trimmed away or deleted.
func (b *Recorder) Spent(copyID uint64) bool {
	h, known := b.held[copyID]
	return known && h.spent()
}
