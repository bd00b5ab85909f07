package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// bounds checks a partition's tail, for a client that believes in a leader epoch.
func (c *connection) bounds(ctx context.Context, topic string, partition, epoch int32) (*client.Log, *api.TailResponse, error) {
	log, err := c.partition(topic, partition)
	if err != nil {
		return nil, nil, err
	}
	bounds, err := log.Bounds(ctx)
	if err == nil && isOtherEpoch(epoch, bounds) {
		err = kerr.FencedLeaderEpoch // Unlike the error for a higher epoch, this has every client ask for the topic's own.
	}
	return log, bounds, err
}

// endOfEpoch tells a consumer how much of what it read in an epoch is still the log's. Nothing
// proves that of any record from another history or log, so any other epoch ends at the trim point.
func (c *connection) endOfEpoch(ctx context.Context, r *kmsg.OffsetForLeaderEpochRequest) kmsg.Response {
	out := r.ResponseKind().(*kmsg.OffsetForLeaderEpochResponse)
	for _, t := range r.Topics {
		topic := kmsg.OffsetForLeaderEpochResponseTopic{Topic: t.Topic}
		for _, asked := range t.Partitions {
			_, bounds, err := c.bounds(ctx, t.Topic, asked.Partition, asked.CurrentLeaderEpoch)
			p := kmsg.OffsetForLeaderEpochResponseTopicPartition{Partition: asked.Partition, ErrorCode: c.fetchCode(t.Topic, err), LeaderEpoch: anyEpoch, EndOffset: -1}
			if err == nil && asked.LeaderEpoch == leaderEpoch(bounds) {
				p.LeaderEpoch, p.EndOffset = asked.LeaderEpoch, int64(bounds.Tail)
			} else if err == nil {
				p.LeaderEpoch, p.EndOffset = asked.LeaderEpoch, int64(bounds.TrimPoint)
			}
			topic.Partitions = append(topic.Partitions, p)
		}
		out.Topics = append(out.Topics, topic)
	}
	return out
}

func (c *connection) listOffsets(ctx context.Context, r *kmsg.ListOffsetsRequest) kmsg.Response {
	const latest, earliest = -1, -2
	out := r.ResponseKind().(*kmsg.ListOffsetsResponse)
	for _, t := range r.Topics {
		topic := kmsg.ListOffsetsResponseTopic{Topic: t.Topic}
		for _, asked := range t.Partitions {
			p := kmsg.ListOffsetsResponseTopicPartition{Partition: asked.Partition, Timestamp: -1, Offset: -1, LeaderEpoch: anyEpoch}
			log, bounds, err := c.bounds(ctx, t.Topic, asked.Partition, asked.CurrentLeaderEpoch)
			switch {
			case err != nil:
			case asked.Timestamp == latest:
				p.Offset = int64(bounds.Tail)
			case asked.Timestamp == earliest:
				p.Offset = int64(bounds.TrimPoint)
			case asked.Timestamp < 0:
				err = kerr.UnsupportedVersion
			default:
				p.Offset, p.Timestamp, err = c.search(ctx, log, asked.Timestamp)
			}
			if p.ErrorCode = c.fetchCode(t.Topic, err); err == nil && p.Offset >= 0 {
				p.LeaderEpoch = leaderEpoch(bounds)
			}
			topic.Partitions = append(topic.Partitions, p)
		}
		out.Topics = append(out.Topics, topic)
	}
	return out
}

// deleteRecords trims. As in Kafka, it succeeds only if the records are gone.
func (c *connection) deleteRecords(ctx context.Context, r *kmsg.DeleteRecordsRequest) kmsg.Response {
	out := r.ResponseKind().(*kmsg.DeleteRecordsResponse)
	for _, t := range r.Topics {
		topic := kmsg.DeleteRecordsResponseTopic{Topic: t.Topic}
		for _, asked := range t.Partitions {
			low, err := c.trim(ctx, t.Topic, asked)
			topic.Partitions = append(topic.Partitions,
				kmsg.DeleteRecordsResponseTopicPartition{Partition: asked.Partition, LowWatermark: low, ErrorCode: c.code(t.Topic, err)})
		}
		out.Topics = append(out.Topics, topic)
	}
	return out
}

func (c *connection) trim(ctx context.Context, topic string, asked kmsg.DeleteRecordsRequestTopicPartition) (int64, error) {
	const everything = -1
	log, bounds, err := c.bounds(ctx, topic, asked.Partition, anyEpoch)
	before := uint64(asked.Offset)
	switch {
	case err != nil:
		return -1, err
	case asked.Offset == everything:
		before = bounds.Tail
	case before > bounds.Tail:
		return -1, kerr.OffsetOutOfRange
	}
	trimmed, err := log.Only(bounds.LogId).Trim(ctx, before)
	if err == nil && trimmed < before {
		err = refuse(kerr.PolicyViolation, "a cursor holds the trim at %d; the rest follows as the cursor moves", trimmed)
	}
	return int64(trimmed), err
}
