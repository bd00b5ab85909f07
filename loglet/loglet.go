// Package loglet is the contract between Switchyard and a replication protocol.
//
// A loglet stores the batches of one segment at dense offsets from 0. It knows
// nothing of entries, tokens or other segments, and it need not survive its own
// failures: when anything goes wrong, Switchyard seals the segment and opens
// another. So a protocol needs no election and no reconfiguration, only a seal.
//
// All methods are called on the node's loop and must not block it: they wait
// through their task, and reach blocking libraries with [loop.Block]. Each call
// ends, with an error if need be, within a few seconds of making no progress.
//
// A protocol implements [Loglet], [Appender] and [Prover]. Every other interface is optional.
// Package loglettest checks an implementation against everything said here.
package loglet

import (
	"errors"

	"github.com/switchyard-log/switchyard/loop"
)

// An Offset counts batches within a segment. It is not a position in the log.
type Offset uint64

// MaxBatch is the size in bytes of the largest batch that a loglet is given.
// Batches are never empty, and nobody modifies one after handing it over.
const MaxBatch = 1<<20 + 64<<10

// BulkRead is the limit from which a read is so large that, whatever its class, it
// should keep off the connections that carry appends.
const BulkRead = 1 << 20

// ErrSealed means that the segment takes no more appends.
var ErrSealed = errors.New("the segment is sealed")

// ErrUnwitnessed may be part of the error of a [Loglet.CheckOpen]. A majority of the copies says that it is unsealed, but too few other nodes answer.
var ErrUnwitnessed = errors.New("a replica may have been replaced, since fewer than two other nodes keep its count")

// ErrUndecidable may be part of the error of a [Loglet.Seal]. Every copy has answered, and
// too many have lost data to tell where the segment ends. Status then names 'log accept-loss'.
var ErrUndecidable = errors.New("every copy has answered")

// ErrCorrupt means that a placement is damaged or gone, so that no [Store.Fill] can
// make it whole. One that a segment was moving to is then given up for a new one.
var ErrCorrupt = errors.New("the placement is corrupt")

// A Store holds sealed segments. It is the part of a [Loglet] that cold storage has too.
// Fill and Delete may be given a placement with only some of its members.
type Store interface {
	// Place chooses where a new segment, or a new copy of one, will live. It
	// writes nothing. The caller fills in the protocol's name.
	Place(Request) (Placement, error)

	// Read returns the batches from offset r.From on: at least one, none at or
	// beyond r.To, and no more once they reach r.Limit bytes. The caller knows that
	// everything below r.To is committed, so any intact copy will do. A store whose
	// queue for the read is full returns [ErrOverloaded].
	// If the range is empty or starts beyond what p holds, however far, Read fails.
	// One that only ends beyond it gets the batches that there are: that is how a lost segment is salvaged.
	Read(t *loop.Task, p Placement, r Range) ([][]byte, error)

	// Fill makes p hold every batch below length, durably and in every copy that
	// it keeps, drawing what it lacks from source. The placement is either new or
	// sealed. Fill may be repeated, interrupted, and run by two nodes at once.
	Fill(t *loop.Task, p Placement, length Offset, source Source) error

	// Delete frees whatever p holds or was prepared for, and succeeds only once
	// that is certain. It may be repeated. No later append to p commits.
	Delete(t *loop.Task, p Placement) error
}

// A Source returns a segment's batches from offset from on: at least one, and
// none at or beyond to.
type Source func(t *loop.Task, from, to Offset) ([][]byte, error)

// A Loglet is a replication protocol: a [Store] that also takes appends.
type Loglet interface {
	Store

	// Prepare does whatever can be done before p takes its first append. It is
	// called once, and has succeeded before anyone opens or seals p.
	Prepare(t *loop.Task, p Placement) error

	// Open returns the appender of p. It is called at most once, in the whole cluster.
	Open(p Placement) Appender

	// CheckOpen succeeds only if no Seal of p had returned when it was called.
	// It must ask: what it remembers may be out of date. It returns [ErrSealed]
	// if it finds that p takes no more appends.
	CheckOpen(t *loop.Task, p Placement) error

	// Seal stops p from committing and returns a tail. Every append that has been
	// or ever will be reported committed lies below that tail, and everything
	// below it is as durable as a committed batch.
	//
	// Any node may seal, many times and at the same time. Two calls may return
	// different tails, because writes in flight may still land. After a Delete it
	// may fail or return any tail: the chain has moved on, and takes no notice.
	Seal(t *loop.Task, p Placement) (Offset, error)
}

// An Appender writes the batches of one segment.
type Appender interface {
	// Append gives batch the next offset and returns at once. It calls done later,
	// on the loop, with nil once this batch and all before it are committed.
	// Calls of done come in the order of the appends. An error leaves the batch's
	// fate to the seal, and every later append fails too. An append that cannot
	// finish may wait for ever; the caller bounds how many are outstanding.
	Append(batch []byte, done func(error))

	// Close releases the appender. No done is called afterwards.
	Close()
}
