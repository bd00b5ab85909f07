package metastore

import (
	"slices"

	"github.com/switchyard-log/switchyard/loop"
)

// ancestorPrefix has a key for each cluster that this one was restored from, in a store that is an operator's own.
const ancestorPrefix = "ancestors/"

// ShareAncestors makes one attempt to add some ancestors to those in a store. It returns them all, and the ID of the backup that the store began as, if any.
func ShareAncestors(t *loop.Task, kv KV, own []string) (all []string, backup string, _ error) {
	restored, _, err := kv.Range(t, restoreKey, 0)
	if err != nil {
		return nil, "", unreachable(err)
	}
	var state filling
	if len(restored) == 0 {
		return own, "", nil
	} else if err := decode(restored[0], &state); err != nil {
		return nil, "", err
	}
	pairs, _, err := kv.Range(t, ancestorPrefix, 0)
	if err != nil {
		return nil, "", unreachable(err)
	}
	for _, pair := range pairs {
		all = append(all, pair.Key[len(ancestorPrefix):])
	}
	for _, id := range own {
		if slices.Contains(all, id) {
			continue
		}
		if _, err := kv.Commit(t, Txn{Then: []Pair{{Key: ancestorPrefix + id, Value: encode(id)}}}); err != nil {
			return nil, "", unreachable(err)
		}
		all = append(all, id)
	}
	slices.Sort(all)
	return all, state.Backup, nil
}
