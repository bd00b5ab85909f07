package metastore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// ancestorsKey has the clusters that this one was restored from, if an earlier version restored it into an operator's own store.
	ancestorsKey = "ancestors"
	// maxOthers bounds what the machines that could not join add to [Restoration.Others].
	maxOthers = 64
)

// ErrLeftOut means that an input does not fit the history which the restore goes on from.
var ErrLeftOut = errors.New("the inputs of the restore do not fit together")

// JoinRestoration adds some inputs and choices to those of a restored store. It fails with [ErrLeftOut] unless they make one line.
// The first disk to arrive may still decide on the parent, but not once the logs have been rebuilt without it.
func JoinRestoration(t *loop.Task, kv KV, own lineage.Descent) error {
	var refusal error
	err := editRestoration(t, kv, func(r *Restoration) {
		if r.Stage == Inventorying {
			r.Descent, refusal = r.Descent.With(own)
		} else {
			r.Descent, refusal = r.Descent.WithLate(own)
		}
	})
	if err == nil && refusal != nil {
		return fmt.Errorf("%w: %w", ErrLeftOut, refusal)
	}
	return err
}

// NoteHistories records that a restore has come across some histories, unless its logs have all gone on. See [Restoration.Others].
// A restore that began on empty directories, and has rebuilt nothing, takes the first disk's history for its parent.
func NoteHistories(t *loop.Task, kv KV, seen ...lineage.Input) error {
	return editRestoration(t, kv, func(r *Restoration) {
		for _, in := range seen {
			if in.Disk && r.Stage == Inventorying && r.Descent.Parent() == "" {
				r.Descent, _ = r.Descent.With(lineage.Descent{Inputs: []lineage.Input{in}}) // This fails if the history is to be ignored.
			}
			if !r.HasNoted(in) && in.ID != lineage.ID(r.ID) && (!in.Disk || in.ID != r.Descent.Parent() && len(r.Others) < maxOthers) && r.Stage < Done {
				r.Others = append(r.Others, in)
			}
		}
	})
}

// HasNoted reports whether [Restoration.Others] has an input of the same kind and history.
func (r Restoration) HasNoted(in lineage.Input) bool {
	return slices.ContainsFunc(r.Others, func(old lineage.Input) bool { return old.ID == in.ID && old.Disk == in.Disk })
}

// JoinRestoration is the function of that name. The mirror has the result when it returns.
func (s *Store) JoinRestoration(t *loop.Task, own lineage.Descent) error {
	if err := JoinRestoration(t, s.kv, own); err != nil {
		return err
	}
	return s.Sync(t)
}

// NoteHistories is the function of that name. The mirror has the result when it returns.
func (s *Store) NoteHistories(t *loop.Task, seen ...lineage.Input) error {
	if err := NoteHistories(t, s.kv, seen...); err != nil {
		return err
	}
	return s.Sync(t)
}

func editRestoration(t *loop.Task, kv KV, edit func(*Restoration)) error {
	return Persist(t, func() error {
		for {
			var r Restoration
			unchanged, err := readKey(t, kv, restorationKey, &r)
			if err != nil || r.ID == 0 {
				return err
			}
			before := encode(r)
			if edit(&r); bytes.Equal(encode(r), before) {
				return nil
			}
			if _, err := kv.Commit(t, Txn{If: []Pair{unchanged}, Then: []Pair{{Key: restorationKey, Value: encode(r)}}}); err != nil {
				return unreachable(err)
			}
		}
	})
}

// ReadOrigin returns the ID of the backup that a store began as, if any, and the cluster's ancestors.
func ReadOrigin(t *loop.Task, kv KV) (backup string, ancestors []string, err error) {
	var (
		state filling
		r     Restoration
	)
	err = Persist(t, func() error {
		_, err := readKey(t, kv, restoreKey, &state)
		if err == nil {
			_, err = readKey(t, kv, ancestorsKey, &ancestors)
		}
		if err == nil {
			_, err = readKey(t, kv, restorationKey, &r)
		}
		return err
	})
	return state.Backup, lineage.Union(ancestors, r.Descent.Ancestors()), err
}

// readKey decodes a key, if it exists. It returns the condition that the key is still as it was.
func readKey(t *loop.Task, kv KV, key string, value any) (Pair, error) {
	pairs, _, err := kv.Range(t, key, 0)
	if err != nil {
		return Pair{}, unreachable(err)
	} else if len(pairs) == 0 {
		return Pair{Key: key}, nil
	}
	return Pair{Key: key, Revision: pairs[0].Revision}, decode(pairs[0], value)
}
