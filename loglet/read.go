package loglet

import (
	"errors"

	"github.com/switchyard-log/switchyard/loop"
)

// A Class says what waits for a read. Where a store cannot serve all reads at once, a lower class goes first.
type Class uint8

// The classes.
const (
	// Critical reads are those of a seal and of a sequencer's replay, which appends wait for.
	Critical Class = iota
	// Follow is for clients that follow a log and are near its tail.
	Follow
	// History is for all other clients.
	History
	// Repair is for copying and checking sealed segments.
	Repair
	Classes = iota
)

// A Priority says which queue a read belongs in. A store that has no queues of its own may ignore it.
type Priority struct {
	Class Class
	// Log identifies the log, so that no log takes all of a class's share.
	Log uint64
}

// ErrOverloaded means that a store refused a read, at no cost, because the read's queue is full.
var ErrOverloaded = errors.New("too many reads are waiting for the disks")

// A Range is what one [Store.Read] asks for.
type Range struct {
	From, To Offset
	Limit    int
	Priority
	// CatchUp, if set, is how many bytes a second the reader needs to gain on a log that it follows. It is for a store that limits its readers.
	CatchUp float64 `cbor:",omitempty"`
}

// A Finder is a [Store] that indexes its batches by the positions of their entries. That
// is optional: in any other store, Switchyard finds a position by reading batches until it
// has the right one, so that a client who wants one old entry costs it many whole batches.
type Finder interface {
	// Find returns the entries that the query asks for, as far as they are in one batch.
	// A Finder that cannot for the moment returns any error, and is then searched with Read.
	Find(t *loop.Task, p Placement, q Query) (Excerpt, error)
}

// A Query is what one [Finder.Find] asks for.
type Query struct {
	// From and To are positions in the log. The caller knows that From is committed, and in this segment.
	From, To uint64
	// Length is how many of the placement's batches are known to be committed.
	Length Offset
	Priority
}

// An Excerpt is a part of one batch.
type Excerpt struct {
	// Next is how many of the placement's batches begin at or before the first position of the query.
	Next Offset
	// Entries are from the last of those batches, with their times and fences, as package batch encodes them.
	// If the placement is a child of another, then the position may be in a batch of another child, and there are no entries.
	Entries []byte
	// Sum covers the entries and their place in the log.
	Sum uint32
}
