package kafka

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/switchyard-log/switchyard/api"
)

// fetch waits for a record or an error. It names the topic by its ID if the name is empty.
func (c caller) fetch(name string, id [16]byte, epoch int32, from int64) kmsg.FetchResponseTopicPartition {
	return ask[*kmsg.FetchResponse](c, &kmsg.FetchRequest{MinBytes: 1, MaxWaitMillis: 60_000, Topics: []kmsg.FetchRequestTopic{
		{Topic: name, TopicID: id, Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: from, CurrentLeaderEpoch: epoch}}},
	}}).Topics[0].Partitions[0]
}

func (r *rig) makeAgain(t *testing.T, name string) {
	require.NoError(t, r.DeleteLog(bounded(t), name))
	must(r.create(t, name).Append(bounded(t), []byte("first"), []byte("second")))(t)
}

func TestAConsumerDoesNotGoOnInALaterLogOfTheName(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	r.create(t, "a-neighbour")
	must(r.create(t, "again").Append(bounded(t), []byte("old")))(t)
	kept := r.call(t, 0)
	describe := func() kmsg.MetadataResponseTopic {
		named := ask[*kmsg.MetadataResponse](r.call(t, 0), &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("again")}}}).Topics[0]
		listed := ask[*kmsg.MetadataResponse](r.call(t, 0), &kmsg.MetadataRequest{}).Topics[1]
		require.Equal(t, named.TopicID, listed.TopicID)
		require.Equal(t, named.Partitions[0].LeaderEpoch, listed.Partitions[0].LeaderEpoch)
		return named
	}
	old := describe()
	epoch := old.Partitions[0].LeaderEpoch
	require.NotEmpty(t, r.call(t, 1).fetch("", old.TopicID, epoch, 0).RecordBatches, "at a gateway that has not described the topic")
	require.NotEmpty(t, kept.fetch("again", [16]byte{}, anyEpoch, 0).RecordBatches)
	consumer := r.franz(t, kgo.ConsumeTopics("again"), kgo.KeepRetryableFetchErrors(), kgo.MetadataMinAge(10*time.Millisecond))
	poll(t, consumer, 1)
	r.makeAgain(t, "again")

	requireCode(t, kerr.UnknownTopicID, r.call(t, 1).fetch("", old.TopicID, anyEpoch, 1).ErrorCode)
	requireCode(t, kerr.FencedLeaderEpoch, r.call(t, 1).fetch("again", [16]byte{}, epoch, 1).ErrorCode)
	requireCode(t, kerr.InvalidRecord, kept.fetch("again", [16]byte{}, anyEpoch, 1).ErrorCode)
	require.NotEqual(t, old.TopicID, describe().TopicID)
	end := ask[*kmsg.OffsetForLeaderEpochResponse](r.call(t, 1), &kmsg.OffsetForLeaderEpochRequest{Topics: []kmsg.OffsetForLeaderEpochRequestTopic{
		{Topic: "again", Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{{CurrentLeaderEpoch: anyEpoch, LeaderEpoch: epoch}}},
	}}).Topics[0].Partitions[0]
	require.Zero(t, end.EndOffset, "nothing that was read in the old epoch is in this log")
	requireCode(t, kerr.FencedLeaderEpoch, ask[*kmsg.OffsetCommitResponse](r.call(t, 1), &kmsg.OffsetCommitRequest{
		Group: "g", Generation: -1,
		Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "again", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 1, LeaderEpoch: epoch}}}},
	}).Topics[0].Partitions[0].ErrorCode)

	for ctx, told := bounded(t), false; !told; {
		fetches := consumer.PollFetches(ctx)
		require.Empty(t, fetches.Records())
		require.NoError(t, ctx.Err())
		fetches.EachError(func(_ string, _ int32, err error) { told = told || err == kerr.UnknownTopicID })
	}
}

func TestTwoRestoresFromTheSameDisksHaveDifferentEpochs(t *testing.T) {
	epochOf := func(cluster string, ancestors ...string) int32 {
		return leaderEpoch(&api.TailResponse{LogId: 1, ClusterId: cluster, AncestorIds: ancestors})
	}
	require.NotEqual(t, epochOf("b", "a"), epochOf("c", "a"))
	require.Less(t, epochOf("a"), min(epochOf("b", "a"), epochOf("c", "a")))
}
