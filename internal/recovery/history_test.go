package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestAHistoryIsCalledTheSameOnlyIfAWalkAgrees(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		walk := func(c *chain.Chain) LogRecord {
			return LogRecord{Archives: archivesOf(task, c), Relinks: relinksOf(task, c), Salvages: withSalvages(task, nil, c)}
		}
		onNodes, spared := loglet.Placement{Protocol: replicated, ID: 1}, 0
		for range 300 {
			was, _ := (*chain.Chain)(nil).Apply("log", 0, chain.Create(chain.SwapRequest{}, chain.Segment{ID: 1, Placement: onNodes}))
			for range 30 {
				change, open := &chain.Change{Head: was.Head}, *was.Open()
				some, place := *was.Segments.At(task.Rand.IntN(was.Segments.Len())), []string{"file:///a", "file:///b"}[task.Rand.IntN(2)]
				change.Segments = []*chain.Segment{&some}
				switch draw := task.Rand.IntN(16); {
				case some.End == nil || draw > 8:
					open.End = &batch.Boundary{Offset: 2, Position: open.Start + 5}
					change.Segments = []*chain.Segment{&open, {Number: open.Number + 1, ID: task.NewID(), Start: open.End.Position, Placement: onNodes}}
				case draw == 0:
					some.Shortened = true
				case draw == 1:
					some.Salvages++
				case draw == 2:
					change.Head.Policy.Archive = chain.Destination{Protocol: api.ArchiveProtocol, Location: place}
				case draw < 6:
					some.Placement = loglet.Placement{Protocol: api.ArchiveProtocol, ID: 2, Location: place}
				default:
					change.Head.First, change.Head.Trim = some.Number, some.Start
				}
				now, err := was.Apply("log", 0, change)
				require.NoError(t, err)
				if sameHistory(was, now, walk(was)) {
					require.Equal(t, walk(was), walk(now))
					spared++
				}
				was = now
			}
		}
		require.Greater(t, spared, 3000)
	})
}
