package writers

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/batch"
)

// Checkpoint encodes the table. Equal tables give equal bytes. Numbers are varints:
//
//	table:  limits (5 numbers), tail, fence, horizon, clock, the born roll, the unborn roll
//	roll:   count, then each writer, oldest first
//	writer: id (16 bytes), birth, idle seconds, next sequence, count, then each answer
//	answer: digest (4 bytes), verdict, value
func (t *Table) Checkpoint() []byte {
	// Counting in order of address also fetches the writers, far faster than the rolls would.
	size := 64
	for _, block := range t.blocks {
		for i := range block {
			size += 32 + 12*len(block[i].answers)
		}
	}
	b := make([]byte, 0, size)
	put := func(values ...uint64) {
		for _, v := range values {
			b = binary.AppendUvarint(b, v)
		}
	}
	l := t.limits
	put(uint64(l.Born), uint64(l.Idle), uint64(l.Unborn), uint64(l.Answers), uint64(l.Spare))
	put(uint64(t.Tail), t.Fence, uint64(t.horizon), uint64(t.clock))
	for _, r := range []*roll{&t.born, &t.unborn} {
		put(uint64(r.count))
		for w := r.oldest; w != nil; w = w.next {
			b = append(b, w.id[:]...)
			put(uint64(w.birth), uint64(t.clock-w.used), w.sequence, uint64(len(w.answers)))
			for _, a := range w.answers {
				b = binary.LittleEndian.AppendUint32(b, a.digest)
				put(uint64(a.verdict), a.value)
			}
		}
	}
	return b
}

var errCheckpoint = errors.New("malformed checkpoint")

// Restore decodes a [Table.Checkpoint].
func Restore(checkpoint []byte) (*Table, error) {
	d := decoder{rest: checkpoint}
	t := NewTable(Limits{d.count(), time.Duration(d.number()), d.count(), d.count(), d.count()})
	t.Tail, t.Fence, t.horizon, t.clock = batch.Position(d.number()), d.number(), batch.Position(d.number()), int64(d.number())
	for _, r := range []*roll{&t.born, &t.unborn} {
		for n := d.count(); n > 0 && !d.failed; n-- {
			w := t.add(batch.WriterID(d.bytes(16)), batch.Position(d.number()))
			w.used, w.sequence = t.clock-int64(d.number()), d.number()
			for n := d.count(); n > 0 && !d.failed; n-- {
				digest, verdict := binary.LittleEndian.Uint32(d.bytes(4)), d.number()
				d.failed = d.failed || verdict > uint64(batch.Fenced)
				w.answers = append(w.answers, remembered{d.number(), digest, batch.Verdict(verdict)})
			}
			r.push(w)
		}
	}
	if d.failed || len(d.rest) > 0 || len(t.writers) != t.born.count+t.unborn.count {
		return nil, errCheckpoint
	}
	return t, nil
}

// A decoder gives zeros once it has failed.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) number() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.failed = true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) count() int {
	v := d.number()
	if v > 1<<30 {
		d.failed = true
		return 0
	}
	return int(v)
}

func (d *decoder) bytes(n int) []byte {
	if len(d.rest) < n {
		d.failed = true
		return make([]byte, n)
	}
	b := d.rest[:n]
	d.rest = d.rest[n:]
	return b
}
