package striped_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/loglets/striped"
	"github.com/switchyard-log/switchyard/internal/storage/tagindex"
	"github.com/switchyard-log/switchyard/internal/storage/tagindex/tagtest"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// An exactSifter is stripes that know all their tags. A stripe's ID is its index.
type exactSifter struct {
	loglet.Loglet
	segment tagtest.Segment
	width   loglet.Offset
}

func (e exactSifter) Sift(_ *loop.Task, p loglet.Placement, q loglet.TagQuery) (without []loglet.Run, _ error) {
	for o := q.From; o < q.To; o++ {
		if !slices.ContainsFunc(e.segment.Tags[o*e.width+loglet.Offset(p.ID)], func(tag uint64) bool { return slices.Contains(q.Tags, tag) }) {
			without = append(without, loglet.Run{From: o, To: o + 1})
		}
	}
	return tagindex.Merge(without, q.Run), nil
}

func TestASiftLeavesWhatAnyStripeHasLeftAndLittleMore(t *testing.T) {
	segment, random := tagtest.New(40, 3, 1, 0), rand.New(rand.NewPCG(1, 2))
	looptest.Run(t, func(task *loop.Task) {
		for range 2000 {
			var p loglet.Placement
			for id := range 1 + random.Uint64N(4) {
				p.Children = append(p.Children, loglet.Placement{ID: id})
			}
			from := random.IntN(40)
			to, tags := from+1+random.IntN(40-from), []uint64{tagtest.Absent}
			for _, i := range random.Perm(to - from)[:random.IntN(min(to-from, 5)+1)] {
				tags = append(tags, segment.Tags[from+i][1])
			}
			q := segment.Query(tags...)
			q.Run = loglet.Run{From: loglet.Offset(from), To: loglet.Offset(to)}
			without, err := striped.New(task.Loop, "child", exactSifter{segment: segment, width: loglet.Offset(len(p.Children))}).Sift(task, p, q)
			require.NoError(t, err)
			require.LessOrEqual(t, segment.Left(t, q, without), max(0, (len(tags)-2)*len(p.Children)+1))
		}
	})
}
