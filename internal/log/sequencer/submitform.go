package sequencer

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// From cluster version 5 on, a submission and its reply have these forms. Numbers are little-endian.
// A request has a record for each of its blobs, in the columns of [batch.AppendColumns].
//
//	request: | form (1) | segment (8) | sender (8) | stream (8) | index (8) | waited (8) | size of name (2) | log's name | records |
//	reply:   | form (1) | count (4) | each answer's value (8 each) | failure | failure | ...
//	failure: | index (4) | code (4) | forgotten (1) | and if that is set: part (8) | count (8) | sum (8) |
const (
	// columnsForm cannot begin a message of cluster version 3, which is a CBOR map.
	columnsForm = 1

	requestHead, replyHead, failureHead, forgottenBytes = 1 + 5*8 + 2, 1 + 4, 4 + 4 + 1, 3 * 8
)

var le = binary.LittleEndian

func inColumns(body []byte) bool { return len(body) > 0 && body[0] == columnsForm }

// Pack implements [rpc.Packed].
func (r *submitRequest) Pack(b []byte) []byte {
	if !r.inColumns {
		return r.packV3(b)
	}
	b = append(b, columnsForm)
	for _, v := range [...]uint64{r.to.Segment, r.sequence.Sender, r.sequence.Stream, r.sequence.Index, uint64(r.waited)} {
		b = le.AppendUint64(b, v)
	}
	b = append(le.AppendUint16(b, uint16(len(r.to.Log))), r.to.Log...)
	return batch.AppendColumns(b, r.records)
}

// Unpack implements [rpc.Packed].
func (r *submitRequest) Unpack(body []byte) error {
	r.makeRoom(len(r.Blobs))
	unpack := r.unpackV3
	if r.inColumns = inColumns(body); r.inColumns {
		unpack = r.unpackColumns
	}
	if err := unpack(body); err != nil {
		return err
	}
	for i := range r.records {
		if !r.records[i].Unchanged() { // The batch's checksum would vouch for the damage.
			return errChanged
		}
	}
	return r.check()
}

var errChanged = errors.New("an append has changed on its way from the gateway")

func (r *submitRequest) unpackColumns(body []byte) error {
	if len(body) < requestHead {
		return batch.ErrMalformed
	}
	name, rest := int(le.Uint16(body[requestHead-2:])), body[requestHead:]
	if len(rest) < name {
		return batch.ErrMalformed
	}
	number := func(i int) uint64 { return le.Uint64(body[1+8*i:]) }
	r.to, r.sequence, r.waited = address{string(rest[:name]), number(0)}, StreamSequence{number(1), number(2), number(3)}, time.Duration(number(4))
	err := batch.ParseColumns(rest[name:], r.records)
	for i, entries := range r.Blobs {
		r.records[i].Entries = entries
	}
	return err
}

// Pack implements [rpc.Packed].
func (r *submitReply) Pack(b []byte) []byte {
	if !r.inColumns {
		return r.packV3(b)
	}
	b = le.AppendUint32(append(b, columnsForm), uint32(len(r.answers)))
	for _, a := range r.answers {
		b = le.AppendUint64(b, a.Value)
	}
	for i, a := range r.answers {
		if !a.Failed() {
			continue
		}
		b = le.AppendUint32(le.AppendUint32(b, uint32(i)), uint32(a.Code))
		if f := a.Forgotten; f == nil {
			b = append(b, 0)
		} else {
			b = le.AppendUint64(le.AppendUint64(le.AppendUint64(append(b, 1), f.Part), f.Count), f.Sum)
		}
	}
	return b
}

// Unpack implements [rpc.Packed].
func (r *submitReply) Unpack(body []byte) error {
	if r.inColumns = inColumns(body); !r.inColumns {
		return r.unpackV3(body)
	}
	if len(body) < replyHead || uint64(le.Uint32(body[1:])) > uint64(len(body)-replyHead)/8 {
		return batch.ErrMalformed
	}
	r.answers, body = make([]dedup.Answer, le.Uint32(body[1:])), body[replyHead:]
	for i := range r.answers {
		r.answers[i].Value, body = le.Uint64(body), body[8:]
	}
	for len(body) > 0 {
		if len(body) < failureHead || uint64(le.Uint32(body)) >= uint64(len(r.answers)) {
			return batch.ErrMalformed
		}
		a, forgotten := &r.answers[le.Uint32(body)], body[8] != 0
		if a.Code, body = api.Error_Code(le.Uint32(body[4:])), body[failureHead:]; !forgotten {
			continue
		} else if len(body) < forgottenBytes {
			return batch.ErrMalformed
		}
		a.Forgotten, body = &dedup.Forgotten{Part: le.Uint64(body), Count: le.Uint64(body[8:]), Sum: le.Uint64(body[16:])}, body[forgottenBytes:]
	}
	return nil
}
