package loglet

import "github.com/switchyard-log/switchyard/loop"

// A Sifter is a [Store] that indexes its batches by the tags of their entries. That is
// optional: in any other store, a client who wants a rare tag costs a read of every batch.
type Sifter interface {
	// Sift returns runs of batches that are proved to have none of the query's tags, in order and within its range.
	// It may leave out any such batch, which is then read. It may also stop early, so the caller asks again beyond the last run.
	Sift(t *loop.Task, p Placement, q TagQuery) ([]Run, error)
}

// A TagQuery is what one [Sifter.Sift] asks about.
type TagQuery struct {
	// Run is known to be committed.
	Run
	// Tags are in order. An entry that was given no tag has the tag 0.
	Tags []uint64
	Priority
}

// A Run is the batches from one offset to another, which is excluded.
type Run struct{ From, To Offset }
