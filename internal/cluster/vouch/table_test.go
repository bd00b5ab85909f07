package vouch

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

// The plain map is the table's twin, and Parse is the decoder that every release has.
func TestARecordWithTablesReadsAsOneWithMaps(t *testing.T) {
	ids := rapid.SampledFrom([]uint64{0, 1, 2, 3, 23, 24, 1 << 16, 1 << 32, 1 << 40, math.MaxUint64})
	extents := rapid.OneOf(rapid.Uint64(), rapid.SampledFrom([]uint64{0, 0, 0, math.MaxUint16, math.MaxUint16 + 1, math.MaxUint32, math.MaxUint32 + 1}))
	randtest.SeedRapid()
	rapid.Check(t, func(t *rapid.T) {
		record := Record{Own: []Counter{{Disk: 1, Count: 7}}, Compared: 2, Stranded: true, Restore: 3, Unmet: []string{"b"}}
		segments, twin := newTable(nil), Extents{}
		for _, changes := range rapid.SliceOf(rapid.MapOf(ids, extents)).Draw(t, "changes") {
			for id, extent := range changes {
				if twin[id] = extent; extent == 0 {
					delete(twin, id)
				}
			}
			got, err := Parse(record.encodeWith(map[string]*table{SegmentsPart: segments.change(changes), "other": newTable(Extents{5: 0})}))
			require.NoError(t, err)
			want := record
			want.Parts = map[string]Extents{SegmentsPart: twin, "other": {5: 0}}
			require.Equal(t, want, got)
		}
	})
}

func BenchmarkEncodeACountOf6000Copies(b *testing.B) {
	extents := Extents{}
	for id := range uint64(6000) {
		extents[id*0x9e3779b97f4a7c15] = 8192
	}
	b.Run("maps", func(b *testing.B) {
		for b.Loop() {
			Record{Parts: map[string]Extents{SegmentsPart: extents}}.Encode()
		}
	})
	b.Run("tables", func(b *testing.B) {
		segments := newTable(extents)
		for b.Loop() {
			Record{}.encodeWith(map[string]*table{SegmentsPart: segments.change(Extents{0: 12288})})
		}
	})
}
