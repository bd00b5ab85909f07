package loglet

import (
	"errors"
	"fmt"

	"github.com/switchyard-log/switchyard/loop"
)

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
	// AllDown is set if it is known which they are, and none of them is up.
	AllDown bool
	// Full, if set, says that too few of them have room for more entries, and why.
	Full string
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

// Limping names the members that keep up with an appender, but so late that every commit is slower for it.
// One that can tell has a method of this name, and its log then moves to better nodes if there are any.
func Limping(a Appender) []string {
	if l, ok := a.(interface{ Limping() []string }); ok {
		return l.Limping()
	}
	return nil
}

// Saturated reports whether an appender's batches are queueing to leave its node.
// One that can tell has a method of this name, and its log then leaves a slow machine.
func Saturated(a Appender) bool {
	c, ok := a.(interface{ Saturated() bool })
	return ok && c.Saturated()
}

// TryAppend fails if an append to a prepared placement would not commit in time. The placement is deleted afterwards, and must hold no batch
// even if that fails. A loglet that can tell has a method of this name, and a swap that has failed then stops its log no more until this passes.
func TryAppend(t *loop.Task, l Loglet, p Placement) error {
	if trier, ok := l.(interface {
		TryAppend(*loop.Task, Placement) error
	}); ok {
		return trier.TryAppend(t, p)
	}
	return nil
}

// FillUncommitted is [Store.Fill] for batches of which only those below commit are known to be committed. Fill takes all of them to be,
// and its copies may say so. A store whose copies record a commit point has a method of this name, which records none beyond commit.
// Any other store takes only batches that are all committed.
func FillUncommitted(t *loop.Task, s Store, p Placement, commit, length Offset, source Source) error {
	if f, ok := s.(interface {
		FillUncommitted(t *loop.Task, p Placement, commit, length Offset, source Source) error
	}); ok {
		return f.FillUncommitted(t, p, commit, length, source)
	}
	if commit < length {
		return fmt.Errorf("%w: the protocol cannot store batches that may not be committed", errors.ErrUnsupported)
	}
	return s.Fill(t, p, length, source)
}
