package sequencer

import (
	"encoding/binary"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// Until cluster version 5, a submission and its reply have the CBOR forms of 0.2.1. Only this file knows them.

type requestV3 struct {
	To             address
	StreamSequence StreamSequence
	Heads          batch.Heads
	Waited         time.Duration `cbor:",omitempty"`
}

// A replyV3 has a code and a value for each answer, as varints.
type replyV3 struct {
	Answers   []byte
	Forgotten []forgottenV3 `cbor:",omitempty"`
}

// A forgottenV3 has the rest of the answer at an index.
type forgottenV3 struct {
	Index uint
	dedup.Forgotten
}

var encodingV3, _ = cbor.EncOptions{Sort: cbor.SortLengthFirst}.EncMode()

func appendCBOR(b []byte, message any) []byte {
	encoded, _ := encodingV3.Marshal(message) // These types can all be encoded.
	return append(b, encoded...)
}

func (r *submitRequest) packV3(b []byte) []byte {
	heads := make([]byte, 0, 48*len(r.records))
	for i := range r.records {
		heads = r.records[i].AppendHead(heads)
	}
	return appendCBOR(b, &requestV3{r.to, r.sequence, heads, r.waited})
}

func (r *submitRequest) unpackV3(body []byte) error {
	var old requestV3
	if err := cbor.Unmarshal(body, &old); err != nil {
		return err
	}
	r.to, r.sequence, r.waited = old.To, old.StreamSequence, old.Waited
	for i, entries := range r.Blobs {
		record := &r.records[i]
		size, rest, err := record.ParseHead(old.Heads)
		if err != nil || size != len(entries) {
			return batch.ErrMalformed
		}
		record.Entries, old.Heads = entries, rest
		record.Hash = record.EntriesHash()
	}
	return nil
}

func (r *submitReply) packV3(b []byte) []byte {
	old := replyV3{Answers: make([]byte, 0, 7*len(r.answers))}
	for i, a := range r.answers {
		old.Answers = binary.AppendUvarint(binary.AppendUvarint(old.Answers, uint64(a.Code)), a.Value)
		if a.Forgotten != nil {
			old.Forgotten = append(old.Forgotten, forgottenV3{uint(i), *a.Forgotten})
		}
	}
	return appendCBOR(b, &old)
}

func (r *submitReply) unpackV3(body []byte) error {
	var old replyV3
	if err := cbor.Unmarshal(body, &old); err != nil {
		return err
	}
	for rest := old.Answers; len(rest) > 0; {
		code, n := binary.Uvarint(rest)
		value, m := binary.Uvarint(rest[max(n, 0):])
		if n <= 0 || m <= 0 {
			return batch.ErrMalformed
		}
		r.answers, rest = append(r.answers, dedup.Answer{Code: api.Error_Code(code), Value: value}), rest[n+m:]
	}
	for _, f := range old.Forgotten {
		if f.Index >= uint(len(r.answers)) {
			return batch.ErrMalformed
		}
		r.answers[f.Index].Forgotten = &f.Forgotten
	}
	return nil
}
