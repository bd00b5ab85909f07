package kafka

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	maxProduceBytes = 16 << 20
	// maxSmallBytes bounds every other request, since kmsg may allocate a structure for each of its bytes.
	maxSmallBytes = 64 << 10
	// These bound what is kept of a Produce request until it is answered: its topics or partitions, and each name, as in Kafka.
	maxPartitions, maxTopicBytes = 1024, 249
)

// versions has the lowest and the highest version of each call. A client that needs anything else
// fails by itself, with Kafka's error for that. JoinGroup stops short of static membership.
// librdkafka compresses only if Produce goes down to 0, and uses SASL only if SASLHandshake does.
var versions = map[kmsg.Key][2]int16{
	kmsg.ApiVersions: {0, 3}, kmsg.SASLHandshake: {0, 1}, kmsg.SASLAuthenticate: {0, 1},
	kmsg.Metadata: {1, 10}, kmsg.CreateTopics: {2, 4}, kmsg.DeleteRecords: {0, 1},
	kmsg.InitProducerID: {0, 4}, kmsg.Produce: {0, 8},
	kmsg.Fetch: {4, 13}, kmsg.ListOffsets: {1, 5}, kmsg.OffsetForLeaderEpoch: {2, 3},
	kmsg.FindCoordinator: {0, 2}, kmsg.JoinGroup: {0, 4}, kmsg.SyncGroup: {0, 2}, kmsg.Heartbeat: {0, 2}, kmsg.LeaveGroup: {0, 2},
	kmsg.OffsetCommit: {2, 6}, kmsg.OffsetFetch: {1, 5},
}

func listVersions(r *kmsg.ApiVersionsRequest) kmsg.Response {
	out := r.ResponseKind().(*kmsg.ApiVersionsResponse)
	if r.Version < 0 || r.Version > versions[kmsg.ApiVersions][1] {
		out.Version, out.ErrorCode = 0, kerr.UnsupportedVersion.Code
	}
	for _, key := range slices.Sorted(maps.Keys(versions)) {
		out.ApiKeys = append(out.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: int16(key), MinVersion: versions[key][0], MaxVersion: versions[key][1]})
	}
	return out
}

type request struct {
	id   int32
	body kmsg.Request
}

// decodeRequest decodes a frame without its size. The request points into the frame.
func decodeRequest(frame []byte) (r request, err error) {
	in := &kbin.Reader{Src: frame}
	key, version := kmsg.Key(in.Int16()), in.Int16()
	r.id = in.Int32()
	in.UnsafeNullableString() // the client's ID
	served, known := versions[key]
	switch {
	case !in.Ok():
		return r, fmt.Errorf("a request's header: %w", in.Complete())
	case key == kmsg.ApiVersions: // Any version of it gets an answer, even one whose body cannot be read.
		if r.body = key.Request(); len(frame) > maxSmallBytes || decodeBody(in, r.body, version) != nil {
			r.body = &kmsg.ApiVersionsRequest{Version: version}
		}
		return r, nil
	case !known || version < served[0] || version > served[1]:
		return r, fmt.Errorf("version %d of call %d, %s, is not supported", version, key, key.Name())
	case key == kmsg.Produce:
		r.body, err = decodeProduce(in, version)
	case len(frame) > maxSmallBytes:
		err = fmt.Errorf("%d bytes are over the limit of %d", len(frame), maxSmallBytes)
	default:
		r.body = key.Request()
		err = decodeBody(in, r.body, version)
	}
	if err != nil {
		return r, fmt.Errorf("%s: %w", key.Name(), err)
	}
	return r, nil
}

func decodeBody(in *kbin.Reader, body kmsg.Request, version int16) error {
	if body.SetVersion(version); body.IsFlexible() {
		for tags := in.Uvarint(); tags > 0 && in.Ok(); tags-- {
			in.Uvarint()
			in.Span(int(in.Uvarint()))
		}
	}
	return body.ReadFrom(in.Src)
}

// decodeProduce does what kmsg would, but allocates for no more than maxPartitions.
func decodeProduce(in *kbin.Reader, version int16) (*kmsg.ProduceRequest, error) {
	r := &kmsg.ProduceRequest{Version: version}
	if version >= 3 {
		r.TransactionID = in.NullableString()
	}
	r.Acks, r.TimeoutMillis = in.Int16(), in.Int32()
	count := 0
	for topics := in.ArrayLen(); topics > 0 && in.Ok(); topics-- {
		topic := kmsg.ProduceRequestTopic{Topic: in.String()}
		partitions := int(in.ArrayLen())
		if count += max(partitions, 1); count > maxPartitions {
			return nil, fmt.Errorf("it has over %d partitions", maxPartitions)
		} else if len(topic.Topic) > maxTopicBytes {
			return nil, fmt.Errorf("a topic's name has over %d bytes", maxTopicBytes)
		}
		for range partitions {
			topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: in.Int32(), Records: in.NullableBytes()})
		}
		r.Topics = append(r.Topics, topic)
	}
	return r, in.Complete()
}

// partitionsIn counts as [decodeProduce] does.
func partitionsIn(r *kmsg.ProduceRequest) (count int64) {
	for _, t := range r.Topics {
		count += int64(max(len(t.Partitions), 1))
	}
	return count
}

// appendResponse encodes a whole frame into an empty buffer.
func appendResponse(frame []byte, id int32, response kmsg.Response) []byte {
	frame = kbin.AppendInt32(kbin.AppendInt32(frame, 0), id)
	if response.IsFlexible() && response.Key() != int16(kmsg.ApiVersions) {
		frame = append(frame, 0) // The header has no tagged fields.
	}
	frame = response.AppendTo(frame)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
	return frame
}
