package mvcc

import (
	"fmt"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The writes here are made from inside the scan, so they would deadlock if it held the lock.
func TestALongRangeLetsWritesThroughAndSeesNoneOfThem(t *testing.T) {
	const keys = 5 * step
	s := New()
	put := func(key int, value string) {
		_, err := s.Put(&pb.PutRequest{Key: fmt.Appendf(nil, "%05d", key), Value: []byte(value)}, false)
		require.NoError(t, err)
	}
	for key := range keys {
		put(2*key, "old")
	}
	seen := 0
	require.NoError(t, s.view(span{"0", unbounded}, 0, func(_ Stats, versions iter.Seq[*version]) {
		for v := range versions {
			require.Equal(t, fmt.Sprintf("%05d old", 2*seen), v.record.key+" "+string(v.value))
			seen++
			put(2*(keys-seen), "new")
			put(2*(keys-seen)+1, "new")
			s.DeleteRange(&pb.DeleteRangeRequest{Key: fmt.Appendf(nil, "%05d", 4*seen)}, false)
			s.Compact(s.Stats().Revision)
			s.Prune(0)
		}
	}))
	require.Equal(t, keys, seen)
	require.Empty(t, s.pins)
}
