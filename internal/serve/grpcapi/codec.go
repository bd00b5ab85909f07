package grpcapi

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// codec speaks ordinary protobuf, but lets encoded entries pass through as they
// are. The generated code would allocate and copy each entry, in and out.
type codec struct{}

func (codec) Name() string { return grpcproto.Name }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	if response, ok := v.(*readResponse); ok {
		return response.encode(), nil
	}
	if response, ok := v.(encodedResponse); ok {
		return mem.BufferSlice{mem.SliceBuffer(response)}, nil
	}
	return encoding.GetCodecV2(grpcproto.Name).Marshal(v)
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	if req, ok := v.(*appendRequest); ok {
		message := buffer.Get(data.Len())
		data.CopyTo(message.B)
		return req.decode(message)
	}
	message, ok := v.(proto.Message)
	if !ok {
		return fmt.Errorf("%T is not a protocol buffer", v)
	}
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	return unmarshal(whole.ReadOnlyData(), message)
}

// An encodedResponse is sent as it is.
type encodedResponse []byte

// EncodedSize is for package overload.
func (r encodedResponse) EncodedSize() int { return len(r) }

// Field numbers from log.proto.
const (
	responsePosition  = 2
	responseLogID     = 3
	responseEnd       = 4
	responseStripes   = 6
	responseNextSlot  = 7
	responseRouting   = 16
	responseSpans     = 5
	responseSegment   = 20
	responseTags      = 11
	responseNext      = 12
	responsePositions = 13
	responsePieces    = 14

	pieceZstd, piecePlainSize = 2, 3

	spanCount, spanTime, spanFence, spanGeneration, spanBatchStart, spanBatchSize = 1, 2, 3, 4, 5, 6
	timestampSeconds, timestampNanos                                              = 1, 2
)

// A readResponse is an api.ReadResponse that shares a chunk's memory.
//
// gRPC's SendMsg returns once a message is queued, which may be for ever. So the
// response's last buffer is from a pool that is the response itself, and it closes
// written when the transport gives that buffer back.
type readResponse struct {
	*gateway.Chunk
	routing  *api.Routing
	filtered bool // the read names tags
	written  chan struct{}
}

// trailerBytes is a capacity that gRPC thinks worth giving back to a pool.
const trailerBytes = 2 << 10

func (r *readResponse) Get(length int) *[]byte { return direct.Buffers.Get(length) }

func (r *readResponse) Put(b *[]byte) {
	direct.Buffers.Put(b)
	close(r.written)
}

// EncodedSize is for package overload.
func (r *readResponse) EncodedSize() int { return r.Bytes }

func (r *readResponse) encode() mem.BufferSlice {
	c, trailer := r.Chunk, r.Get(trailerBytes+len(r.Spans)*maxSpanBytes+len(r.Tags)+len(r.Positions)*binary.MaxVarintLen64)
	numbers := appendNumber((*trailer)[:0], responsePosition, uint64(c.Position))
	if c.LogID != 0 {
		numbers = appendNumber(numbers, responseLogID, c.LogID)
	}
	if c.Segment != 0 {
		numbers = appendNumber(numbers, responseSegment, c.Segment)
	}
	if c.NextSlot != 0 {
		numbers = appendNumber(numbers, responseNextSlot, uint64(c.NextSlot))
	}
	if c.End != nil {
		numbers = appendNumber(numbers, responseEnd, uint64(*c.End))
	}
	if r.filtered {
		numbers = appendPositions(appendNumber(numbers, responseNext, uint64(c.Next())), c.Positions)
	}
	if len(c.Tags) > 0 {
		numbers = protowire.AppendBytes(protowire.AppendTag(numbers, responseTags, protowire.BytesType), c.Tags)
	}
	for i := range c.Spans {
		numbers = appendSpan(numbers, &c.Spans[i])
	}
	pieces := make(mem.BufferSlice, 0, len(c.Pieces)+3)
	if r.routing != nil {
		pieces = append(pieces, encodeField(responseRouting, r.routing))
	}
	if advice := c.Stripes; advice != nil {
		pieces = append(pieces, encodeField(responseStripes, &api.Stripes{
			Entries: advice.Entries, Committed: advice.Committed, StripeServers: advice.Servers, Batches: advice.Batches, Zones: advice.Zones, Zone: advice.Zone,
		}))
	}
	pieces = appendEntries(pieces, c)
	*trailer = numbers
	return append(pieces, mem.NewBuffer(trailer, r))
}

// appendEntries adds a chunk's entries to a response: as they are, or as api.Pieces if some are compressed.
func appendEntries(message mem.BufferSlice, c *gateway.Chunk) mem.BufferSlice {
	if len(c.Frames) == 0 {
		for _, entries := range c.Pieces {
			message = append(message, mem.SliceBuffer(entries))
		}
		return message
	}
	const maxPrefixBytes = 16
	prefixes := make([]byte, 0, maxPrefixBytes*(len(c.Frames)+len(c.Pieces)))
	add := func(fields, data []byte) {
		start := len(prefixes)
		prefixes = protowire.AppendVarint(protowire.AppendTag(prefixes, responsePieces, protowire.BytesType), uint64(len(fields)+len(data)))
		prefixes = append(prefixes, fields...)
		message = append(message, mem.SliceBuffer(prefixes[start:]), mem.SliceBuffer(data))
	}
	sent := 0
	for _, f := range c.Frames {
		for ; sent < f.After; sent++ {
			add(nil, c.Pieces[sent])
		}
		fields := appendNumber(make([]byte, 0, maxPrefixBytes), piecePlainSize, uint64(f.Plain))
		add(protowire.AppendVarint(protowire.AppendTag(fields, pieceZstd, protowire.BytesType), uint64(len(f.Data))), f.Data)
	}
	for _, entries := range c.Pieces[sent:] {
		add(nil, entries)
	}
	return message
}

func encodeField(field protowire.Number, message proto.Message) mem.Buffer {
	encoded, _ := proto.Marshal(message) // Its addresses were valid text in the metadata store.
	return mem.SliceBuffer(protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), encoded))
}

func appendPositions(b []byte, positions []batch.Position) []byte {
	if len(positions) == 0 {
		return b
	}
	size := 0
	for _, p := range positions {
		size += protowire.SizeVarint(uint64(p))
	}
	b = protowire.AppendVarint(protowire.AppendTag(b, responsePositions, protowire.BytesType), uint64(size))
	for _, p := range positions {
		b = protowire.AppendVarint(b, uint64(p))
	}
	return b
}

// maxSpanBytes bounds an encoded span. It is under 128, so each length in one takes a byte.
const maxSpanBytes = 72

func appendSpan(b []byte, s *batch.Span) []byte {
	b = append(protowire.AppendTag(b, responseSpans, protowire.BytesType), 0)
	span := len(b)
	b = append(protowire.AppendTag(appendNumber(b, spanCount, uint64(s.Count)), spanTime, protowire.BytesType), 0)
	timestamp, t := len(b), s.Time.UTC()
	b = appendNumber(appendNumber(b, timestampSeconds, uint64(t.Unix())), timestampNanos, uint64(t.Nanosecond()))
	b[timestamp-1] = byte(len(b) - timestamp)
	b = appendNumber(appendNumber(b, spanFence, s.Fence), spanGeneration, s.Generation)
	b = appendNumber(appendNumber(b, spanBatchStart, uint64(s.BatchStart)), spanBatchSize, uint64(s.BatchSize))
	b[span-1] = byte(len(b) - span)
	return b
}

func appendNumber(b []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), value)
}
