package kafka

import (
	"bytes"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy/xerial"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// packed calls yield with the records in each codec.
func packed(t testing.TB, records []byte, yield func(codec int16, packed []byte)) {
	for _, codec := range []kgo.CompressionCodec{kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()} {
		compressor, err := kgo.DefaultCompressor(codec)
		require.NoError(t, err)
		b, kind := compressor.Compress(new(bytes.Buffer), records)
		yield(int16(kind), b)
	}
	yield(int16(kgo.CodecSnappy), xerial.Encode(nil, records)) // as Java frames it
}

func TestABatchIsBoundedOnceDecompressed(t *testing.T) {
	for size, want := range map[int]error{api.MaxBatchBytes: nil, api.MaxBatchBytes + 1: kerr.MessageTooLarge, 16 << 20: kerr.MessageTooLarge} {
		packed(t, plainRecords(string(make([]byte, size))), func(codec int16, records []byte) {
			s := new(scratch)
			_, err := s.decode(seal(kmsg.RecordBatch{Attributes: codec, NumRecords: 1, Records: records}))
			require.ErrorIs(t, err, want, "codec %d", codec)
			plain, _ := s.inflate(codec, records)
			require.LessOrEqual(t, cap(plain), cap(s.inflated), "codec %d", codec)
		})
	}
}

func TestADamagedBatchIsRefused(t *testing.T) {
	raw := numbered(0, 0, "a", "b")
	for i := afterLength + 4; i < len(raw); i++ {
		damaged := bytes.Clone(raw)
		damaged[i] ^= 1
		_, err := new(scratch).decode(damaged)
		require.Error(t, err, "byte %d", i)
	}
	_, err := new(scratch).decode(append(raw, raw...))
	require.ErrorIs(t, err, kerr.InvalidRecord)
}

func TestAProduceRequestHasNoLongNamesToKeep(t *testing.T) {
	must(decodeRequest(frameOf(produceRequest(strings.Repeat("x", maxTopicBytes), nil))[4:]))(t)
	_, err := decodeRequest(frameOf(produceRequest(strings.Repeat("x", maxTopicBytes+1), nil))[4:])
	require.ErrorContains(t, err, "name")
}

// The fuzzer cannot guess a checksum, so it gives a batch's contents. What is accepted must come back the same from the log's entries.
func FuzzBatch(f *testing.F) {
	records := record{fields: []byte("\x02k\x01\x02\x02h\x02v")}.appendTo(plainRecords("a", ""), -5, 2)
	f.Add(int16(0), int32(3), int64(2), records)
	packed(f, records, func(codec int16, b []byte) { f.Add(codec, int32(3), int64(1000), b) })
	s := new(scratch)
	f.Fuzz(func(t *testing.T, attributes int16, count int32, time int64, records []byte) {
		b, err := s.decode(seal(kmsg.RecordBatch{Attributes: attributes, NumRecords: count, FirstTimestamp: time, Records: records}))
		if err != nil {
			require.NotEqual(t, kerr.UnknownServerError, kindOf(err))
			return
		}
		require.Len(t, b.Entries, int(count))
		var again []byte
		for i, entry := range b.Entries {
			r := recordOf(client.Entry{Data: entry, Tag: b.Tags[i]})
			again = r.appendTo(again, r.time-time, int32(i))
		}
		same := must(new(scratch).decode(seal(kmsg.RecordBatch{NumRecords: count, FirstTimestamp: time, Records: again})))(t)
		require.Equal(t, b.Batch, same.Batch)
	})
}

func FuzzRequest(f *testing.F) {
	for key := range versions {
		f.Add(frameOf(key.Request())[4:])
	}
	f.Add(frameOf(produceRequest("orders", numbered(0, 0, "a")))[4:])
	f.Fuzz(func(t *testing.T, frame []byte) {
		r, err := decodeRequest(frame)
		if produce, ok := r.body.(*kmsg.ProduceRequest); ok && err == nil {
			require.LessOrEqual(t, len(produce.Topics), maxPartitions)
			for _, topic := range produce.Topics {
				for _, p := range topic.Partitions {
					_, _ = new(scratch).decode(p.Records)
				}
			}
		} else if err == nil {
			require.Contains(t, versions, kmsg.Key(r.body.Key()))
		}
	})
}
