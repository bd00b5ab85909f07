package server

import (
	"bytes"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/internal/gateway"
)

// codec speaks ordinary protobuf, but lets encoded entries pass through as they
// are. The generated code would allocate and copy each entry, in and out.
type codec struct{}

func (codec) Name() string { return grpcproto.Name }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	if chunk, ok := v.(*gateway.Chunk); ok {
		return encodeChunk(chunk), nil
	}
	return encoding.GetCodecV2(grpcproto.Name).Marshal(v)
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	if req, ok := v.(*appendRequest); ok {
		return req.decode(keep(data))
	}
	return encoding.GetCodecV2(grpcproto.Name).Unmarshal(data, v)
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
)

// encodeChunk encodes an api.ReadResponse that shares the chunk's memory.
func encodeChunk(c *gateway.Chunk) mem.BufferSlice {
	numbers := appendNumber(nil, responsePosition, uint64(c.Position))
	if c.LogID != 0 {
		numbers = appendNumber(numbers, responseLogID, c.LogID)
	}
	if c.End != nil {
		numbers = appendNumber(numbers, responseEnd, uint64(*c.End))
	}
	pieces := append(make(mem.BufferSlice, 0, 1+len(c.Pieces)), mem.SliceBuffer(numbers))
	for _, entries := range c.Pieces {
		pieces = append(pieces, mem.SliceBuffer(entries))
	}
	return pieces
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
}

func (req *appendRequest) decode(message []byte) error {
	var others []byte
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
	return proto.Unmarshal(others, &req.AppendStreamRequest)
}

func (req *appendRequest) decodeBatch(encoded []byte) error {
	if len(req.records) == api.MaxUnanswered {
		req.invalid = api.Errorf(api.Error_TOO_LARGE, "a request has at most %d batches", api.MaxUnanswered)
		return nil
	}
	// Every encoder puts the entries first, but none has to.
	leading, count, size := batch.LeadingEntries(encoded)
	var rest api.Batch
	if err := proto.Unmarshal(encoded[len(leading):], &rest); err != nil {
		return err
	}
	record, err := newRecord(leading, count, size, &rest)
	if req.invalid = err; err == nil {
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
	r := batch.Record{
		Sequence: b.GetSequence(), Fence: b.GetFence(), Count: count, Entries: entries.Append(b.GetEntries()...),
		ExpectTail: batch.Position(b.GetExpectTail()), Conditional: b != nil && b.ExpectTail != nil,
		Generation: b.GetGeneration(), HasGeneration: b.GetFence() > 0 || b != nil && b.Generation != nil,
	}
	r.Sign()
	return r, nil
}
