package metastore

import (
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/loop"
)

// An Upgradable is a [KV] that may still have values which 0.1.0 wrote without a checksum. Writing one again gives it one.
type Upgradable interface {
	// Unsummed returns those among a page of keys, as a majority of the members have them, and where the next page begins, if any does.
	Unsummed(t *loop.Task, from string) (pairs []Pair, next string, _ error)
}

// AddChecksums makes one attempt to write each such value again, in a form that the mirrors take for a change like any other.
// Segments come last, since each goes with its head, which must have its checksum by then.
func (s *Store) AddChecksums(t *loop.Task) error {
	store, ok := s.kv.(Upgradable)
	if !ok {
		return nil
	}
	for _, segments := range []bool{false, true} {
		for from, more := "", true; more; more = from != "" {
			pairs, next, err := store.Unsummed(t, from)
			if err != nil {
				return unreachable(err)
			}
			pairs = slices.DeleteFunc(pairs, func(p Pair) bool { return isSegment(p.Key) != segments })
			for len(pairs) > 0 {
				n, companion := 1, companionOf(pairs[0].Key)
				for n < min(len(pairs), maxWrites/4) && companionOf(pairs[n].Key) == companion {
					n++
				}
				if err := s.rewrite(t, pairs[:n:n], companion); err != nil {
					return err
				}
				pairs = pairs[n:]
			}
			from = next
		}
	}
	return nil
}

func isSegment(key string) bool { return strings.HasPrefix(key, logPrefix) && KindOf(key) != ChainKind }

// companionOf returns the key that must be written together with another, if any must.
func companionOf(key string) string {
	for _, prefix := range []string{cursorPrefix, accessPrefix} {
		if strings.HasPrefix(key, prefix) {
			return versionPair(prefix).Key
		}
	}
	if isSegment(key) {
		name, _, _ := strings.Cut(strings.TrimPrefix(key, logPrefix), "/")
		return headKey(name)
	}
	return ""
}

// rewrite fails if any of the pairs has changed.
func (s *Store) rewrite(t *loop.Task, pairs []Pair, companion string) error {
	txn := Txn{If: pairs, Then: slices.DeleteFunc(slices.Clone(pairs), func(p Pair) bool { return p.Key == companion })}
	if KindOf(companion) == ChainKind {
		head, _, err := s.kv.Range(t, companion, 0)
		if err != nil {
			return unreachable(err)
		}
		txn.If, txn.Then = append(txn.If, head...), append(txn.Then, head...)
	} else if companion != "" {
		txn.Then = append(txn.Then, versionPair(strings.TrimSuffix(companion, "version")))
	}
	if revision, err := s.kv.Commit(t, txn); err != nil {
		return unreachable(err)
	} else if revision == 0 {
		return ErrChanged
	}
	return nil
}
