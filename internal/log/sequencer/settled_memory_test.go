package sequencer

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestSettledAnswersStayWithinTheNodesMemoryForTables(t *testing.T) {
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	h, now, before := &Host{peers: new(health.Table), TableBytes: 1 << 20, roles: map[*virtuallog.Log]*role{}}, time.Now(), live()
	l := newDedupState(dedup.NewTable(dedup.DefaultLimits), virtuallog.ReadPosition{})
	l.draft = dedup.NewDraft(l.table)
	h.setDedupState(h.role(new(virtuallog.Log)), l)
	for sequence := range uint64(api.MaxUnanswered) {
		var room dedup.Room
		l.draft.Ceiling, room = h.ceiling("log", l, now)
		records := []batch.Record{room.Tell(dedup.Tick(0, 0, dedup.DefaultLimits))}
		for writer := range 128 {
			r := batch.Record{Writer: batch.NameWriter("", fmt.Sprint(writer)), Named: true, Sequence: sequence, Settled: sequence}
			answer, _ := l.draft.Decide(&r)
			require.Zero(t, answer.Code)
			records = append(records, r)
		}
		l.advance(update{heads: batch.Encode(1, batch.Boundary{}, now, records).Heads(), time: now})
		l.recent = dedupState{}.recent // The latest batches' heads have a bound of their own.
	}
	require.Less(t, live()-before, 2*h.TableBytes, "the table has outgrown the node's share")
	runtime.KeepAlive(l)
}

// A table sheds by halves, so it keeps the promised 500,000 only if it has room for twice as many.
func TestALogOnACrowdedNodeKeepsThePromisedAnswers(t *testing.T) {
	if knownbug.Open(t, "crowded-node-sheds-answers", "the log must shed answers that it has promised") {
		return
	}
	h := &Host{peers: new(health.Table), TableBytes: 128 << 20}
	h.tables.sequenced = tableSize{logs: 28, settled: 2 << 20}
	_, room := h.ceiling("log", new(dedupState), time.Now())
	require.GreaterOrEqual(t, room.Settled, 1_000_000, "the log must shed answers that it has promised")
}
