package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestOnlyWhatIsWrittenBelowAGapAfterwardsIsAnotherHistory(t *testing.T) {
	const resumed = 1_264_000_000_000_000
	noon := time.Date(2027, time.January, 1, 12, 0, 0, 0, time.UTC)
	// The log went on beyond a gap at noon, in restore 2, and was written for a day.
	furthest := []sighting{
		{source: "a", restores: []uint64{1, 2}, position: resumed + 9, lostTo: resumed, written: noon.Add(24 * time.Hour), whole: true},
		{source: "a", restores: []uint64{2}, position: resumed, lostTo: resumed, written: noon.Add(-time.Hour), opened: noon},
	}
	for name, c := range map[string]struct {
		other  sighting
		forked bool
	}{
		"a machine that missed the restore":    {sighting{restores: []uint64{1}, position: 7, written: noon.Add(-time.Minute), whole: true}, false},
		"one whose clocks were a little ahead": {sighting{restores: []uint64{1}, position: 7, written: noon.Add(time.Second), whole: true}, false},
		"its past, opened by a wrong clock":    {sighting{restores: []uint64{1}, position: 7, opened: noon.AddDate(1, 0, 0)}, false},
		"an earlier restore that was lost":     {sighting{restores: []uint64{3}, position: 7, opened: noon.Add(-time.Second)}, false},
		"a later restore":                      {sighting{restores: []uint64{3}, position: 7, opened: noon.Add(time.Second)}, true},
		"the cluster that it rehearsed for":    {sighting{restores: []uint64{1}, position: 7, written: noon.Add(time.Hour), whole: true}, true},
		"one that was never restored":          {sighting{position: 7, written: noon.Add(time.Hour), whole: true}, true},
	} {
		c.other.source = "b"
		assert.Equal(t, c.forked, fork(append(furthest, c.other)) != "", name)
	}
}

// The rehearsal ran on copies of the disks at noon, so it has no gap.
func TestALogThatIsWrittenAfterARestoreWhichItHasMissedIsAnotherHistory(t *testing.T) {
	noon := time.Date(2027, time.January, 1, 12, 0, 0, 0, time.UTC)
	rehearsal := []sighting{
		{source: "a", restores: []uint64{1, 2}, position: 16, written: noon, whole: true},
		{source: "a", restores: []uint64{2}, position: 10, written: noon.Add(-time.Hour), opened: noon},
	}
	for name, c := range map[string]struct {
		other  sighting
		forked bool
	}{
		"a machine that missed the restore":    {sighting{restores: []uint64{1}, position: 7, written: noon.Add(-time.Hour)}, false},
		"a later restore of it":                {sighting{restores: []uint64{1, 2, 3}, position: 16, written: noon.Add(time.Hour)}, false},
		"a restored log that has got further":  {sighting{restores: []uint64{1}, position: 30, written: noon.Add(time.Hour)}, false},
		"one that has not":                     {sighting{restores: []uint64{1}, position: 12, written: noon.Add(time.Hour)}, true},
		"one that has, and was never restored": {sighting{position: 30, written: noon.Add(time.Hour)}, true},
	} {
		c.other.source, c.other.whole = "b", true
		assert.Equal(t, c.forked, outlived(append(rehearsal, c.other)) != "", name)
	}
}

// The rehearsal ran on copies of the disks, and went on at position 10. The clocks show nothing.
func TestALogThatHasCommittedBeyondWhereARestoreWentOnIsAnotherHistory(t *testing.T) {
	noon := time.Date(2027, time.January, 1, 12, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		segment         uint64
		position        batch.Position
		lineage, forked bool
	}{
		"the live log":                         {segment: 1, position: 11, lineage: true, forked: true},
		"a machine that missed the restore":    {segment: 1, position: 10, lineage: true},
		"a node of 0.1.0 that came through it": {segment: 2, position: 16, lineage: true},
		"one on a segment of 0.1.0":            {segment: 1, position: 20},
	} {
		record := func(segment uint64, p batch.Position, restores ...uint64) *inventory {
			open := chain.Link{ID: segment, End: batch.Boundary{Position: p}}
			return &inventory{manifest: Manifest{Logs: []LogRecord{{ID: 1, Open: open, Restores: restores}}}}
		}
		e := &evidence{
			answered: map[string]*inventory{"a": record(2, 16, 7), "b": record(c.segment, c.position)},
			logs:     map[uint64]*logEvidence{}, segments: map[uint64]*traces{},
		}
		e.describe(&chain.Description{Log: 1, Lineage: c.lineage, Segment: chain.Segment{ID: 1}})
		e.describe(&chain.Description{Log: 1, Lineage: true, Restore: 7, Segment: chain.Segment{ID: 2, Number: 1, Start: 10, Origin: chain.Origin{Time: noon}}})
		e.segment(2).copies = []foundCopy{{node: "a"}}
		looptest.Run(t, func(task *loop.Task) { assert.Equal(t, c.forked, outlived(e.sightings(task)[1]) != "", name) })
	}
}
