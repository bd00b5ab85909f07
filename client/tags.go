package client

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/switchyard-log/switchyard/api"
)

// WithTags reads only the entries that have one of these tags, of which there may be 4,096. An entry that was given none has
// the tag 0. The node chooses them, so a shard pays only for its own. They keep their positions, and [Limit] counts only them.
// [Last] can only be 0.
//
// Such a read may go far without an entry. To learn how far, as to wait for a tail or to move a cursor, use [Log.ReadChunks] and [Chunk.Next].
func WithTags(tags ...uint64) ReadOption {
	tags = append([]uint64{}, tags...)
	return func(r *reader) { r.tags = tags }
}

const tagBytes = 8

func anyTag(tags []uint64) bool {
	return slices.ContainsFunc(tags, func(tag uint64) bool { return tag != 0 })
}

// addTags is given a Send that is about to join the batch, and returns the bytes that the tags have gained.
func (b *batch) addTags(in Batch) int {
	before := len(b.tags)
	if before == 0 && !anyTag(in.Tags) {
		return 0
	}
	b.tags = append(b.tags, make([]uint64, b.entries+len(in.Entries)-before)...)
	copy(b.tags[b.entries:], in.Tags)
	return tagBytes * (len(b.tags) - before)
}

// refusedTags reports whether the stream has ended because its cluster has no tags. The node has then
// answered all the batches that it took. An older node says only that a number is wrong. The writer's lock is held.
func (s *appendStream) refusedTags(why error) bool {
	q := &s.w.queue
	return !s.w.takesTags && final(why).GetCode() == api.Error_INVALID && slices.ContainsFunc(q.batches[:q.sent], func(b *batch) bool { return len(b.tags) > 0 })
}

// placed reports whether a filtered chunk has a position for each entry, in order and within its bounds.
func (c Chunk) placed() bool {
	least := c.Position
	for _, p := range c.Positions {
		if p < least || p >= c.next {
			return false
		}
		least = p + 1
	}
	return len(c.Positions) == len(c.Entries) && c.Position <= c.next
}

// consumeList decodes one field of a repeated number, which may or may not be packed.
func consumeList(list []uint64, b []byte, kind, unpacked protowire.Type, consume func([]byte) (uint64, int)) ([]uint64, int) {
	if kind == unpacked {
		v, n := consume(b)
		return append(list, v), n
	}
	packed, n := protowire.ConsumeBytes(b)
	list = slices.Grow(list, len(packed)/tagBytes)
	for len(packed) > 0 {
		v, size := consume(packed)
		if size < 0 {
			return list, size
		}
		list, packed = append(list, v), packed[size:]
	}
	return list, n
}
