package virtuallog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// The first reader of a parcel passes over it, and the later ones search its groups. Each must get what a naive filter does.
func TestEveryReaderOfAParcelGetsExactlyItsEntries(t *testing.T) {
	randtest.SeedRapid()
	rapid.Check(t, func(t *rapid.T) {
		tag := rapid.SampledFrom([]uint64{0, 0, 1, 2, 3, 1 << 63, 1<<64 - 1})
		tags := rapid.SliceOfN(tag, 1, 40).Draw(t, "tags")
		entries := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 200), len(tags), len(tags)).Draw(t, "entries")
		p := &Parcel{Start: batch.Boundary{Position: 5}, End: batch.Boundary{Position: 5 + batch.Position(len(tags))}, Entries: batch.PackEntries(entries), Tags: batch.PackTags(tags)}
		for range 3 {
			wanted := rapid.SliceOfN(tag, 1, 4).Draw(t, "filter")
			var want, got []any
			for i, entry := range entries {
				if slices.Contains(wanted, tags[i]) {
					want = append(want, i, tags[i], string(entry))
				}
			}
			for _, run := range p.Select(nil, NewFilter(wanted)) {
				inRun := slices.Collect(p.Entries[run.From:run.To].All())
				require.Len(t, inRun, int(run.Count))
				for i, entry := range inRun {
					got = append(got, int(run.First)+i, uint64(run.Tag), string(entry))
				}
			}
			require.Equal(t, want, got)
		}
	})
}
