package loglet

import "time"

// SlotCount is how many slots a segment's batches take turns in. Up to six nodes can share them equally.
const SlotCount = 60

// Slots is a set of a segment's batches, with one bit for each slot. The batch at an offset is in the slot offset % [SlotCount].
type Slots uint64

// AllSlots has every batch.
const AllSlots Slots = 1<<SlotCount - 1

// Has reports whether the batch at an offset is in the set.
func (s Slots) Has(offset Offset) bool { return s>>(offset%SlotCount)&1 != 0 }

// FeedLease is how long one call of [Feeder.Feed] lasts.
const FeedLease = 2 * time.Second

// FeedCredit is how many bytes one call of [Feeder.Feed] may bring. It bounds what queues for a node that has stopped.
const FeedCredit = 8 << 20

// A Feeder is a [Loglet] that sends a node the batches of an open segment as they are appended. That is
// optional: any other loglet is asked for each batch once it has committed, which costs followers a round trip.
type Feeder interface {
	// Feed asks for the batches in some slots that are appended to p from now on, until [FeedLease] has passed or [FeedCredit] is used up.
	// It replaces this node's last call for p. It is only a hint, so batches may be missing, repeated or out of order, and
	// they need not be committed. Deliver is called on the loop, and must copy what it keeps.
	Feed(p Placement, slots Slots, deliver func(offset Offset, batch []byte))
}
