package etcd

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// The scrub meets the keys in order, so a damaged one may turn up anywhere.
func TestEveryFlippedBitOfABatchOrItsKeyIsNoticed(t *testing.T) {
	type pair struct{ key, value []byte }
	k := keysOfID(0xabcdef)
	var data []pair
	for offset := range loglet.Offset(2) {
		data = append(data, pair{[]byte(k.batch(offset)), batch.Checkpoint(1, batch.Boundary{Offset: offset}, time.Unix(1, 0), nil, []byte("part"), true)})
	}
	data = append(data, pair{key: []byte(k.open())}, pair{[]byte(k.made()), k.id()}, pair{[]byte(k.kept()), k.id()})
	scrub := func() error {
		all := append(slices.Clone(data), pair{key: []byte(keysOfID(1).made())}, pair{[]byte("/switchyard-upkeep/turn"), []byte("1f")})
		slices.SortFunc(all, func(a, b pair) int { return bytes.Compare(a.key, b.key) })
		previous := []byte{}
		for _, p := range all {
			if err := Check(previous, p.key, p.value); err != nil {
				return err
			}
			previous = p.key
		}
		return nil
	}
	require.NoError(t, scrub())
	for _, p := range data {
		for _, part := range [][]byte{p.key, p.value} {
			for bit := range 8 * len(part) {
				part[bit/8] ^= 1 << (bit % 8)
				require.Error(t, scrub(), "bit %d of %q", bit, part)
				part[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}
