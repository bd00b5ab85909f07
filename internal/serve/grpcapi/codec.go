package grpcapi

import (
	"bytes"
	"fmt"
	"time"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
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
	return encoding.GetCodecV2(grpcproto.Name).Marshal(v)
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	if req, ok := v.(*checked); ok {
		return req.decode(data)
	}
	if req, ok := v.(*appendRequest); ok {
		return req.decode(keep(data))
	}
	message, ok := v.(proto.Message)
	if !ok {
		return fmt.Errorf("%T is not a protocol buffer", v)
	}
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	return unmarshal(whole.ReadOnlyData(), message)
}

// keep returns a message in memory that no pool will take back.
func keep(data mem.BufferSlice) []byte {
	pieces := make([][]byte, len(data))
	for i, piece := range data {
		if unpooled, ok := piece.(mem.SliceBuffer); ok && len(data) == 1 {
			return unpooled
		}
		pieces[i] = piece.ReadOnlyData()
	}
	return bytes.Join(pieces, nil)
}

// Field numbers from log.proto.
const (
	requestBatches   = 3
	responsePosition = 2
	responseLogID    = 3
	responseEnd      = 4
	responseStripes  = 6
	responseRouting  = 16
	responseSpans    = 5
	responseSegment  = 20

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
	routing *api.Routing
	written chan struct{}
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
	c, trailer := r.Chunk, r.Get(trailerBytes+len(r.Spans)*maxSpanBytes)
	numbers := appendNumber((*trailer)[:0], responsePosition, uint64(c.Position))
	if c.LogID != 0 {
		numbers = appendNumber(numbers, responseLogID, c.LogID)
	}
	if c.Segment != 0 {
		numbers = appendNumber(numbers, responseSegment, c.Segment)
	}
	if c.End != nil {
		numbers = appendNumber(numbers, responseEnd, uint64(*c.End))
	}
	for i := range c.Spans {
		numbers = appendSpan(numbers, &c.Spans[i])
	}
	pieces := make(mem.BufferSlice, 0, len(c.Pieces)+3)
	if r.routing != nil {
		pieces = append(pieces, encodeField(responseRouting, r.routing))
	}
	if advice := c.Stripes; advice != nil {
		pieces = append(pieces, encodeField(responseStripes, &api.Stripes{Entries: advice.Entries, Committed: advice.Committed, StripeServers: advice.Servers}))
	}
	for _, entries := range c.Pieces {
		pieces = append(pieces, mem.SliceBuffer(entries))
	}
	*trailer = numbers
	return append(pieces, mem.NewBuffer(trailer, r))
}

func encodeField(field protowire.Number, message proto.Message) mem.Buffer {
	encoded, _ := proto.Marshal(message) // Its addresses were valid text in the metadata store.
	return mem.SliceBuffer(protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), encoded))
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

// An appendRequest is an api.AppendStreamRequest whose batches are records
// already, with only their writer missing.
type appendRequest struct {
	api.AppendStreamRequest
	records []batch.Record
	// invalid is why the batch after the last record was refused.
	invalid error
	size    int
	waited  time.Duration // for its turn, before it was read
}

// EncodedSize is for package overload.
func (req *appendRequest) EncodedSize() int { return req.size }

func (req *appendRequest) decode(message []byte) error {
	var others []byte
	req.size = len(message)
	for len(message) > 0 {
		field, kind, n := protowire.ConsumeField(message)
		if n < 0 {
			return protowire.ParseError(n)
		}
		if field != requestBatches || kind != protowire.BytesType {
			others = append(others, message[:n]...)
		} else if req.invalid == nil {
			_, _, tag := protowire.ConsumeTag(message)
			encoded, _ := protowire.ConsumeBytes(message[tag:])
			if err := req.decodeBatch(encoded); err != nil {
				return err
			}
		}
		message = message[n:]
	}
	return unmarshal(others, &req.AppendStreamRequest)
}

func (req *appendRequest) decodeBatch(encoded []byte) error {
	if len(req.records) == api.MaxUnanswered {
		req.invalid = api.Errorf(api.Error_TOO_LARGE, "a request has at most %d batches", api.MaxUnanswered)
		return nil
	}
	// Every encoder puts the entries first, but none has to.
	leading, count, size := batch.LeadingEntries(encoded)
	var rest api.Batch
	if err := unmarshal(encoded[len(leading):], &rest); err == errTooManyFields {
		req.invalid = err
		return nil
	} else if err != nil {
		return err
	}
	record, err := newRecord(leading, count, size, &rest)
	req.invalid = err
	if err == nil {
		req.records = append(req.records, record)
	}
	return nil
}

// newRecord checks a batch that has encoded entries ahead of its own.
func newRecord(entries batch.Entries, count, size int, b *api.Batch) (batch.Record, error) {
	for _, entry := range b.GetEntries() {
		count, size = count+1, size+len(entry)
	}
	if size > api.MaxBatchBytes || count > api.MaxBatchEntries {
		return batch.Record{}, api.Errorf(api.Error_TOO_LARGE,
			"%d bytes in %d entries are over the limit of one append, %d bytes in %d entries",
			size, count, api.MaxBatchBytes, api.MaxBatchEntries)
	}
	each := int(b.GetEntriesEach())
	if each > 0 && (each > count || count%each != 0) {
		return batch.Record{}, api.Errorf(api.Error_INVALID, "%d entries cannot be batches of %d entries each", count, b.GetEntriesEach())
	}
	r := batch.Record{
		Sequence: b.GetSequence(), Fence: b.GetFence(), Count: count, Each: each, Entries: entries.Append(b.GetEntries()...),
		ExpectTail: batch.Position(b.GetExpectTail()), Conditional: b != nil && b.ExpectTail != nil,
		Generation: b.GetGeneration(), HasGeneration: b.GetFence() > 0 || b != nil && b.Generation != nil,
	}
	r.Sign()
	return r, nil
}
