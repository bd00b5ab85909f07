package kafka

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy/xerial"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// Places in one of Kafka's batches, and the bits of its attributes.
const (
	afterLength, magicAt, crcAt, attributesAt, recordsAt = 12, 16, 17, 21, 61

	codecBits, appendTimeBit, transactionBits = 7, 8, 16 | 32
)

// maxRecordsBytes is the most that the records of a batch which fits the log can take, in Kafka's encoding.
const maxRecordsBytes = api.MaxBatchBytes + 32*api.MaxBatchEntries

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A batch is one of a producer's, as the log is to hold it.
type batch struct {
	client.Batch
	bytes int
	// producer is negative unless it is idempotent. It numbers its records, from first to before end.
	producer   int64
	epoch      int16
	first, end int32
	// These are the timestamp of its first record, and the highest.
	firstTime, newest int64
	// mayRenumber is [mayRenumber] of its client.
	mayRenumber bool
}

// A scratch is the memory in which one batch is decoded.
type scratch struct {
	inflated, envelopes []byte
	batch               client.Batch
}

// scratchBytes is about the most that a scratch holds.
const scratchBytes = 2*maxRecordsBytes + 32*api.MaxBatchEntries

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// decode returns a batch that points into raw and into the scratch.
func (s *scratch) decode(raw []byte) (batch, error) {
	var head kmsg.RecordBatch
	switch {
	case len(raw) > magicAt && raw[magicAt] != 2:
		return batch{}, refuse(kerr.UnsupportedForMessageFormat, "only the record format of Kafka 0.11 and later is supported")
	case head.ReadFrom(raw) != nil || int(head.Length) != len(raw)-afterLength:
		return batch{}, refuse(kerr.InvalidRecord, "a partition must have exactly one whole batch")
	case uint32(head.CRC) != crc32.Checksum(raw[attributesAt:], castagnoli):
		return batch{}, refuse(kerr.CorruptMessage, "the batch's checksum is wrong")
	case head.Attributes&transactionBits != 0:
		return batch{}, errTransactions
	case head.NumRecords < 1 || head.LastOffsetDelta != head.NumRecords-1:
		return batch{}, refuse(kerr.InvalidRecord, "the batch's count of records is wrong")
	case head.ProducerID >= 0 && (head.ProducerEpoch < 0 || head.FirstSequence < 0):
		return batch{}, refuse(kerr.InvalidRecord, "a batch with a producer's ID needs an epoch and a sequence number")
	case head.NumRecords > api.MaxBatchEntries:
		return batch{}, tooLarge(&head)
	}
	records, err := s.inflate(head.Attributes&codecBits, head.Records)
	if errors.Is(err, errInflatesTooFar) || len(records) > maxRecordsBytes {
		return batch{}, tooLarge(&head)
	} else if err != nil {
		return batch{}, refuse(kerr.InvalidRecord, "the batch cannot be decompressed: %v", err)
	}

	s.batch, s.envelopes = client.Batch{Entries: s.batch.Entries[:0], Tags: s.batch.Tags[:0]}, s.envelopes[:0]
	in, size := kbin.Reader{Src: records}, api.TagBytes(int(head.NumRecords))
	b := batch{producer: head.ProducerID, epoch: head.ProducerEpoch, first: head.FirstSequence}
	for i := range head.NumRecords {
		one := kbin.Reader{Src: in.Span(int(in.Varint()))}
		one.Int8() // Its attributes are unused.
		time, index := head.FirstTimestamp+one.Varlong(), one.Varint()
		r, ok := parseRecord(time, one.Src)
		if !ok || index != i {
			return batch{}, refuse(kerr.InvalidRecord, "record %d of the batch is malformed", i)
		}
		if b.newest = max(b.newest, time); i == 0 {
			b.firstTime, b.newest = time, time
		}
		s.envelopes = r.addTo(&s.batch, s.envelopes)
		size += len(s.batch.Entries[i])
	}
	if len(in.Src) > 0 {
		return batch{}, refuse(kerr.InvalidRecord, "the batch goes on after its last record")
	} else if size > api.MaxBatchBytes {
		return batch{}, tooLarge(&head)
	}
	const wrap = 1<<31 - 1 // Kafka's numbers go on from there to 0.
	b.Batch, b.bytes, b.end = s.batch, size, (head.FirstSequence+head.NumRecords)&wrap
	return b, nil
}

// tooLarge picks the error. After MESSAGE_TOO_LARGE, Java's producer packs the records again
// at its batch.size, which helps only if they were compressed, and otherwise never ends.
func tooLarge(head *kmsg.RecordBatch) error {
	kind := kerr.MessageTooLarge
	if head.NumRecords > 1 && head.Attributes&codecBits == 0 {
		kind = kerr.RecordListTooLarge
	}
	return refuse(kind, "a batch may have %d records and %d bytes, once decompressed: lower the producer's batch.size or batch.num.messages",
		api.MaxBatchEntries, api.MaxBatchBytes)
}

var (
	errInflatesTooFar = errors.New("it is too large")
	errTransactions   = refuse(kerr.UnsupportedVersion, "this gateway has no transactions")

	unzstd = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0))
	})
)

// inflate never produces much more than maxRecordsBytes.
func (s *scratch) inflate(codec int16, packed []byte) (plain []byte, err error) {
	const none, gzipped, snappy, lz4Frame, zstdFrame = 0, 1, 2, 3, 4
	if codec == none {
		return packed, nil
	} else if s.inflated == nil {
		s.inflated = make([]byte, 0, maxRecordsBytes+bytes.MinRead+1)
	}
	var stream io.Reader
	switch codec {
	case gzipped:
		stream, err = gzip.NewReader(bytes.NewReader(packed))
	case lz4Frame:
		stream = lz4.NewReader(bytes.NewReader(packed))
	case snappy:
		plain, err = xerial.DecodeCapped(s.inflated, packed)
	case zstdFrame:
		var decoder *zstd.Decoder
		if decoder, err = unzstd(); err == nil {
			plain, err = decoder.DecodeAll(packed, s.inflated)
		}
	default:
		err = errors.New("its codec is unknown")
	}
	if errors.Is(err, xerial.ErrDstTooSmall) || errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		return nil, errInflatesTooFar
	} else if err != nil || stream == nil {
		return plain, err
	}
	into := bytes.NewBuffer(s.inflated)
	_, err = into.ReadFrom(io.LimitReader(stream, maxRecordsBytes+1))
	return into.Bytes(), err
}
