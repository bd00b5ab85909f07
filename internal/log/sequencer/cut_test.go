package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// BenchmarkAppend times each step that an append of 1 KB costs the sequencer's node, and the standby's loop. As at the
// headline's peak there are 60,000 writers, nine submissions in a batch and four batches in flight, and a writer
// has left the caches when it next appends. What each message and each batch costs besides is not included.
func BenchmarkAppend(b *testing.B) {
	const writers, perSubmission, perBatch, inFlight = 60_000, 20, 9, 4
	defer buffer.WithoutPoison()()
	var (
		leader, standby = newDedupState(dedup.NewTable(dedup.DefaultLimits), virtuallog.ReadPosition{}), newDedupState(dedup.NewTable(dedup.DefaultLimits), virtuallog.ReadPosition{})
		s               = &Sequencer{draft: dedup.NewDraft(leader.table)}
		next            = make([]batch.Record, writers)
		flights         []batch.Pooled
		elsewhere       = make([]byte, 512<<20)
		spent           = map[string]time.Duration{}
		head            []byte
	)
	leader.draft = s.draft
	entries := batch.PackEntries([][]byte{make([]byte, 1000)})
	for w := range next {
		next[w] = batch.Record{Writer: batch.NameWriter(fmt.Sprint(w), ""), HasEpoch: true, Count: 1, Entries: entries}
		next[w].Sign()
	}
	step := func(name string, do func()) {
		began := time.Now()
		do()
		spent[name] += time.Since(began)
	}
	receive := func(from []int, sender uint64) *submitRequest {
		sent := &submitRequest{inColumns: true}
		for _, w := range from {
			sent.records, sent.Blobs = append(sent.records, next[w]), append(sent.Blobs, entries)
			next[w].Sequence, next[w].Settled, next[w].PipelineStart = next[w].Sequence+1, next[w].Sequence+1, next[w].Sequence+1
		}
		step("gateway", func() { head = sent.Pack(head[:0]) })
		f := rpc.Frame{Head: head, Blobs: sent.Blobs}.Pooled()
		req := &submitRequest{Payload: rpc.Payload{Blobs: f.Blobs, Refs: f.Refs}}
		step("unpack", func() { require.NoError(b, req.Unpack(f.Head)) })
		s.enqueue(&submission{sender: sender, records: req.records, bytes: req.bytes, answers: req.answers})
		return req
	}
	commit := func(f batch.Pooled) {
		u := update{f.Heads, virtuallog.ReadPosition{Offset: f.Batch.End().Offset}, time.Now()}
		step("loop-commit", func() { leader.advance(u) })
		step("standby", func() {
			require.NoError(b, standby.take(&delta{Whole: true, Ends: []virtuallog.ReadPosition{u.end}, Payload: rpc.Payload{Blobs: [][]byte{f.Heads}}}, u.time))
		})
		f.Release()
	}
	round := func() {
		for i := 0; i < len(elsewhere); i += 64 {
			elsewhere[i]++
		}
		for order := randtest.Perm(writers); len(order) > 0; {
			var requests []*submitRequest
			for ; len(requests) < perBatch && len(order) > 0; order = order[perSubmission:] {
				requests = append(requests, receive(order[:perSubmission], uint64(len(requests))))
			}
			step("loop-decide", func() { s.decideQueued(0) })
			require.Len(b, s.records, len(requests)*perSubmission)
			step("loop-encode", func() { flights = append(flights, batch.EncodePooled(1, s.next, time.Now(), nil, s.records)) })
			step("loop-answer", func() {
				for i, sub := range s.queue {
					head = (&submitReply{sub.answers, true}).Pack(head[:0])
					requests[i].Refs.Release()
					recordLists.Put(requests[i].pooled)
				}
			})
			if s.next, s.queue, s.records = flights[len(flights)-1].Batch.End(), s.queue[:0], s.records[:0]; len(flights) > inFlight {
				commit(flights[0])
				flights = flights[1:]
			}
		}
	}
	round()
	clear(spent)
	for b.Loop() {
		round()
	}
	for name, d := range spent {
		b.ReportMetric(float64(d)/float64(b.N*writers), "ns/"+name)
	}
	b.ReportMetric(0, "ns/op")
}
