// Package stripe spreads one heavy read over several nodes.
//
// Twelve readers of a busy log need twelve times its bytes. No one machine can send that, and often one pair of
// machines cannot even carry the log once. So a segment's batches are cut into stripes, which take turns in sixty slots, and
// a heavy reader deals the slots among the stripe servers: the nodes that hold no copy of the open segment. It makes one
// standing read at each server for that server's share of the slots, and merges what they send by position.
//
//	              ┌── slots 0, 3, 6 … ──▶ server ──┐
//	last replica ─┼── slots 1, 4, 7 … ──▶ server ──┼──▶ every reader
//	              └── slots 2, 5, 8 … ──▶ server ──┘
//
// All readers deal alike, so the replicas send the log once. A reader takes slots away from a server that has failed or stays late
// (late.go). A weak machine or a weak link therefore gets less, with nobody to blame it, and a slow reader holds up no other.
//
// The reader takes a chunk only if it has the position that is due, so a bad deal costs only time.
// The package has no clock and no connections, so that the client and the simulator run the same code.
package stripe

import "math/bits"

// Slots is how many slots the stripes take turns in.
const Slots = 60

// AllSlots has a bit for each slot.
const AllSlots = 1<<Slots - 1

// MaxBatches is the length of the longest stripe.
const MaxBatches = 1 << 20

// Advice is what a node says of how to stripe a log.
type Advice struct {
	// Batches is the length of a stripe: one at the tail, and more for a reader that is far behind. It is zero if some node may not serve shares.
	Batches uint64
	// Entries is about how many entries make a heavy reader's work for a few milliseconds. A reader that asks for ranges cuts the log by it.
	Entries uint64
	// Committed is a position up to which the log is.
	Committed uint64
	// Servers has a place for each node of the cluster, which is empty if that node should not be asked.
	Servers []string
	// Zones has the zone of each of those nodes, and Zone is that of the node that gives the advice.
	Zones []string
	Zone  string
}

// A Share is the stripes of a segment that one node sends to a reader. The zero Share stands for a read of everything.
type Share struct {
	// Batches is the length of a stripe, so the batch at an offset is in the slot offset / Batches % [Slots].
	Batches uint64
	// Slots has a bit for each slot of the share.
	Slots uint64
}

// Valid reports whether the share has some slots, and a length of stripe that can be.
func (s Share) Valid() bool {
	return s.Batches > 0 && s.Batches <= MaxBatches && s.Slots != 0 && s.Slots&^AllSlots == 0
}

// Count returns how many slots the share has. The zero Share has all.
func (s Share) Count() int {
	if s.Batches == 0 {
		return Slots
	}
	return bits.OnesCount64(s.Slots)
}

// Slot returns the slot of the batch at an offset.
func (s Share) Slot(offset uint64) int { return int(offset / s.Batches % Slots) }

// Next returns the first range of offsets that is in a valid share and not before an offset. The range ends with its stripe.
func (s Share) Next(offset uint64) (from, to uint64) {
	slot := s.Slot(offset)
	nth := offset/s.Batches + uint64(bits.TrailingZeros64(s.Slots>>slot|s.Slots<<(Slots-slot)))
	return max(offset, nth*s.Batches), (nth + 1) * s.Batches
}
