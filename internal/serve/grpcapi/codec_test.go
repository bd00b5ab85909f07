package grpcapi

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// FuzzAppendRequest holds the decoder to the generated one. Entries must come out
// in their shortest encoding however they came in, because a retry's digest and
// the bound on a record's size both rest on that.
func FuzzAppendRequest(f *testing.F) {
	usual, _ := proto.Marshal(&api.AppendStreamRequest{
		Log: "log", Writer: &api.Writer{Name: "w", Epoch: new(uint64(1))}, Settled: 2, PipelineStart: 5, Independent: true,
		Batches: []*api.Batch{{Entries: [][]byte{[]byte("a"), {}, make([]byte, 200)}, Sequence: 3, ExpectTail: new(uint64(0)), Fence: 4, Generation: new(uint64(6)), EntriesEach: 1}, {}},
	})
	f.Add(usual)
	for _, encoded := range []string{
		"\x0a\x01a\x10\x07\x0a\x03bcd", // an entry after the sequence number
		"\x0a\x01a\x0a\x81\x00b",       // a padded length
		"\x8a\x00\x01a",                // a padded tag
		"\x0a\x05a",                    // a length beyond the batch
		"\x08\x01\x0a\x01a",            // field 1 as a number
	} {
		f.Add(append(protowire.AppendString([]byte{requestBatches<<3 | byte(protowire.BytesType)}, encoded), usual...))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		var (
			got  appendRequest
			want api.AppendStreamRequest
		)
		err, wantErr := got.decode(buffer.Copy(message)), proto.Unmarshal(message, &want)
		if got.last != nil {
			t.Skip("it is over a limit")
		}
		require.Equal(t, wantErr == nil, err == nil, "%v, and the generated code says %v", err, wantErr)
		if err != nil {
			return
		}
		require.Len(t, got.Records, len(want.Batches))
		for i, b := range want.Batches {
			r := batch.Record{
				Sequence: b.Sequence, Fence: b.Fence, ExpectTail: batch.Position(b.GetExpectTail()), Conditional: b.ExpectTail != nil,
				Generation: b.GetGeneration(), HasGeneration: b.Fence > 0 || b.Generation != nil,
				Count: len(b.Entries), Each: int(b.EntriesEach), Entries: batch.PackEntries(b.Entries),
				Divisible: b.Divisible && b.EntriesEach > 0 && int(b.EntriesEach) < len(b.Entries),
			}
			r.Sign()
			require.Equal(t, slices.Concat(r.AppendHead(nil), r.Entries), slices.Concat(got.Records[i].AppendHead(nil), got.Records[i].Entries))
		}
		require.True(t, got.Log == want.Log && got.Settled == want.Settled && got.PipelineStart == want.PipelineStart &&
			got.Independent == want.Independent && proto.Equal(got.Writer, want.Writer))
	})
}
