package chain

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestSegmentsBehaveAsASliceThatIsCopiedAtEachEdit(t *testing.T) {
	type version struct {
		list Segments
		twin []*Segment
	}
	randtest.SeedRapid()
	rapid.Check(t, func(t *rapid.T) {
		draw := func(number uint64) *Segment {
			return &Segment{Number: number, End: &batch.Boundary{Bytes: rapid.Uint64Range(0, 99).Draw(t, "bytes")}}
		}
		first := draw(rapid.Uint64Range(0, 1<<40).Draw(t, "first"))
		versions := []version{{}, {Segments{}.with(first), []*Segment{first}}}
		for range 100 {
			v := versions[len(versions)-1]
			switch i := rapid.IntRange(0, len(v.twin)-1).Draw(t, "index"); rapid.IntRange(0, 9).Draw(t, "edit") {
			case 9:
				v = version{v.list.from(v.twin[i].Number), v.twin[i:]}
			case 7, 8:
				s := draw(v.twin[i].Number)
				v = version{v.list.with(s), slices.Concat(v.twin[:i], []*Segment{s}, v.twin[i+1:])}
			default:
				s := draw(v.twin[0].Number + uint64(len(v.twin)))
				v = version{v.list.with(s), slices.Concat(v.twin, []*Segment{s})}
			}
			old := rapid.SampledFrom(versions).Draw(t, "old")
			changed := slices.DeleteFunc(slices.Clone(v.twin), func(s *Segment) bool { return slices.Contains(old.twin, s) })
			require.True(t, slices.Equal(changed, slices.Collect(v.list.ChangedSince(old.list))))
			versions = append(versions, v)
		}
		for _, v := range versions {
			require.Equal(t, len(v.twin), v.list.Len())
			var later uint64
			for i, s := range slices.Backward(v.twin) {
				require.Same(t, s, v.list.At(i))
				require.Equal(t, later, v.list.footprintAfter(s.Number))
				later += s.End.Bytes
			}
			require.Equal(t, later, v.list.Bytes())
		}

		last := versions[len(versions)-1]
		text, err := json.Marshal(last.list)
		require.NoError(t, err)
		var decoded Segments
		require.NoError(t, json.Unmarshal(text, &decoded))
		require.Equal(t, last.twin, slices.Collect(decoded.All()))
	})
}
