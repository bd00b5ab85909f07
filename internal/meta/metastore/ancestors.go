package metastore

import (
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/loop"
)

// ancestorsKey has the clusters that this one was restored from, in a store that is an operator's own.
const ancestorsKey = "ancestors"

// ErrUnrelated means that a restore has been given the data directories of two clusters. Logs of one name would replace each other.
var ErrUnrelated = errors.New("they were restored from unrelated clusters, as when nodes that had lost their disks have founded a new one: " +
	"stop every node, move away the data directories of the cluster that you do not want, and restore again " +
	"(if one only missed a restore by version 0.1.0 or from an archive, give them all a backup of the other instead)")

// Unrelated reports whether two lists of ancestors each name some, and name none in common.
// One that is not known may be in the other list, but may as well not be, so it relates nothing.
func Unrelated(a, b []string) bool {
	named := func(id string) bool { return id != "" }
	return slices.ContainsFunc(a, named) && slices.ContainsFunc(b, named) && !slices.ContainsFunc(a, func(id string) bool { return named(id) && slices.Contains(b, id) })
}

// ShareAncestors adds some ancestors to those in a store, unless they are unrelated. It returns them all, and the ID of the backup that the store began as, if any.
func ShareAncestors(t *loop.Task, kv KV, own []string) (all []string, backup string, err error) {
	read := func(key string, value any) (Pair, error) {
		pairs, _, err := kv.Range(t, key, 0)
		if err != nil {
			return Pair{}, unreachable(err)
		} else if len(pairs) == 0 {
			return Pair{Key: key}, nil
		}
		return Pair{Key: key, Revision: pairs[0].Revision}, decode(pairs[0], value)
	}
	var state filling
	err = Persist(t, func() error {
		if _, err := read(restoreKey, &state); err != nil || state.Backup == "" {
			return err
		}
		for {
			var stored []string
			unchanged, err := read(ancestorsKey, &stored)
			if err != nil {
				return err
			} else if Unrelated(stored, own) {
				return ErrUnrelated
			}
			if all = slices.Compact(slices.Sorted(slices.Values(slices.Concat(stored, own)))); len(all) == len(stored) {
				return nil
			}
			if _, err := kv.Commit(t, Txn{If: []Pair{unchanged}, Then: []Pair{{Key: ancestorsKey, Value: encode(all)}}}); err != nil {
				return unreachable(err)
			}
		}
	})
	return all, state.Backup, err
}
