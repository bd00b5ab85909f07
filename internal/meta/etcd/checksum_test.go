package etcd

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

func TestEveryFlippedBitOfAStoredPairIsNoticed(t *testing.T) {
	pair := metastore.Pair{Key: "live/logs/orders/head", Value: []byte(`{"trim":10,"name":"x                    "}`)}
	key, stored := []byte("p/"+pair.Key), (&KV{prefix: "p/"}).stored(pair)
	require.NoError(t, CheckMetadata(nil, key, stored))
	require.True(t, json.Valid(stored), "an earlier build must be able to read it")
	for _, either := range [][]byte{stored, pair.Value} {
		value, _ := splitSum(either)
		require.Equal(t, pair.Value, value)
	}
	for _, part := range [][]byte{key, stored} {
		for bit := range 8 * len(part) {
			part[bit/8] ^= 1 << (bit % 8)
			require.Error(t, CheckMetadata(nil, key, stored), "bit %d of %q", bit, part)
			part[bit/8] ^= 1 << (bit % 8)
		}
	}
}
