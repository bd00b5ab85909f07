package kafka

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/switchyard-log/switchyard/client"
)

// maxFetchBytes bounds the records of a response, whatever the consumer allows.
const maxFetchBytes = 4 << 20

// From version fetchByID on, a fetch has topics' IDs in place of their names.
const fetchByID = 13

// A source is one partition of a fetch.
type source struct {
	topic    string
	id       [16]byte  // zero if the request has only names
	follower *follower // nil once it has no more for this fetch
	epoch    int32
	most     int
	out      *kmsg.FetchResponseTopicPartition
}

// fetch opens no fetch session, so each request names all that its consumer wants.
func (c *connection) fetch(ctx context.Context, r *kmsg.FetchRequest) kmsg.Response {
	out := r.ResponseKind().(*kmsg.FetchResponse)
	if r.SessionID != 0 {
		out.ErrorCode = kerr.FetchSessionIDNotFound.Code
		return out
	}
	wait, cancel := context.WithTimeout(ctx, time.Duration(r.MaxWaitMillis)*time.Millisecond)
	defer cancel()
	var sources []*source
	named, urgent := map[string]bool{}, false
	for _, t := range r.Topics {
		answers := make([]kmsg.FetchResponseTopicPartition, len(t.Partitions))
		out.Topics = append(out.Topics, kmsg.FetchResponseTopic{Topic: t.Topic, TopicID: t.TopicID, Partitions: answers})
		var unnamed error
		if r.Version >= fetchByID {
			t.Topic, unnamed = c.topicOf(ctx, t.TopicID)
		}
		for i, asked := range t.Partitions {
			s := &source{topic: t.Topic, id: t.TopicID, most: int(asked.PartitionMaxBytes), out: &answers[i]}
			s.out.Default()
			s.out.Partition, s.out.HighWatermark, s.out.RecordBatches = asked.Partition, -1, []byte{}
			var err error = kerr.InvalidRequest
			if unnamed != nil {
				err = unnamed
			} else if asked.Partition != 0 || !named[t.Topic] {
				err = c.openSource(ctx, s, asked)
			}
			named[t.Topic] = named[t.Topic] || asked.Partition == 0
			s.out.ErrorCode = c.fetchCode(t.Topic, err)
			sources, urgent = append(sources, s), urgent || err != nil
		}
	}

	most := min(int(r.MaxBytes), maxFetchBytes)
	for total := 0; ; {
		for _, s := range sources {
			if s.follower != nil {
				total = c.drain(s, total, most)
				urgent = urgent || s.follower == nil
			}
		}
		if urgent || total >= int(r.MinBytes) || wait.Err() != nil {
			return out
		}
		select {
		case <-c.fetchable:
		case <-wait.Done():
		}
	}
}

// openSource checks a partition's offset against the log, and finds its follower.
func (c *connection) openSource(ctx context.Context, s *source, asked kmsg.FetchRequestTopicPartition) error {
	log, bounds, err := c.bounds(ctx, s.topic, asked.Partition, asked.CurrentLeaderEpoch)
	if s.id != [16]byte{} && (errors.Is(err, client.ErrNoSuchLog) || bounds != nil && s.id != topicID(s.topic, bounds.LogId)) {
		return kerr.UnknownTopicID
	} else if s.id != [16]byte{} && errors.Is(err, kerr.FencedLeaderEpoch) && asked.CurrentLeaderEpoch > leaderEpoch(bounds) {
		// Two restores from the same disks count alike. A client would ignore the lower epoch, and wait for ever.
		return refuse(kerr.InvalidRecord, "the consumer has read a history that another restore has replaced: restart it")
	} else if err != nil {
		return err
	}
	s.epoch = leaderEpoch(bounds)
	s.out.HighWatermark, s.out.LastStableOffset, s.out.LogStartOffset = int64(bounds.Tail), int64(bounds.Tail), int64(bounds.TrimPoint)
	from, f := uint64(asked.FetchOffset), c.following[s.topic]
	switch {
	case asked.FetchOffset < int64(bounds.TrimPoint):
		return kerr.OffsetOutOfRange
	case f != nil && f.next == from && f.logID == bounds.LogId && f.epoch == s.epoch:
		s.follower = f
	case f != nil && f.next == from && f.logID == bounds.LogId:
		s.follower, err = c.follow(log, bounds, from, f.after) // If the consumer is beyond a fork, the read is about to say so.
	case f != nil && f.next == from && from > 0:
		return refuse(kerr.InvalidRecord, "offset %d is of a log that has been deleted, and another has its name", from)
	case from > bounds.Tail:
		return kerr.OffsetOutOfRange
	default:
		var after uint64 // Even a consumer that gets no record is then told of a fork behind it.
		if after, err = segmentBefore(ctx, log, bounds, from); err == nil {
			s.follower, err = c.follow(log, bounds, from, after)
		}
	}
	return err
}

// drain adds what a source has ready to a response of total bytes, and returns the new total.
// As in Kafka, the first batch of a response is sent however large it is.
func (c *connection) drain(s *source, total, most int) int {
	for {
		room := math.MaxInt
		if total > 0 {
			room = min(most-total, s.most-len(s.out.RecordBatches))
		}
		b, left, err := s.follower.take(room)
		if err != nil && len(s.out.RecordBatches) == 0 {
			s.out.ErrorCode = c.fetchCode(s.topic, err)
			// A new read would not know that the offset is of another history, so then this one stays.
			if !errors.Is(err, client.ErrForked) && !errors.Is(err, client.ErrNoSuchLog) {
				c.unfollow(s.topic)
			}
		}
		if err != nil || left {
			s.follower = nil
		}
		if b.encoded == nil {
			return total
		}
		s.out.RecordBatches, total = b.appendTo(s.out.RecordBatches, s.epoch), total+len(b.encoded)
		s.out.HighWatermark = max(s.out.HighWatermark, int64(b.end))
		s.out.LastStableOffset = s.out.HighWatermark
	}
}

// fetchCode is [connection.code] for a consumer, which would pass a timeout on to its program instead of trying again.
func (c *connection) fetchCode(topic string, err error) int16 {
	if code := c.code(topic, err); code != kerr.RequestTimedOut.Code {
		return code
	}
	return kerr.NotLeaderForPartition.Code
}
