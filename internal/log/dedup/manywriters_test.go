package dedup

import (
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// BenchmarkManyWriters times what 60,000 writers cost the sequencer's loop. As on a node,
// the table grows among other objects, and is not in the caches when it is needed.
func BenchmarkManyWriters(b *testing.B) {
	const manyWriters = 60_000
	var (
		table     = NewTable(DefaultLimits)
		draft     = NewDraft(table)
		at        batch.Boundary
		sequences [manyWriters]uint64
		others    [][]*byte
		elsewhere = make([]byte, 512<<20)
	)
	evict := func() {
		for i := 0; i < len(elsewhere); i += 64 {
			elsewhere[i]++
		}
	}
	appendFrom := func(writers []int) {
		records := make([]batch.Record, len(writers))
		for i, w := range writers {
			records[i] = batch.Record{HasEpoch: true, Sequence: sequences[w], Settled: sequences[w], Count: 1, Entries: emptyEntry}
			binary.LittleEndian.PutUint64(records[i].Writer[:], uint64(w)<<32)
			sequences[w]++
		}
		draft.Prefetch(records)
		for i := range records {
			draft.Decide(&records[i])
		}
		encoded := batch.Encode(1, at, time.Now(), records)
		draft.Commit(encoded.Heads())
		at = encoded.End()
	}
	for w := range manyWriters {
		appendFrom([]int{w})
		for size := range 32 {
			others = append(others, make([]*byte, 1+size/2))
		}
	}
	var appending, checkpointing time.Duration
	for b.Loop() {
		order := randtest.Perm(manyWriters)
		evict()
		began := time.Now()
		for i := 0; i < manyWriters; i += 100 {
			appendFrom(order[i : i+100])
		}
		appending += time.Since(began)
		evict()
		began = time.Now()
		table.Checkpoint()
		checkpointing += time.Since(began)
	}
	b.ReportMetric(float64(appending)/float64(b.N*manyWriters), "ns/append")
	b.ReportMetric(checkpointing.Seconds()*1000/float64(b.N), "ms/checkpoint")
	b.ReportMetric(0, "ns/op")
	runtime.KeepAlive(others)
}

func TestDecidingAndCommittingAllocateNothing(t *testing.T) {
	var (
		draft     = NewDraft(NewTable(DefaultLimits))
		sequences [1000]uint64
		heads     batch.Heads
	)
	round := func() {
		heads = heads[:0]
		for i := range 3 * len(sequences) { // Each writer has three appends out.
			w := i % len(sequences)
			r := batch.Record{HasEpoch: true, Sequence: sequences[w], Settled: sequences[w] / 3 * 3, Count: 1, Entries: emptyEntry}
			binary.LittleEndian.PutUint64(r.Writer[:], uint64(w)<<32)
			sequences[w]++
			if _, fresh := draft.Decide(&r); !fresh {
				t.Fatalf("%+v was turned down", r)
			}
			heads = r.AppendHead(heads)
		}
		draft.Commit(heads)
	}
	heads = make(batch.Heads, 0, 1<<20)
	require.Zero(t, testing.AllocsPerRun(20, round))
}

var emptyEntry = batch.PackEntries([][]byte{nil})
