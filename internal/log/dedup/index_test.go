package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestAnIndexAgreesWithAMap(t *testing.T) {
	for _, ids := range []int{3, 30, 250} {
		x, twin := newIndex(), map[batch.WriterID]*writer{}
		for range 3000 {
			id := batch.WriterID{byte(randtest.N(ids))}
			if w := twin[id]; w != nil && randtest.N(2) == 0 {
				x.remove(hashOf(id), w)
				delete(twin, id)
			} else {
				twin[id] = &writer{id: id}
				x.put(hashOf(id), twin[id])
			}
			require.Equal(t, len(twin), x.count)
			for i := range ids {
				if id := (batch.WriterID{byte(i)}); x.get(hashOf(id), id) != twin[id] || x.guess(hashOf(id)) != twin[id] {
					t.Fatalf("among %d writers, %d is wrong", len(twin), i)
				}
			}
		}
	}
}
