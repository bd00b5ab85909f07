package loglet

import (
	"errors"
	"fmt"

	"github.com/switchyard-log/switchyard/loop"
)

// A Prover says how much of a placement is known to be committed. Every protocol must be one, or
// else a [Lister]. It is apart from [Store] only so that a protocol which is neither still compiles.
//
// Suppose that a segment's sequencer and its successor are both gone for good. The successor may
// have begun at any batch that the sequencer had not yet seen committed. So when an operator
// accepts that loss, only the batches that are proven committed can stay in the log.
type Prover interface {
	// Committed returns an offset below which every batch has been reported committed to the
	// appender's caller, or was given to a fill. It must not need a majority: the offset is the
	// highest that the remaining copies prove. It fails if a copy that may prove more is only slow
	// to answer, and then still returns what the others prove. It may seal p.
	Committed(t *loop.Task, p Placement) (Offset, error)
}

// Proven is [Prover.Committed] for any store. It fails with [errors.ErrUnsupported] if the store
// has no way to tell, which must never be taken to mean that nothing is committed.
func Proven(t *loop.Task, s Store, p Placement) (Offset, error) {
	switch s := s.(type) {
	case Prover:
		return s.Committed(t, p)
	case interface {
		Committed(*loop.Task, Placement) Offset
	}:
		return s.Committed(t, p), nil
	case Lister:
		extent, err := s.Inspect(t, p)
		return extent.Commit, err
	}
	return 0, fmt.Errorf("%w: the protocol is no loglet.Prover, so add the method Committed to it", errors.ErrUnsupported)
}

// Committed is [Proven] without its error.
//
// Deprecated: Use [Proven], which tells a store that does not know from one that has nothing.
func Committed(t *loop.Task, s Store, p Placement) Offset {
	commit, _ := Proven(t, s, p)
	return commit
}
