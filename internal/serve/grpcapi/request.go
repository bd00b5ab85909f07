package grpcapi

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/credit"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// Field numbers from log.proto.
const (
	requestBatches, requestSettled, requestPipelineStart, requestIndependent, requestOnlyAsks = 3, 4, 6, 7, 24

	batchSequence, batchExpectTail, batchFence, batchGeneration, batchEntriesEach, batchDivisible = 2, 3, 4, 5, 6, 7
	batchTags                                                                                     = 8
)

// An appendRequest is an api.AppendStreamRequest whose batches are records already, with only their writer missing.
// Requests and their buffers come from pools, so the usual request makes no garbage.
type appendRequest struct {
	api.AppendStreamRequest
	gateway.Request
	size int // of the message
	// last is why the stream takes no request after this one: the batch after the last record was refused, or the caller has finished.
	last error

	stream *appendStream
	// unread is set if only the message's size is known, and pauses if the stream is not read again until this request has been let in.
	unread, pauses bool
	tagged         bool // some record has tags
	// cost is what the request counts for. Its entries point into the message, and so keep all of that, padding too.
	cost int

	// The rest belongs to the loop.
	next     *appendRequest // in its stream's queue
	credited bool
	writer   *writer
	// unsent is set if the log was known to be deleted when the request was let in.
	unsent bool
}

var appendRequests = sync.Pool{New: func() any { return new(appendRequest) }}

func newAppendRequest() *appendRequest { return appendRequests.Get().(*appendRequest) }

// free gives the request and its buffer back to their pools.
func (req *appendRequest) free() {
	req.Buffer.Release()
	records := req.Records
	if clear(records); cap(records) > 64 {
		records = nil
	}
	*req = appendRequest{}
	req.Records = records[:0]
	appendRequests.Put(req)
}

// EncodedSize is for package overload.
func (req *appendRequest) EncodedSize() int { return req.size }

// decode parses a message, whose buffer the request takes over. It checks and signs each batch, so that the loop need not touch an entry.
func (req *appendRequest) decode(b *buffer.Buffer) error {
	var others []byte // Only a stream's first request usually has any.
	req.Buffer, req.size = b, len(b.B)
	for message := b.B; len(message) > 0; {
		field, kind, value, n := consumeField(message)
		switch {
		case n < 0:
			return protowire.ParseError(n)
		case field == requestBatches && kind == protowire.BytesType:
			if err := req.decodeBatch(message[n-int(value) : n]); err != nil {
				return err
			}
		case field == requestSettled && kind == protowire.VarintType:
			req.Settled = value
		case field == requestPipelineStart && kind == protowire.VarintType:
			req.PipelineStart = value
		case field == requestIndependent && kind == protowire.VarintType:
			req.Independent = value != 0
		case field == requestOnlyAsks && kind == protowire.VarintType:
			req.OnlyAsks = value != 0
		default:
			others = append(others, message[:n]...)
		}
		message = message[n:]
	}
	req.cost = max(gateway.Cost(req.Records), req.size, credit.Overhead)
	return merge(others, &req.AppendStreamRequest)
}

// consumeField is [protowire.ConsumeField], and also returns the value of a varint or the length of bytes.
func consumeField(b []byte) (field protowire.Number, kind protowire.Type, value uint64, n int) {
	field, kind, tag := protowire.ConsumeTag(b)
	if tag < 0 {
		return 0, 0, 0, tag
	}
	switch kind {
	case protowire.VarintType:
		value, n = protowire.ConsumeVarint(b[tag:])
	case protowire.BytesType:
		var content []byte
		content, n = protowire.ConsumeBytes(b[tag:])
		value = uint64(len(content))
	default:
		n = protowire.ConsumeFieldValue(field, kind, b[tag:])
	}
	if n < 0 {
		return 0, 0, 0, n
	}
	return field, kind, value, tag + n
}

func merge(encoded []byte, m proto.Message) error {
	if len(encoded) == 0 {
		return nil
	}
	return unmarshalWith(proto.UnmarshalOptions{Merge: true}, encoded, m)
}

func (req *appendRequest) decodeBatch(encoded []byte) error {
	if req.last != nil {
		return nil
	} else if len(req.Records) == api.MaxUnanswered {
		req.last = api.Errorf(api.Error_TOO_LARGE, "a request has at most %d batches", api.MaxUnanswered)
		return nil
	}
	// Every encoder puts the entries first, and only numbers and packed tags after them. But none has to, so the generated code takes any other batch.
	leading, count, size := batch.LeadingEntries(encoded)
	var (
		numbers                api.Batch
		expectTail, generation uint64
		tags                   batch.Tags
	)
	b, rest := &numbers, encoded[len(leading):]
	for len(rest) > 0 {
		field, kind, value, n := consumeField(rest)
		if field == batchTags && kind == protowire.BytesType && tags == nil && value%batch.TagSize == 0 {
			tags, rest = rest[n-int(value):n], rest[n:]
			continue
		} else if n < 0 || kind != protowire.VarintType || field < batchSequence || field > batchDivisible {
			break
		}
		switch rest = rest[n:]; field {
		case batchSequence:
			numbers.Sequence = value
		case batchExpectTail:
			expectTail, numbers.ExpectTail = value, &expectTail
		case batchFence:
			numbers.Fence = value
		case batchGeneration:
			generation, numbers.Generation = value, &generation
		case batchEntriesEach:
			numbers.EntriesEach = uint32(value)
		case batchDivisible:
			numbers.Divisible = value != 0
		}
	}
	if len(rest) > 0 {
		whole := new(api.Batch)
		if err := unmarshal(encoded[len(leading):], whole); err == errTooManyFields {
			req.last = err
			return nil
		} else if err != nil {
			return err
		}
		b, tags = whole, packTags(whole.Tags)
	}
	record, err := newRecord(leading, count, size, tags, b)
	if req.last = err; err == nil {
		req.Records, req.tagged = append(req.Records, record), req.tagged || len(record.Tags) > 0
	}
	return nil
}

// newRecord checks a batch that has encoded entries ahead of its own, and whose tags have been encoded.
func newRecord(entries batch.Entries, count, size int, tags batch.Tags, b *api.Batch) (batch.Record, error) {
	for _, entry := range b.GetEntries() {
		count, size = count+1, size+len(entry)
	}
	if size += api.TagBytes(len(tags) / batch.TagSize); size > api.MaxBatchBytes || count > api.MaxBatchEntries {
		return batch.Record{}, api.Errorf(api.Error_TOO_LARGE,
			"%d bytes in %d entries are over the limit of one append, %d bytes in %d entries",
			size, count, api.MaxBatchBytes, api.MaxBatchEntries)
	}
	tags, entriesEach, err := checkTags(tags, count, b.GetEntriesEach(), "entries_each")
	if err != nil {
		return batch.Record{}, err
	}
	each := int(entriesEach)
	if each > 0 && (each > count || count%each != 0) {
		return batch.Record{}, api.Errorf(api.Error_INVALID, "%d entries cannot be batches of %d entries each", count, each)
	}
	r := batch.Record{
		Sequence: b.GetSequence(), Fence: b.GetFence(), Count: count, Each: each, Entries: entries.Append(b.GetEntries()...), Tags: tags,
		ExpectTail: batch.Position(b.GetExpectTail()), Conditional: b != nil && b.ExpectTail != nil,
		Generation: b.GetGeneration(), HasGeneration: b.GetFence() > 0 || b != nil && b.Generation != nil,
		Divisible: b.GetDivisible() && 0 < each && each < count,
	}
	r.Sign()
	return r, nil
}
