package etcd

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// etcd's database has no checksums, so one flipped bit on one member could be read, and written back for all. Each value of
// the metadata store therefore ends with a CRC of its key and itself. The values are JSON, and the CRC is written in base three
// with the white space that JSON may end with and that its encoder never emits. So a value with none is told apart, and a build
// that knows nothing of this reads them all.
const (
	sumDigits = "\t\n\r"
	sumLength = 21
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func sumOf(key, value []byte) []byte {
	sum, digits := crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value), make([]byte, sumLength)
	for i := range digits {
		digits[i], sum = sumDigits[sum%3], sum/3
	}
	return digits
}

// stored returns what etcd is given for a pair. The cluster's ID stays as it is, since requests compare it.
func (kv *KV) stored(pair metastore.Pair) []byte {
	if pair.Key == metastore.ClusterKey {
		return pair.Value
	}
	return WithChecksum(kv.prefix+pair.Key, pair.Value)
}

// WithChecksum returns a value as the metadata store keeps it under a key of etcd's.
func WithChecksum(key string, value []byte) []byte {
	return slices.Concat(value, sumOf([]byte(key), value))
}

// splitSum parts a stored value from its checksum, which is nil if it has none. That may be damaged too.
func splitSum(stored []byte) (value, sum []byte) {
	at, digits := max(0, len(stored)-sumLength), 0
	for _, b := range stored[at:] {
		if b == sumDigits[0] || b == sumDigits[1] || b == sumDigits[2] {
			digits++
		}
	}
	if digits < 2 {
		return stored, nil
	}
	return stored[:at:at], stored[at:]
}

// CheckMetadata is the [Check] of the metadata store.
func CheckMetadata(_, key, stored []byte) error {
	value, sum := splitSum(stored)
	if sum != nil && !bytes.Equal(sum, sumOf(key, value)) || sum == nil && bytes.IndexByte(value, 0) >= 0 {
		return fmt.Errorf("the value of %q fails its checksum", key)
	}
	return nil
}
