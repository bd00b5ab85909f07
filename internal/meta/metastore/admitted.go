package metastore

import (
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/loop"
)

const admittedPrefix = livePrefix + "admitted/"

// Admitted returns the names of the nodes that a restored cluster lets in, in order. The list only grows.
// It is empty in a cluster that was never restored, which lets in every node that has a certificate.
func (s *Store) Admitted() []string { return s.admitted }

// Admit adds names to [Store.Admitted]. Like [Store.Update], it goes on until the store answers.
func (s *Store) Admit(t *loop.Task, names []string) error {
	if err := Admit(t, s.kv, names); err != nil {
		return err
	}
	return Persist(t, func() error { return s.Sync(t) })
}

// Admit is [Store.Admit] for a node that has no mirror yet.
func Admit(t *loop.Task, kv KV, names []string) error {
	return Persist(t, func() error {
		for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(names))), maxWrites) {
			var txn Txn
			for _, name := range some {
				txn.Then = append(txn.Then, Pair{Key: admittedPrefix + name, Value: encode(true)})
			}
			if _, err := kv.Commit(t, txn); err != nil {
				return unreachable(err)
			}
		}
		return nil
	})
}

func (s *Store) absorbAdmitted(name string) {
	if at, found := slices.BinarySearch(s.admitted, name); !found {
		s.admitted = slices.Insert(slices.Clone(s.admitted), at, name)
		for _, f := range s.onNodes {
			f()
		}
	}
}

// ReadAdmitted is [Store.Admitted] for a node that has no mirror yet.
func ReadAdmitted(t *loop.Task, kv KV) (names []string, err error) {
	err = Persist(t, func() error {
		pairs, _, err := kv.Range(t, admittedPrefix, 0)
		if err != nil {
			return unreachable(err)
		}
		for _, pair := range pairs {
			names = append(names, strings.TrimPrefix(pair.Key, admittedPrefix))
		}
		return nil
	})
	return names, err
}
