package metastore

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	quotaPrefix = livePrefix + "quotas/"
	// maxQuotas keeps the list of them within one message.
	maxQuotas = 20_000
	// Even an empty log takes a few blocks, so no trim could bring it under a quota much below leastStoredBytes.
	leastStoredBytes = 64 << 10
)

// A Quota limits some logs together. It goes by a pattern, which is a log's name, or a prefix and "*".
// Zero is no limit. A deleted quota keeps its key, with no limits, since a mirror would not hear of a key's deletion.
type Quota struct {
	BytesPerSecond uint64 `json:"bytes_per_second,omitempty"`
	StoredBytes    uint64 `json:"stored_bytes,omitempty"`
}

type quotaRecord struct {
	Quota
	revision Revision
}

// CheckPattern rejects what cannot name a quota's logs.
func CheckPattern(pattern string) error {
	if pattern != "*" && !validName.MatchString(strings.TrimSuffix(pattern, "*")) {
		return api.Errorf(api.Error_INVALID, "%.200q cannot name a quota's logs: use a log's name, or PREFIX*", pattern)
	}
	return nil
}

// OnQuota calls f whenever a quota is set or deleted.
func (s *Store) OnQuota(f func(pattern string, q Quota)) { s.onQuota = append(s.onQuota, f) }

// SetQuota changes those of a quota's limits that are not nil. Like [Store.Update], it goes on until the store answers.
func (s *Store) SetQuota(t *loop.Task, pattern string, bytesPerSecond, storedBytes *uint64) error {
	if storedBytes != nil && *storedBytes != 0 && *storedBytes < leastStoredBytes {
		return api.Errorf(api.Error_INVALID, "a quota of bytes stored is at least 64 KiB")
	}
	for {
		if err := Persist(t, func() error { return s.Sync(t) }); err != nil {
			return err
		}
		was := s.quotas[pattern]
		next := was.Quota
		if bytesPerSecond != nil {
			next.BytesPerSecond = *bytesPerSecond
		}
		if storedBytes != nil {
			next.StoredBytes = *storedBytes
		}
		switch {
		case next == was.Quota:
			return nil
		case was.Quota == Quota{} && len(s.quotas) >= maxQuotas && len(s.quotasInForce()) >= maxQuotas:
			return api.Errorf(api.Error_INVALID, "a cluster takes at most %d quotas: delete some, or cover several logs with one prefix", maxQuotas)
		}
		// The next round finds out what became of it.
		key := quotaPrefix + pattern
		txn := Txn{If: []Pair{{Key: key, Revision: was.revision}}, Then: []Pair{{Key: key, Value: encode(next)}}}
		if _, err := s.commit(t, txn); errors.Is(err, errStale) {
			return err
		}
	}
}

func (s *Store) absorbQuota(pattern string, pair Pair) error {
	var q Quota
	if err := decode(pair, &q); err != nil || pair.Revision <= s.quotas[pattern].revision {
		return err
	}
	s.quotas[pattern] = quotaRecord{q, pair.Revision}
	for _, f := range s.onQuota {
		f(pattern, q)
	}
	return nil
}

func (s *Store) quotasInForce() map[string]Quota {
	all := map[string]Quota{}
	for pattern, record := range s.quotas {
		if record.Quota != (Quota{}) {
			all[pattern] = record.Quota
		}
	}
	return all
}

// quotaPairs are the quotas of a restored store.
func (b *Backup) quotaPairs() (pairs []Pair) {
	for _, pattern := range slices.Sorted(maps.Keys(b.Quotas)) {
		pairs = append(pairs, Pair{Key: quotaPrefix + pattern, Value: encode(b.Quotas[pattern])})
	}
	return pairs
}
