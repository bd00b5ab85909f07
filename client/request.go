package client

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// encodeGreeting encodes the fields that only a stream's first request has.
func encodeGreeting(log string, writer *api.Writer) []byte {
	identity := appendBytes(nil, writerName, []byte(writer.Name))
	if writer.Epoch != nil {
		identity = appendNumber(identity, writerEpoch, *writer.Epoch)
	}
	identity = appendNumber(identity, writerLogID, writer.LogId)
	if writer.Replays {
		identity = appendNumber(identity, writerReplays, 1)
	}
	return appendBytes(appendBytes(nil, requestLog, []byte(log)), requestWriter, identity)
}

// An appendRequest is an api.AppendStreamRequest. It points into the writer's queue, and so must be encoded before the writer's lock is released.
type appendRequest struct {
	greeting []byte
	batches  []*batch
	sequence uint64 // of the first batch

	settled, pipelineStart uint64
	generation             generation
	independent, onlyAsks  bool
}

// maxGlue is the most that a request adds to each batch's entries, and to all its batches.
const maxGlue = 72

// maxSize is the most that the request takes when it is encoded.
func (r *appendRequest) maxSize() int {
	size := len(r.greeting) + maxGlue
	for _, b := range r.batches {
		size += b.bytes + maxGlue
	}
	return size
}

// appendTo encodes the request with a copy of its entries.
func (r *appendRequest) appendTo(frame []byte) []byte {
	return r.encode(frame, func(glue []byte, b *batch) []byte { return append(glue, *b.encoded...) })
}

// shared encodes the request as pieces that refer to the batches' entries.
func (r *appendRequest) shared() mem.BufferSlice {
	pieces := make(mem.BufferSlice, 0, 2*len(r.batches)+1)
	last := r.encode(make([]byte, 0, len(r.greeting)+16*len(r.batches)+16), func(glue []byte, b *batch) []byte {
		pieces = append(pieces, mem.SliceBuffer(glue), b.share())
		return glue[len(glue):]
	})
	return append(pieces, mem.SliceBuffer(last))
}

// encode appends all but the entries to glue, and calls putEntries where each batch's belong.
func (r *appendRequest) encode(glue []byte, putEntries func(glue []byte, b *batch) []byte) []byte {
	glue = append(glue, r.greeting...)
	for i, b := range r.batches {
		var scratch [maxGlue]byte
		fields := appendNumber(scratch[:0], batchSequence, r.sequence+uint64(i))
		if b.conditional {
			fields = appendNumber(fields, batchExpectTail, b.expectTail)
		}
		if b.fence != 0 {
			fields = appendNumber(fields, batchFence, b.fence)
		}
		if b.foreignTerm {
			fields = appendNumber(fields, batchGeneration, noGeneration)
		} else if b.fence != 0 || b.generation != 0 {
			fields = appendNumber(fields, batchGeneration, b.generation)
		} else if r.generation.set {
			fields = appendNumber(fields, batchGeneration, r.generation.number)
		}
		each := 0
		if b.each < b.entries {
			each = b.each
		}
		if len(b.tags) > 0 {
			each |= api.HasTags
		}
		if each != 0 {
			fields = appendNumber(fields, batchEntriesEach, uint64(each))
		}
		if b.divisible() {
			fields = appendNumber(fields, batchDivisible, 1)
		}
		if len(b.tags) > 0 {
			fields = protowire.AppendVarint(protowire.AppendTag(fields, batchTags, protowire.BytesType), uint64(tagBytes*len(b.tags)))
		}
		glue = protowire.AppendTag(glue, requestBatches, protowire.BytesType)
		glue = protowire.AppendVarint(glue, uint64(b.bytes+len(fields)))
		glue = append(putEntries(glue, b), fields...)
		for _, tag := range b.tags {
			glue = protowire.AppendFixed64(glue, tag)
		}
	}
	glue = appendNumber(glue, requestSettled, r.settled)
	if r.independent {
		glue = appendNumber(glue, requestIndependent, 1)
	}
	if r.onlyAsks {
		glue = appendNumber(glue, requestOnlyAsks, 1)
	}
	if r.pipelineStart != 0 {
		glue = appendNumber(glue, requestPipelineStart, r.pipelineStart)
	}
	return glue
}

// An appendResponse is an api.AppendStreamResponse. Each message overwrites the last.
type appendResponse struct {
	outcomes []answer
	few      [fewRequests]answer // where outcomes lies until it is longer
	// news has the other fields. It is nil for the usual response, which has only positions.
	news *api.AppendStreamResponse
}

// An answer is an api.Outcome.
type answer struct {
	position uint64
	err      *api.Error
}

// receive waits for a stream's next response. By gRPC that is of the generated type, which a caller's interceptors may look into.
func (r *appendResponse) receive(stream grpc.ClientStream) error {
	if _, ok := stream.(*direct.Stream); ok {
		return stream.RecvMsg(r)
	}
	generated := new(api.AppendStreamResponse)
	err := stream.RecvMsg(generated)
	r.set(generated)
	return err
}

// Decode implements [direct.Decoder].
func (r *appendResponse) Decode(message []byte) error {
	r.outcomes, r.news = r.outcomes[:0], nil
	if r.decodePositions(message) {
		return nil
	}
	generated := new(api.AppendStreamResponse)
	err := proto.Unmarshal(message, generated)
	r.set(generated)
	return err
}

func (r *appendResponse) set(generated *api.AppendStreamResponse) {
	r.outcomes, r.news = r.outcomes[:0], generated
	for _, outcome := range generated.Outcomes {
		a := answer{position: outcome.Position}
		if outcome.Error != nil {
			a.err = named(outcome.Error)
		}
		r.outcomes = append(r.outcomes, a)
	}
}

// decodePositions reports whether the message consists of outcomes that have nothing but a position.
func (r *appendResponse) decodePositions(message []byte) bool {
	const outcomeTag, positionTag = 1<<3 | byte(protowire.BytesType), 1<<3 | byte(protowire.VarintType)
	for len(message) > 0 {
		outcome, size := protowire.ConsumeBytes(message[1:])
		if message[0] != outcomeTag || size < 0 {
			return false
		}
		var position uint64
		if len(outcome) > 0 {
			var n int
			if position, n = protowire.ConsumeVarint(outcome[1:]); outcome[0] != positionTag || n != len(outcome)-1 {
				return false
			}
		}
		r.outcomes, message = append(r.outcomes, answer{position: position}), message[1+size:]
	}
	return true
}
