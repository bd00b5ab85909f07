package loglet

import "github.com/switchyard-log/switchyard/loop"

// A Lister is a [Store] without members that can say what it holds. When the metadata store
// is lost, nothing else knows. If a cluster has such a protocol that is not a Lister, a restore
// cannot rule out a later segment there, and every log waits for its loss to be accepted.
type Lister interface {
	// Locations names where this node knows the protocol to keep data. It leaves out the
	// locations that are in placements, such as a URL: Switchyard remembers those.
	Locations() []string

	// List returns every placement at a location that has not been deleted and may hold a
	// batch. The caller fills in the protocol's name. It must fail if it cannot be sure of that,
	// and then returns those that it did find.
	List(t *loop.Task, location string) ([]Placement, error)

	// Inspect says how much a listed placement holds. Beside an error it may return what the placement holds at least.
	Inspect(t *loop.Task, p Placement) (Extent, error)
}

// An Extent is what a placement holds.
type Extent struct {
	// Tail is the first offset that cannot be read.
	Tail Offset
	// Commit is an offset below which every batch has been reported committed to the
	// appender's caller, or was given to a fill. It may be too low, even zero, but never too high.
	Commit Offset
}
