package loglet

import "github.com/switchyard-log/switchyard/loop"

// A SelfRepairing store keeps its copies on nodes of its own choice, and replaces them
// by itself. Its placements have no members, so it is asked where they are.
type SelfRepairing interface {
	Holders(Placement) Holders
}

// Holders are the nodes that have a placement's copies, as one node last heard.
type Holders struct {
	Nodes []string
	// Majority is set if enough of them answer for a write, and Whole if no copy is missing.
	Majority, Whole bool
}

// A Limited protocol has a capacity that adding machines does not raise. An operator
// is warned before a swap or a migration that would go beyond it.
type Limited interface {
	Capacity() Capacity
}

// A Capacity is what a protocol can be relied on to take, of all its logs together.
type Capacity struct{ BytesPerSecond, Bytes uint64 }

// Failing names the members that have dropped out of an appender's placement. One that can
// tell has a method of this name, and its log then moves to better nodes while the rest still commit.
func Failing(a Appender) []string {
	if f, ok := a.(interface{ Failing() []string }); ok {
		return f.Failing()
	}
	return nil
}

// Saturated reports whether an appender's batches are queueing to leave its node.
// One that can tell has a method of this name, and its log then leaves a slow machine.
func Saturated(a Appender) bool {
	c, ok := a.(interface{ Saturated() bool })
	return ok && c.Saturated()
}

// Committed returns an offset below which a placement's batches are known to have been
// reported committed, by whichever of its copies answer. A store that can tell has a method of
// this name, and less is then given up when an operator accepts the loss of its majority.
func Committed(t *loop.Task, s Store, p Placement) Offset {
	if c, ok := s.(interface {
		Committed(*loop.Task, Placement) Offset
	}); ok {
		return c.Committed(t, p)
	}
	return 0
}
