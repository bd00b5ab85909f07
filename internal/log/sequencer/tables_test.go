package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// Each log gets a hundred keys in a window, so the node has room for all that it must remember. It has none for all that they would keep.
func TestKeysThatAreLongIdleKeepNoFreshOneOutOfANodesMemory(t *testing.T) {
	h, now := &Host{peers: new(health.Table), TableBytes: 2 << 20, roles: map[*virtuallog.Log]*role{}}, time.Now()
	var logs []*dedupState
	for range 4 {
		l := newDedupState(dedup.NewTable(dedup.DefaultLimits), virtuallog.ReadPosition{})
		l.draft, logs = dedup.NewDraft(l.table), append(logs, l)
		h.setDedupState(h.role(new(virtuallog.Log)), l)
	}
	key := func(round, i int) batch.Record {
		return batch.Record{Writer: batch.NameWriter("", fmt.Sprint(round, "-", i)), Named: true}
	}
	for round := range 300 {
		held := 0
		for _, l := range logs {
			now = now.Add(time.Second)
			var room dedup.Room
			l.draft.Ceiling, room = h.ceiling("log", l, now)
			records := []batch.Record{room.Tell(dedup.Tick(dedup.DefaultLimits.Window, 0, dedup.DefaultLimits))}
			for i := range 100 {
				r := key(round, i)
				r.HasEpoch, r.Epoch = round > 80, l.table.Age // An equal share is 10,000 fingerprints.
				answer, _ := l.draft.Decide(&r)
				require.Zero(t, answer.Code, "round %d", round)
				records = append(records, r)
			}
			l.advance(update{heads: batch.Encode(1, batch.Boundary{}, now, records).Heads(), time: now})
			held += l.table.Bytes() + l.table.FingerprintBytes()
		}
		require.LessOrEqual(t, held, h.TableBytes)
		require.Equal(t, held, h.tables.followed.bytes)
	}
	for _, l := range logs {
		answer, _ := l.draft.Decide(new(key(0, 0)))
		require.Equal(t, api.Error_EXPIRED, answer.Code)
	}
}

func TestOneTenantsTablesLeaveMemoryForAnothers(t *testing.T) {
	shares := map[string]float64{"greedy": 0.01, "modest": 0.25}
	h := &Host{peers: new(health.Table), TableBytes: 64 << 20, equalShare: func(log string) float64 { return shares[log] }}
	h.tables.sequenced = tableSize{logs: 25, bytes: h.TableBytes}
	for log, want := range map[string]int{"greedy": leastCeiling, "modest": 2 << 20} {
		ceiling, _ := h.ceiling(log, new(dedupState), time.Now())
		require.Equal(t, want, ceiling, log)
	}
}
