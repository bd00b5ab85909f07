package client

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Only one append may cross a quota of bytes stored, and a batch may have joined thousands. So the log refuses a
// batch that would cross if it is divisible, and the writer sends its Sends one by one, under a new identity.

// divisible reports whether the batch has several Sends with entries, and no attempt but the present one may have landed.
func (b *batch) divisible() bool { return b.each < b.entries && b.attempts <= 1 }

// divide acts on a refusal for such a quota, and reports whether the batches now need new tokens.
// Those that were sent behind the oldest get new ones in any case, which makes them divisible again.
func (q *queue) divide() bool {
	if !q.join || q.sent == 0 || q.unresolved() {
		return false
	}
	whole := q.batches[0]
	if !whole.divisible() {
		return len(q.batches) > 1 && q.batches[1].attempts > 0
	}
	pieces, rest := make([]*batch, len(whole.sends)), *whole.encoded
	for i, s := range whole.sends {
		end := whole.entries
		if i+1 < len(pieces) {
			end = whole.sends[i+1].offset
		}
		b := spareBatches.Get().(*batch)
		b.fence, b.generation, b.conditional, b.expectTail = whole.fence, whole.generation, whole.conditional, whole.expectTail+uint64(s.offset)
		b.entries, b.each, b.sends, b.sealed = end-s.offset, end-s.offset, append(b.sends, send{done: s.done}), true
		for range b.entries {
			_, _, size := protowire.ConsumeField(rest[b.bytes:])
			b.bytes += size
		}
		b.encoded = emptyBuffer(b.bytes)
		*b.encoded, rest, pieces[i] = append(*b.encoded, rest[:b.bytes]...), rest[b.bytes:], b
		if len(whole.tags) > 0 {
			b.tags, b.bytes = append(b.tags, whole.tags[s.offset:end]...), b.bytes+tagBytes*b.entries
		}
	}
	q.batches = slices.Replace(q.batches, 0, 1, pieces...)
	whole.recycle()
	return true
}
