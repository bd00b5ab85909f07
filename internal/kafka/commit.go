package kafka

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

const maxOffsetMetadata = 4096 // as in Kafka

// An offset is one that a group has committed. It says in which log and after which
// entry, so that the group is not resumed in a later log of the name, or beyond a fork.
type offset struct {
	Offset    int64  `json:"offset"`
	Metadata  []byte `json:"metadata,omitempty"`
	LogID     uint64 `json:"log_id,string"`
	SegmentID uint64 `json:"segment_id,string"` // zero if there was no such entry to read
	Epoch     int32  `json:"leader_epoch,omitempty"`
}

func (c *connection) commit(ctx context.Context, r *kmsg.OffsetCommitRequest) kmsg.Response {
	out := r.ResponseKind().(*kmsg.OffsetCommitResponse)
	offsets := map[string]offset{}
	for _, t := range r.Topics {
		topic := kmsg.OffsetCommitResponseTopic{Topic: t.Topic}
		for _, asked := range t.Partitions {
			o, err := c.describeOffset(ctx, r, t.Topic, asked)
			if err == nil {
				offsets[t.Topic] = o
			}
			topic.Partitions = append(topic.Partitions, kmsg.OffsetCommitResponseTopicPartition{Partition: asked.Partition, ErrorCode: c.code(t.Topic, err)})
		}
		out.Topics = append(out.Topics, topic)
	}
	if len(offsets) == 0 {
		return out
	}
	stored := c.groupCode(r.Group, c.changeGroup(ctx, r.Group, func(g *group) error {
		maps.Copy(g.Offsets, offsets)
		if r.Generation < 0 && !g.occupied() { // The consumer assigns its partitions without joining.
			g.Member = ""
			return nil
		}
		return g.check(r.MemberID, r.Generation)
	}))
	for _, t := range out.Topics {
		if o := offsets[t.Topic]; stored == 0 && o.SegmentID != 0 {
			c.histories[t.Topic] = o.Epoch
		}
		for i := range t.Partitions {
			if p := &t.Partitions[i]; p.ErrorCode == 0 && stored == 0 && c.HoldTrims {
				p.ErrorCode = c.code(t.Topic, holdTrims(ctx, c.log(t.Topic), r.Group, offsets[t.Topic]))
			} else if p.ErrorCode == 0 {
				p.ErrorCode = stored
			}
		}
	}
	return out
}

func (c *connection) describeOffset(ctx context.Context, r *kmsg.OffsetCommitRequest, topic string, asked kmsg.OffsetCommitRequestTopicPartition) (offset, error) {
	log, bounds, err := c.bounds(ctx, topic, asked.Partition, anyEpoch)
	if err != nil {
		return offset{}, err
	}
	o := offset{Offset: asked.Offset, LogID: bounds.LogId, Epoch: leaderEpoch(bounds)}
	if asked.Metadata != nil {
		o.Metadata = []byte(*asked.Metadata)
	}
	switch {
	case len(o.Metadata) > maxOffsetMetadata:
		return o, kerr.OffsetMetadataTooLarge
	case isOtherEpoch(asked.LeaderEpoch, bounds) && asked.Offset > int64(bounds.TrimPoint):
		return o, refuse(kerr.FencedLeaderEpoch, "offset %d was read before a restore, or from an earlier log of the name", asked.Offset)
	case asked.Offset <= int64(bounds.TrimPoint):
		return o, nil
	case asked.Offset > int64(bounds.Tail):
		return o, refuse(kerr.OffsetOutOfRange, "offset %d is beyond the log's end, so it was not read there", asked.Offset)
	case asked.LeaderEpoch <= 0:
		if err := c.checkBareOffset(ctx, r, topic, bounds); err != nil {
			return o, err
		}
	}
	o.SegmentID, err = segmentBefore(ctx, log, bounds, uint64(asked.Offset))
	return o, err
}

// segmentBefore returns the ID of the segment of the entry before a position, or zero if that cannot be read.
func segmentBefore(ctx context.Context, log *client.Log, bounds *api.TailResponse, position uint64) (uint64, error) {
	if position <= bounds.TrimPoint {
		return 0, nil
	}
	last, err := entryAt(ctx, log.Only(bounds.LogId), position-1)
	if errors.Is(err, client.ErrTrimmed) || errors.Is(err, client.ErrLost) {
		return 0, nil
	}
	return last.SegmentID, err
}

// checkBareOffset is for a commit without a leader epoch. That is of the history in which the consumer
// last got or committed an offset: on this connection, or else as the group's last commit shows.
func (c *connection) checkBareOffset(ctx context.Context, r *kmsg.OffsetCommitRequest, topic string, bounds *api.TailResponse) error {
	epoch, known := c.histories[topic]
	if !known {
		g, err := c.readGroup(ctx, r.Group)
		if err != nil {
			return kerr.ErrorForCode(c.groupCode(r.Group, err))
		} else if r.Generation >= 0 && g.Offsets[topic].LogID == bounds.LogId {
			return nil // Only a restore lies between, and the commit of a member from before that will fail.
		}
		epoch = g.Offsets[topic].Epoch
	}
	if isOtherEpoch(epoch, bounds) {
		return refuse(kerr.FencedLeaderEpoch, "the offset has no leader epoch, and the log has been restored or made again since the group last had one: "+
			"commit with the epoch, or restart the consumer")
	}
	return nil
}

// holdTrims moves a group's cursor. A principal without admin may only have cursors that begin with its own name.
func holdTrims(ctx context.Context, log *client.Log, group string, o offset) error {
	log = log.Only(o.LogID)
	err := log.SetCursor(ctx, "kafka."+group, uint64(max(o.Offset, 0)))
	if principal, ok := api.CursorPrincipal(err); ok {
		return log.SetCursor(ctx, principal+".kafka."+group, uint64(max(o.Offset, 0)))
	}
	return err
}

func (c *connection) committed(ctx context.Context, r *kmsg.OffsetFetchRequest) kmsg.Response {
	out := r.ResponseKind().(*kmsg.OffsetFetchResponse)
	g, err := c.readGroup(ctx, r.Group)
	out.ErrorCode = c.groupCode(r.Group, err)
	if r.Topics == nil && err == nil {
		for _, topic := range slices.Sorted(maps.Keys(g.Offsets)) {
			r.Topics = append(r.Topics, kmsg.OffsetFetchRequestTopic{Topic: topic, Partitions: []int32{0}})
		}
	}
	answered := map[string]bool{} // Each repeat of four bytes would otherwise cost the offset's metadata.
	for _, t := range r.Topics {
		topic := kmsg.OffsetFetchResponseTopic{Topic: t.Topic}
		for _, partition := range t.Partitions {
			p := kmsg.OffsetFetchResponseTopicPartition{Partition: partition, Offset: -1, LeaderEpoch: anyEpoch, Metadata: new(""), ErrorCode: out.ErrorCode}
			if err == nil && partition == 0 {
				if answered[t.Topic] {
					continue
				}
				answered[t.Topic] = true
				if o, ok := g.Offsets[t.Topic]; ok {
					c.resume(ctx, t.Topic, o, &p)
				} else if _, bounds, err := c.bounds(ctx, t.Topic, 0, anyEpoch); err == nil {
					c.histories[t.Topic] = leaderEpoch(bounds)
				}
			}
			if p.ErrorCode == kerr.RequestTimedOut.Code { // Consumers try again only after an error of the whole group.
				out.ErrorCode = kerr.CoordinatorLoadInProgress.Code
			}
			topic.Partitions = append(topic.Partitions, p)
		}
		out.Topics = append(out.Topics, topic)
	}
	return out
}

// resume answers with a committed offset if it still means what it did. That of a deleted topic is gone, as in Kafka.
// The answer has the latest epoch in which the offset is known to hold. Until it reads a record, the consumer has no other by which to notice a restore.
func (c *connection) resume(ctx context.Context, topic string, o offset, p *kmsg.OffsetFetchResponseTopicPartition) {
	log, bounds, err := c.bounds(ctx, topic, 0, anyEpoch)
	if err == nil {
		c.histories[topic] = leaderEpoch(bounds)
	}
	switch other := err == nil && bounds.LogId != o.LogID; {
	case errors.Is(err, client.ErrNoSuchLog), other && bounds.Copy == nil:
		return
	case other && o.SegmentID == 0 && o.Offset > int64(bounds.TrimPoint):
		err = refuse(kerr.InvalidRecord, "the log is a copy, and nothing shows that offset %d was of its source", o.Offset)
	case other && o.SegmentID == 0:
		o.Epoch = leaderEpoch(bounds)
	case err == nil && o.SegmentID != 0: // A copy knows the segments of its source.
		o.Epoch = leaderEpoch(bounds)
		for _, failure := range log.Only(bounds.LogId).Read(ctx, client.From(uint64(o.Offset)), client.AfterSegment(o.SegmentID), client.Limit(1)) {
			if !errors.Is(failure, client.ErrTrimmed) && !errors.Is(failure, client.ErrLost) { // The fetch will tell of those.
				err = failure
			}
		}
	}
	if p.ErrorCode = c.code(topic, err); err == nil {
		p.Offset, p.LeaderEpoch, p.Metadata = o.Offset, o.Epoch, new(string(o.Metadata))
	}
}
