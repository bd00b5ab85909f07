package metastore

import (
	"github.com/switchyard-log/switchyard/loop"
)

// A Revision numbers the store's transactions. It only rises.
type Revision int64

// A Pair is a key as of the revision that last wrote or deleted it.
type Pair struct {
	Key      string
	Value    []byte // nil if the key was deleted; never empty otherwise
	Revision Revision
}

// A Txn writes all of its pairs or none.
type Txn struct {
	// If lists the revision that each key must have; zero means absent.
	If []Pair
	// Then lists the keys to write, and with a nil value those to delete.
	Then []Pair
}

// KV is the little that Switchyard needs of etcd. Its methods are called on the
// loop. A call that gets no answer fails within a short time that adapts to the
// store's speed, and the next one tries another way in; callers retry.
type KV interface {
	// Range is a linearizable read of the keys that have the prefix and were
	// written after since, in key order, and of the revision at which it saw them.
	Range(t *loop.Task, prefix string, since Revision) ([]Pair, Revision, error)

	// Commit applies txn and returns its revision, or zero if a condition failed.
	// After an error the transaction may have been applied, or may be later still.
	Commit(t *loop.Task, txn Txn) (Revision, error)

	// Watch calls apply on the loop with the pairs of each transaction after since,
	// whole, in order and without gaps. It returns only when it cannot go on, or apply fails.
	Watch(t *loop.Task, since Revision, apply func([]Pair) error) error
}
