package client

import (
	"bytes"
	"slices"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/stripe"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// codec speaks ordinary protobuf, but handles the messages that carry entries and
// positions by hand: the generated code would allocate for each, and copy each entry.
type codec struct{}

func (codec) Name() string { return proto.Name }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	if encoded, ok := v.(mem.BufferSlice); ok {
		return encoded, nil
	}
	return encoding.GetCodecV2(proto.Name).Marshal(v)
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	if response, ok := v.(*readResponse); ok {
		return response.decode(data)
	}
	if response, ok := v.(*appendResponse); ok {
		whole := data.MaterializeToBuffer(direct.Buffers)
		defer whole.Free()
		return response.Decode(whole.ReadOnlyData())
	}
	return encoding.GetCodecV2(proto.Name).Unmarshal(data, v)
}

// Field numbers from log.proto.
const (
	requestLog, requestWriter, requestBatches, requestSettled                 = 1, 2, 3, 4
	requestPipelineStart, requestIndependent                                  = 6, 7
	requestBind, requestStreamID, requestOnlyAsks                             = 22, 23, 24
	writerName, writerEpoch, writerLogID, writerReplays                       = 1, 2, 3, 4
	batchEntries, batchSequence, batchExpectTail, batchFence, batchGeneration = 1, 2, 3, 4, 5
	responseEntries, responsePosition, responseLogID, responseEnd             = 1, 2, 3, 4
	batchEntriesEach, batchDivisible, responseSpans                           = 6, 7, 5
	responseStripes, responseNextSlot                                         = 6, 7
	responseRouting                                                           = 16
	responseSegment                                                           = 20
	batchTags, responseTags, responseNext, responsePositions                  = 8, 11, 12, 13
)

func appendBytes(b []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, field, protowire.BytesType), value)
}

func appendNumber(b []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), value)
}

// encodedSize is the size of entries as the fields of an api.Batch.
func encodedSize(entries [][]byte) (size int) {
	for _, entry := range entries {
		size += 1 + protowire.SizeBytes(len(entry))
	}
	return size
}

// A readResponse is an api.ReadResponse whose entries lie in one buffer.
type readResponse struct {
	Chunk
	routing    *api.Routing   // of the last message
	logID, end uint64         // kept until a message has others
	stripes    *stripe.Advice // of the last message
	borrow     bool           // each message overwrites the last
	lent       mem.Buffer
	nextSlot   uint64
	bytes      int // of the last message
	// expanded is the plain size of its compressed pieces, which lie in lentPlain if they are borrowed.
	expanded  int
	lentPlain []*[]byte
}

// size is about how much memory the response holds.
func (r *readResponse) size() int {
	const entryBytes, spanBytes, ownBytes = 24, 56, 256
	return r.bytes + r.expanded + entryBytes*cap(r.Entries) + spanBytes*cap(r.spans) + tagBytes*cap(r.Tags) + ownBytes
}

// free gives back the memory of borrowed entries.
func (r *readResponse) free() {
	if r.lent != nil {
		r.lent.Free()
		r.lent = nil
	}
	for _, plain := range r.lentPlain {
		direct.Buffers.Put(plain)
	}
	r.lentPlain = slices.Delete(r.lentPlain, 0, len(r.lentPlain))
}

func (r *readResponse) decode(data mem.BufferSlice) error {
	var message []byte
	r.routing, r.stripes, r.nextSlot, r.bytes = nil, nil, 0, data.Len()
	if r.expanded = 0; r.borrow {
		r.free()
		r.lent = data.MaterializeToBuffer(direct.Buffers)
		message, r.Chunk = r.lent.ReadOnlyData(), Chunk{Entries: r.Entries[:0], Tags: r.Tags[:0], Positions: r.Positions[:0], spans: r.spans[:0]}
	} else {
		pieces := make([][]byte, len(data))
		for i, piece := range data {
			pieces[i] = piece.ReadOnlyData()
		}
		message = bytes.Join(pieces, nil) // which, unlike make, does not clear first
		r.Chunk = Chunk{Entries: make([][]byte, 0, len(r.Entries)), spans: make([]span, 0, len(r.spans))}
	}
	for rest := message; len(rest) > 0; {
		field, kind, n := protowire.ConsumeTag(rest)
		if n < 0 {
			return protowire.ParseError(n)
		}
		rest = rest[n:]
		switch {
		case field == responseEntries && kind == protowire.BytesType:
			var entry []byte
			entry, n = protowire.ConsumeBytes(rest)
			r.Entries = append(r.Entries, slices.Clip(entry))
		case field == responsePieces && kind == protowire.BytesType:
			var piece []byte
			piece, n = protowire.ConsumeBytes(rest)
			if err := r.addPiece(piece); err != nil {
				return err
			}
		case field == responseSpans && kind == protowire.BytesType:
			var (
				encoded []byte
				s       span
			)
			encoded, n = protowire.ConsumeBytes(rest)
			if failed := s.decode(encoded); failed < 0 {
				n = failed
			}
			r.spans = append(r.spans, s)
		case field == responsePosition && kind == protowire.VarintType:
			r.Position, n = protowire.ConsumeVarint(rest)
		case field == responseNext && kind == protowire.VarintType:
			r.next, n = protowire.ConsumeVarint(rest)
			r.filtered = true
		case field == responseTags:
			r.Tags, n = consumeList(r.Tags, rest, kind, protowire.Fixed64Type, protowire.ConsumeFixed64)
		case field == responsePositions:
			r.Positions, n = consumeList(r.Positions, rest, kind, protowire.VarintType, protowire.ConsumeVarint)
		case field == responseLogID && kind == protowire.VarintType:
			r.logID, n = protowire.ConsumeVarint(rest)
		case field == responseSegment && kind == protowire.VarintType:
			r.SegmentID, n = protowire.ConsumeVarint(rest)
		case field == responseNextSlot && kind == protowire.VarintType:
			r.nextSlot, n = protowire.ConsumeVarint(rest)
		case field == responseEnd && kind == protowire.VarintType:
			r.end, n = protowire.ConsumeVarint(rest)
		case field == responseStripes && kind == protowire.BytesType:
			var (
				encoded []byte
				advice  api.Stripes
			)
			encoded, n = protowire.ConsumeBytes(rest)
			if err := (codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, &advice); err != nil {
				return err
			}
			r.stripes = &stripe.Advice{
				Batches: advice.Batches, Entries: advice.Entries, Committed: advice.Committed, Servers: advice.StripeServers, Zones: advice.Zones, Zone: advice.Zone,
			}
		case field == responseRouting && kind == protowire.BytesType:
			var encoded []byte
			encoded, n = protowire.ConsumeBytes(rest)
			r.routing = new(api.Routing)
			if err := (codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, r.routing); err != nil {
				return err
			}
		default:
			n = protowire.ConsumeFieldValue(field, kind, rest)
		}
		if n < 0 {
			return protowire.ParseError(n)
		}
		rest = rest[n:]
	}
	return nil
}
