package kafka

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func TestTopics(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{AppendTime: []string{"stamped*"}})

	t.Run("give records back as they were sent", func(t *testing.T) {
		log, long := r.create(t, "shapes"), bytes.Repeat([]byte("long "), 20_000)
		var sent []*kgo.Record
		for _, codec := range []kgo.CompressionCodec{kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()} {
			records := []*kgo.Record{
				{Value: []byte("plain"), Timestamp: time.UnixMilli(1234)},
				{Key: []byte("key"), Value: long, Headers: []kgo.RecordHeader{{Key: "h", Value: []byte{7}}, {Key: "null"}}},
				{Value: long},
				{Value: []byte{}},
				{},
				{Key: []byte{}, Value: []byte{}},
				{Key: []byte("tombstone")},
				{Value: []byte("late"), Timestamp: time.UnixMilli(maxTagTime + 1)},
			}
			require.NoError(t, r.franz(t, kgo.DefaultProduceTopic("shapes"), kgo.ProducerBatchCompression(codec)).ProduceSync(bounded(t), records...).FirstErr())
			sent = append(sent, records...)
		}
		consumer := r.franz(t, kgo.ConsumeTopics("shapes"), kgo.FetchMaxPartitionBytes(1000))
		for i, got := range poll(t, consumer, len(sent)) {
			shape := func(r *kgo.Record) []any {
				return []any{r.Offset, r.Key, r.Value, fmt.Sprintf("%#v", append([]kgo.RecordHeader{}, r.Headers...)), r.Timestamp.UnixMilli()}
			}
			require.Equal(t, shape(sent[i]), shape(got))
		}

		native := entries(t, log)
		require.Equal(t, "plain", native[0])
		envelope := []byte(native[6])
		must(log.Append(bounded(t), envelope))(t)
		must(log.AppendBatch(bounded(t), client.Batch{Entries: [][]byte{envelope, []byte("no envelope")}, Tags: []uint64{9, envelopeTag}}))(t)
		for i, got := range poll(t, consumer, 3) {
			require.Equal(t, [][]byte{envelope, envelope, []byte("no envelope")}[i], got.Value)
			require.Nil(t, got.Key)
		}
	})

	t.Run("show and search the time that they are meant to", func(t *testing.T) {
		for _, topic := range []string{"stamped", "unstamped"} {
			log, c := r.create(t, topic), r.call(t, 0)
			for i, at := range []int64{100, 300, 200} {
				raw := seal(kmsg.RecordBatch{ProducerID: -1, FirstTimestamp: at, NumRecords: 1, Records: plainRecords("x")})
				told := ask[*kmsg.ProduceResponse](c, produceRequest(topic, raw)).Topics[0].Partitions[0].LogAppendTime
				if topic == "stamped" {
					at = must(entryAt(bounded(t), log, uint64(i)))(t).Time.UnixMilli()
				}
				require.Equal(t, map[string]int64{"stamped": at, "unstamped": -1}[topic], told)
				consumer := r.franz(t, kgo.ConsumeTopics(topic), kgo.ConsumeResetOffset(kgo.NewOffset().At(int64(i))))
				require.Equal(t, at, poll(t, consumer, 1)[0].Timestamp.UnixMilli())
			}
			for at, want := range map[int64]int64{150: map[string]int64{"stamped": 0, "unstamped": 1}[topic], 1 << 62: -1, -1: 3, -2: 0} {
				p := ask[*kmsg.ListOffsetsResponse](c, &kmsg.ListOffsetsRequest{Topics: []kmsg.ListOffsetsRequestTopic{
					{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: at}}},
				}}).Topics[0].Partitions[0]
				requireCode(t, nil, p.ErrorCode)
				require.Equal(t, want, p.Offset, "%s at %d", topic, at)
			}
		}
	})

	t.Run("are out of range where they are trimmed or not yet written", func(t *testing.T) {
		log, c := r.create(t, "range"), r.call(t, 0)
		must(log.Append(bounded(t), nil, nil, nil))(t)
		trimmed := ask[*kmsg.DeleteRecordsResponse](c, &kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{
			{Topic: "range", Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: 2}}},
		}}).Topics[0].Partitions[0]
		require.EqualValues(t, 2, trimmed.LowWatermark)
		for from, want := range map[int64]error{-1: kerr.OffsetOutOfRange, 1: kerr.OffsetOutOfRange, 2: nil, 3: nil, 4: kerr.OffsetOutOfRange} {
			requireCode(t, want, ask[*kmsg.FetchResponse](c, &kmsg.FetchRequest{MinBytes: 1, MaxWaitMillis: map[error]int32{kerr.OffsetOutOfRange: 60_000}[want], Topics: []kmsg.FetchRequestTopic{
				{Topic: "range", Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: from}}},
			}}).Topics[0].Partitions[0].ErrorCode)
		}
	})

	t.Run("give every record to more slow consumers than may keep their reads", func(t *testing.T) {
		const records = 12
		log := r.create(t, "long")
		for i := range records {
			must(log.Append(bounded(t), bytes.Repeat([]byte{byte(i)}, aheadBytes/2)))(t)
		}
		var consumers []caller
		for range maxWaitingReads + 2 {
			consumers = append(consumers, r.call(t, 0))
		}
		for from := range int64(records) {
			for _, c := range consumers {
				raw := ask[*kmsg.FetchResponse](c, &kmsg.FetchRequest{MinBytes: 1, MaxWaitMillis: 60_000, Topics: []kmsg.FetchRequestTopic{
					{Topic: "long", Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: from}}},
				}}).Topics[0].Partitions[0].RecordBatches
				got := must(new(scratch).decode(raw))(t)
				require.Len(t, got.Entries, 1)
				require.EqualValues(t, from, got.Entries[0][0])
			}
		}
	})

	t.Run("have one leader at every gateway", func(t *testing.T) {
		r.create(t, "led")
		led := func(gateway int) int32 {
			return ask[*kmsg.MetadataResponse](r.call(t, gateway), &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("led")}}}).Topics[0].Partitions[0].Leader
		}
		require.Eventually(t, func() bool { return led(0) == led(1) }, time.Minute, time.Millisecond)
	})

	t.Run("answer requests that are each as wide as a connection's room", func(t *testing.T) {
		wide, c := produceRequest("!", nil), r.call(t, 0)
		wide.Topics[0].Partitions = make([]kmsg.ProduceRequestTopicPartition, maxPartitions)
		for range 2 {
			require.Len(t, ask[*kmsg.ProduceResponse](c, wide).Topics[0].Partitions, maxPartitions)
		}
	})

	t.Run("refuse what they lack", func(t *testing.T) {
		c := r.call(t, 0)
		for want, topic := range map[error]kmsg.CreateTopicsRequestTopic{
			kerr.InvalidPartitions:     {Topic: "new", NumPartitions: 2},
			kerr.InvalidTopicException: {Topic: groupPrefix + "g", NumPartitions: 1},
			kerr.InvalidConfig: {
				Topic: "new", NumPartitions: 1, ReplicationFactor: 3, Configs: []kmsg.CreateTopicsRequestTopicConfig{{Name: "cleanup.policy", Value: new("compact")}},
			},
			kerr.TopicAlreadyExists: {Topic: r.create(t, "old").Name()},
		} {
			requireCode(t, want, ask[*kmsg.CreateTopicsResponse](c, &kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{topic}}).Topics[0].ErrorCode)
		}
		c.fails("new", numbered(0, 0, "x"), kerr.UnknownTopicOrPartition)
		c.fails("old", numbered(0, 0, make([]string, api.MaxBatchEntries+1)...), kerr.RecordListTooLarge)
		c.fails("old", numbered(0, 0, string(make([]byte, api.MaxBatchBytes+1))), kerr.MessageTooLarge)
		c.lands("old", numbered(0, 0, string(make([]byte, api.MaxBatchBytes))), 0)
		requireCode(t, kerr.UnsupportedVersion, ask[*kmsg.InitProducerIDResponse](c, &kmsg.InitProducerIDRequest{TransactionalID: new("t")}).ErrorCode)

		must(c.Write([]byte{0x7f, 0, 0, 0}))(t)
		require.Empty(t, must(io.ReadAll(c))(t), "a request that is too large closes the connection")
	})
}
