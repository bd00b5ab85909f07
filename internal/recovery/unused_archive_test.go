package recovery

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// The log has been trimmed up to its segment 3. The manifest may be older than another order for the same archive.
func TestARestoreAsksTheTargetOfAMoveThoughItCoversNoSegment(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		target := func(below uint64) chain.MigrationTarget {
			return chain.MigrationTarget{Destination: chain.Destination{Protocol: api.ArchiveProtocol, Location: "file:///old"}, Below: below}
		}
		chainWith := func(below uint64) *chain.Chain {
			c := &chain.Chain{Head: chain.Head{First: 3, Migration: target(below)}}
			segments, err := json.Marshal([]chain.Segment{
				{Number: 3, End: &batch.Boundary{Offset: 2}, Placement: loglet.Placement{ID: 1, Protocol: replicated}},
				{Number: 4, Placement: loglet.Placement{ID: 2, Protocol: replicated}},
			})
			assert.NoError(t, errors.Join(err, json.Unmarshal(segments, &c.Segments)))
			return c
		}
		for name, c := range map[string]struct {
			recorded, described uint64
			asked               bool
		}{
			"all that it covered has been trimmed": {3, 3, true},
			"a segment is on its way":              {4, 4, true},
			"it has been ordered again":            {3, 4, true},
		} {
			l := &logEvidence{
				records:   []LogRecord{{Open: chain.Link{Number: 4}, Migration: target(c.recorded), Archives: archivesOf(task, chainWith(c.recorded))}},
				described: []*traces{{description: &chain.Description{Segment: chain.Segment{Number: 5}, Migration: target(c.described)}}},
			}
			assert.Equal(t, c.asked, len(l.findArchives(task)) > 0, name)
		}
	})
}
