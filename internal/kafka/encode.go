package kafka

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/switchyard-log/switchyard/client"
)

// fetchedBytes is the size at which a batch for consumers is full. A fetch takes whole batches, so they are small beside its limits.
const fetchedBytes = 32 << 10

// A fetched is one of Kafka's batches, for a consumer. It is never compressed.
type fetched struct {
	encoded []byte
	end     uint64 // the position after its last record
	segment uint64 // the ID of that record's segment
}

// encodeChunk yields a chunk's entries in batches. With appendTime they show the log's time, which a batch has only once.
func encodeChunk(chunk client.Chunk, appendTime bool) iter.Seq[fetched] {
	return func(yield func(fetched) bool) {
		var head kmsg.RecordBatch
		out := make([]byte, recordsAt) // The head's room, and then the records.
		finish := func() fetched {
			head.Length, head.LastOffsetDelta = int32(len(out)-afterLength), head.NumRecords-1
			head.AppendTo(out[:0])
			binary.BigEndian.PutUint32(out[crcAt:], crc32.Checksum(out[attributesAt:], castagnoli))
			b := fetched{bytes.Clone(out), uint64(head.FirstOffset) + uint64(head.NumRecords), chunk.SegmentID}
			out, head.NumRecords = out[:recordsAt], 0
			return b
		}
		for e := range chunk.All() {
			r := recordOf(e)
			if appendTime {
				r.time = e.Time.UnixMilli()
			}
			if head.NumRecords > 0 && (len(out)+len(e.Data) > fetchedBytes || appendTime && r.time != head.FirstTimestamp) && !yield(finish()) {
				return
			}
			if head.NumRecords == 0 {
				head = kmsg.RecordBatch{
					FirstOffset: int64(e.Position), Magic: 2, FirstTimestamp: r.time, MaxTimestamp: r.time,
					ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1,
				}
				if appendTime {
					head.Attributes = appendTimeBit
				}
			}
			out = r.appendTo(out, r.time-head.FirstTimestamp, head.NumRecords)
			head.NumRecords, head.MaxTimestamp = head.NumRecords+1, max(head.MaxTimestamp, r.time)
		}
		if head.NumRecords > 0 {
			yield(finish())
		}
	}
}

// appendTo encodes a record, with its time and its offset as differences from its batch's.
func (r record) appendTo(out []byte, delay int64, index int32) []byte {
	var room [32]byte
	front := kbin.AppendVarint(kbin.AppendVarlong(append(room[:0], 0), delay), index)
	body, noHeaders := r.fields, ""
	if body == nil {
		const noKey = -1
		front = kbin.AppendVarint(kbin.AppendVarint(front, noKey), int32(len(r.value)))
		body, noHeaders = r.value, "\x00"
	}
	out = kbin.AppendVarint(out, int32(len(front)+len(body)+len(noHeaders)))
	return append(append(append(out, front...), body...), noHeaders...)
}

// appendTo adds the batch to a response, with a leader epoch, which the checksum does not cover.
func (f fetched) appendTo(out []byte, epoch int32) []byte {
	binary.BigEndian.PutUint32(f.encoded[afterLength:], uint32(epoch))
	return append(out, f.encoded...)
}
