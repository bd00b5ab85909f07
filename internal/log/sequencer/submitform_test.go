package sequencer

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// received is what a sequencer makes of a request.
func received(sent *submitRequest) (*submitRequest, error) {
	got := new(submitRequest)
	for _, r := range sent.records {
		got.Blobs = append(got.Blobs, r.Entries)
	}
	return got, got.Unpack(sent.Pack(nil))
}

func TestASubmissionMustHoldExactlyTheEntriesThatItCounts(t *testing.T) {
	for entries, sound := range map[string]bool{
		"\x0a\x01a\x0a\x00":         true,
		"\x0a\x01a":                 false,
		"\x0a\x01a\x0a\x00\x0a\x00": false,
		"\x0a\x01a\x0a\x05b":        false,
		"\x0a\x01a\x0a\x00\x0a":     false,
	} {
		for _, inColumns := range []bool{false, true} {
			_, err := received(&submitRequest{inColumns: inColumns, records: []batch.Record{{Count: 2, Entries: batch.Entries(entries)}}})
			require.Equal(t, sound, err == nil, "%q gave %v", entries, err)
		}
	}
}

func TestASubmissionMustHoldRecordsThatABatchCan(t *testing.T) {
	for _, r := range []batch.Record{
		{Verdict: batch.Promotion + 1},
		{Each: batch.MaxBody + 1},
		{Count: 1, Entries: batch.PackEntries([][]byte{make([]byte, batch.MaxBody)})},
	} {
		for _, inColumns := range []bool{false, true} {
			_, err := received(&submitRequest{inColumns: inColumns, records: []batch.Record{r}})
			require.ErrorIs(t, err, batch.ErrMalformed)
		}
	}
}

// The records are drawn by reflection, so this fails when one gets a field that a form does not carry.
func TestSubmissionsAndAnswersArriveWholeInBothForms(t *testing.T) {
	randtest.SeedRapid()
	rapid.Check(t, func(t *rapid.T) {
		sent := &submitRequest{
			to: rapid.Make[address]().Draw(t, "to"), sequence: rapid.Make[StreamSequence]().Draw(t, "sequence"),
			waited: time.Duration(rapid.Int64().Draw(t, "waited")), inColumns: rapid.Bool().Draw(t, "in columns"),
			records: rapid.SliceOfN(rapid.Make[batch.Record](), 1, 5).Draw(t, "records"),
		}
		bytes := 0
		for i := range sent.records {
			r := &sent.records[i]
			r.Verdict, r.Each, r.Count = r.Verdict%(batch.Promotion+1), r.Each&0xffff, r.Count&3
			r.Entries = batch.PackEntries(slices.Repeat([][]byte{r.Entries}, r.Count))
			if r.Tags = nil; sent.inColumns {
				r.Tags = batch.PackTags(rapid.SliceOfN(rapid.Uint64(), r.Count, r.Count).Draw(t, "tags"))
			}
			r.Sign()
			bytes += r.MaxSize()
		}
		got, err := received(sent)
		require.NoError(t, err)
		require.Equal(t, []any{sent.to, sent.sequence, sent.waited, sent.inColumns, bytes}, []any{got.to, got.sequence, got.waited, got.inColumns, got.bytes})
		require.Equal(t, sent.records, got.records)

		reply := submitReply{rapid.SliceOfN(rapid.Make[dedup.Answer](), 1, 5).Draw(t, "answers"), sent.inColumns}
		for i := range reply.answers {
			if a := &reply.answers[i]; !a.Failed() {
				a.Forgotten = nil
			}
		}
		var answered submitReply
		require.NoError(t, answered.Unpack(reply.Pack(nil)))
		require.Equal(t, reply, answered)
	})
}

func sampleSubmission(inColumns bool) (*submitRequest, *submitReply) {
	record := batch.Record{Writer: batch.WriterID{1, 15: 2}, Sequence: 300, Epoch: 4, HasEpoch: true, Digest: 5, Count: 1, Entries: batch.Entries("\x0a\x01a")}
	answers := []dedup.Answer{{Value: 300}, {Code: api.Error_ALREADY_LANDED, Value: 2, Forgotten: &dedup.Forgotten{Part: 3, Count: 4, Sum: 5}}}
	return &submitRequest{to: address{"log", 7}, sequence: StreamSequence{1, 2, 3}, waited: 9, records: []batch.Record{record}, inColumns: inColumns},
		&submitReply{answers, inColumns}
}

// The expected bytes were made by the code of 0.2.1.
func TestBelowVersion4TheBytesAreThoseOfTheLastRelease(t *testing.T) {
	request, reply := sampleSubmission(false)
	require.Equal(t, "a462546fa2634c6f67636c6f67675365676d656e7407654865616473582101000000000000000000000000000002050000000001ac0204000000000001030066576169746564096e53747265616d53657175656e6365a365496e646578036653656e646572016653747265616d02", hex.EncodeToString(request.Pack(nil)))
	require.Equal(t, "a267416e73776572734500ac020d0269466f72676f7474656e81a46353756d0564506172740365436f756e740465496e64657801", hex.EncodeToString(reply.Pack(nil)))
}

func TestAnUnknownColumnIsRefused(t *testing.T) {
	request, _ := sampleSubmission(true)
	got := new(submitRequest)
	got.Blobs = [][]byte{request.records[0].Entries}
	require.ErrorIs(t, got.Unpack(append(request.Pack(nil), 200, 1, 0, 0, 0, 7)), batch.ErrMalformed)
}

func FuzzSubmission(f *testing.F) {
	for _, inColumns := range []bool{false, true} {
		request, reply := sampleSubmission(inColumns)
		for _, body := range [][]byte{request.Pack(nil), reply.Pack(nil)} {
			for size := range len(body) + 1 {
				f.Add(body[:size], []byte(request.records[0].Entries))
			}
		}
	}
	f.Fuzz(func(t *testing.T, body, entries []byte) {
		_ = new(submitReply).Unpack(body)
		request := new(submitRequest)
		if request.Blobs = [][]byte{entries}; request.Unpack(body) == nil {
			require.NoError(t, batch.Encode(1, batch.Boundary{}, time.Time{}, request.records).Heads().Check())
		}
	})
}
