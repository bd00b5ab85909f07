package quorum

// A Witness lets a [Replica] tell an intact disk from an older copy of it, after a restart. See package vouch.
type Witness interface {
	// Vouched says whether the disk is known to hold all that an earlier incarnation acknowledged firmly in a copy.
	Vouched(incarnation, copyID uint64) bool
	// Complete says whether the disk is known to hold what that incarnation acknowledged bare too.
	Complete(incarnation, copyID uint64) bool
	// Unrefuted says whether the disk has stood up to what others heard from an earlier incarnation,
	// which was one of a majority of those nodes.
	Unrefuted(incarnation uint64, nodes []string, majority int) bool
	// Wake is called before each write, and when a copy is prepared for appends.
	Wake()
	// WhenWitnessed is called once an append has been synced. It holds back the acknowledgement
	// until no disk that lacks the append could be vouched for, and keeps their order.
	WhenWitnessed(acknowledge func())
	// HasWitnesses says whether WhenWitnessed would wait.
	HasWitnesses() bool
	// NextCount returns the first count that no copy of the disk made so far can have.
	NextCount() uint64
	// Covers says whether three witnesses keep a count: see cover.go.
	Covers(count uint64) bool
	// LatestBoot gives the last boot of a node's disk that this node has heard of, or for this node the present one.
	LatestBoot(node string, disk uint64) uint64
	// Machines returns a number for this machine, and the numbers of those on which it relies as witnesses.
	Machines() (own uint32, relied []uint32)
}
