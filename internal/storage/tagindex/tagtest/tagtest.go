// Package tagtest makes segments whose tags are known, and judges what an index says of them.
package tagtest

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// Common is in every tagged batch, and Absent in none.
const Common, Absent = 1, 2

// A Segment is batches, and the tags of each.
type Segment struct {
	Batches [][]byte
	Tags    [][]uint64
}

// New makes so many batches, each of so many entries of one size. Those from the offset tagged on have Common, a few 0, and otherwise tags of their own.
func New(batches, entries, size int, tagged loglet.Offset) (s Segment) {
	var at batch.Boundary
	random, packed := rand.New(rand.NewPCG(1, 2)), batch.PackEntries(slices.Repeat([][]byte{make([]byte, size)}, entries))
	for range batches {
		tags := make([]uint64, entries)
		for i := 0; i < entries && at.Offset >= tagged; i++ {
			tags[i] = random.Uint64()
		}
		if at.Offset >= tagged {
			if tags[0] = Common; at.Offset%16 == 0 {
				tags[entries-1] = 0
			}
		}
		b := batch.Encode(77, at, time.Unix(1, 0), []batch.Record{{Count: entries, Entries: packed, Tags: batch.PackTags(tags)}})
		s.Batches, s.Tags, at = append(s.Batches, b), append(s.Tags, tags), b.End()
	}
	return s
}

// Query asks about the whole segment.
func (s Segment) Query(tags ...uint64) loglet.TagQuery {
	return loglet.TagQuery{Run: loglet.Run{To: loglet.Offset(len(s.Batches))}, Tags: slices.Sorted(slices.Values(tags))}
}

// Left fails unless an answer keeps the contract of [loglet.Sifter], and returns how many batches it leaves to be read.
func (s Segment) Left(t testing.TB, q loglet.TagQuery, without []loglet.Run) int {
	t.Helper()
	left, last := int(q.To-q.From), q.From
	for _, r := range without {
		require.True(t, last <= r.From && r.From < r.To && r.To <= q.To, "%v is out of order in %v", r, q.Run)
		for o := r.From; o < r.To; o++ {
			for _, tag := range s.Tags[o] {
				if _, wanted := slices.BinarySearch(q.Tags, tag); wanted {
					require.Failf(t, "an entry would be left out", "batch %d has the tag %d", o, tag)
				}
			}
		}
		left, last = left-int(r.To-r.From), r.To
	}
	return left
}
