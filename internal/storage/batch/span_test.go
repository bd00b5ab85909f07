package batch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/loglet"
)

func TestABatchIsNeverEarlierThanTheOneBeforeIt(t *testing.T) {
	at := Boundary{Time: TimeOf(time.Unix(100, 0))}
	for _, step := range []struct{ clock, want time.Time }{
		{time.Unix(99, 0), time.Unix(100, 0)},
		{time.Unix(101, 1999), time.Unix(101, 1000)},
		{time.Time{}, time.Unix(101, 1000)},
	} {
		b := Encode(1, at, step.clock, nil)
		require.Equal(t, at, b.Start())
		require.Equal(t, step.want.UTC(), b.Time().UTC())
		at = b.End()
	}
}

// However a batch is cut into sections and wherever a query begins, each entry is described as its writer sent it.
func TestSpansDescribeEachEntry(t *testing.T) {
	randtest.SeedRapid()
	rapid.Check(t, func(t *rapid.T) {
		const first = 1000
		var (
			records []Record
			want    []Attributes
		)
		for range rapid.IntRange(1, 12).Draw(t, "records") {
			size, joined := rapid.IntRange(1, 3).Draw(t, "size"), rapid.IntRange(0, 3).Draw(t, "joined")
			r := Record{Fence: rapid.Uint64Range(0, 1).Draw(t, "fence"), Generation: rapid.Uint64Range(4, 5).Draw(t, "generation"), Count: size * joined}
			if r.Entries = PackEntries(make([][]byte, r.Count)); joined > 1 {
				r.Each = size
			}
			for i := range r.Count {
				want = append(want, Attributes{r.Fence, r.Generation, first + Position(len(want)-i%size), size})
			}
			records = append(records, r)
		}
		if len(want) == 0 {
			return
		}
		b := Encode(1, Boundary{Position: first}, time.Unix(7, 0), records)
		from := rapid.IntRange(0, len(want)-1).Draw(t, "from")
		to := rapid.IntRange(from+1, len(want)).Draw(t, "to")
		x := Extract{Query: loglet.Query{From: uint64(first + from), To: uint64(first + to)}, Time: b.Time()}
		for s := range Sections(b, rapid.IntRange(1, 100).Draw(t, "section")) {
			if s.First < Position(x.Query.To) {
				x.Add(s, b[s.From:s.To])
			}
		}
		piece, ok := ParseExcerpt(x.Excerpt())
		require.True(t, ok)
		var got []Attributes
		for _, span := range piece.Spans {
			require.Equal(t, b.Time(), span.Time)
			for a, n := span.Attributes, 0; n < span.Count; n++ {
				if Position(first+from+len(got)) == a.BatchStart+Position(a.BatchSize) {
					a.BatchStart += Position(a.BatchSize)
				}
				got = append(got, a)
			}
		}
		require.Equal(t, want[from:to], got)
	})
}

func TestAppendsOfOneSizeShareASpan(t *testing.T) {
	var spans Spans
	for p := range Position(1000) {
		spans = spans.Add(p, 1, 7, (&Record{Count: 1}).Attributes(p))
	}
	require.Equal(t, Spans{{Count: 1000, Time: 7, Attributes: Attributes{BatchSize: 1}}}, spans)
}
