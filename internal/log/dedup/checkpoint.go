package dedup

import (
	"encoding/binary"
	"errors"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// MaxCheckpoint bounds a checkpoint. No writer, answer or fingerprint takes more there than it is charged in memory.
const MaxCheckpoint = api.MaxDedupBytes + maxSettled*answerBytes + maxFingerprintBytes

// Checkpoint encodes the table. Equal tables give equal bytes. Numbers are varints:
//
//	table:  any [Copy], limits (4 numbers), state (4 numbers), horizon, depth, commits (3 numbers), the named list, the unnamed list, fingerprints
//	list:   count, then each writer, least recently used first
//	writer: id (16 bytes), past epoch, idle milliseconds, first, settled, next sequence, stopped below, count, then each answer
//	answer: digest (4 bytes), verdict, value less that of the answer before (signed)
func (t *Table) Checkpoint() []byte {
	// Counting in order of address also fetches the writers, far faster than the lists would.
	size := 128 + t.forgotten.bytes/2
	for _, block := range t.writers.blocks {
		for i := range block {
			size += 40 + 8*block[i].len()
		}
	}
	b := make([]byte, 0, size)
	put := func(values ...uint64) {
		for _, v := range values {
			b = binary.AppendUvarint(b, v)
		}
	}
	b = t.Copy.appendTo(b)
	l := t.limits
	put(uint64(l.Window), uint64(l.Bytes), uint64(l.Answers), uint64(l.Settled))
	put(uint64(t.Tail), t.Fence, t.Generation, t.Age, t.horizon, uint64(t.depth))
	put(uint64(t.commits.current), uint64(t.commits.previous), uint64(t.commits.age))
	for _, list := range []*lru{&t.named, &t.unnamed} {
		put(uint64(list.count))
		for w := list.oldest; w != nil; w = w.next {
			b = append(b, w.id[:]...)
			put(w.pastEpoch, uint64((t.clock - w.lastUsed).Milliseconds()), w.first, w.settled, w.sequence, w.stoppedBelow, uint64(w.len()))
			var previous uint64
			for back := w.len(); back > 0; back-- {
				a := w.latest(back)
				b = append(binary.LittleEndian.AppendUint32(b, a.digest), byte(a.verdict))
				put(protowire.EncodeZigZag(int64(a.value - previous)))
				previous = a.value
			}
		}
	}
	return t.forgotten.appendTo(b)
}

// CheckpointSize is about the size of the table's checkpoint.
func (t *Table) CheckpointSize() int { return t.Bytes()/4 + 8*t.named.settled + t.forgotten.bytes/3 }

var errCheckpoint = errors.New("malformed checkpoint")

// Restore decodes a [Table.Checkpoint].
func Restore(checkpoint []byte) (*Table, error) {
	d := decoder{rest: checkpoint}
	copied := decodeCopy(&d)
	t := NewTable(Limits{time.Duration(d.number()), d.count(), d.count(), d.count()})
	t.State = State{batch.Position(d.number()), d.number(), d.number(), d.number(), copied}
	t.horizon, t.depth = d.number(), d.count()
	t.commits = recentMax{time.Duration(d.number()), time.Duration(d.number()), time.Duration(d.number())}
	for _, named := range []bool{true, false} {
		for n := d.count(); n > 0 && !d.failed; n-- {
			w := t.writers.add(batch.WriterID(d.bytes(16)))
			w.named, w.pastEpoch, w.lastUsed = named, d.number(), -time.Duration(d.number()%(1<<40))*time.Millisecond
			w.first, w.settled, w.sequence, w.stoppedBelow = d.number(), d.number(), d.number(), d.number()
			var value uint64
			for n := d.count(); n > 0 && !d.failed; n-- {
				digest, verdict := binary.LittleEndian.Uint32(d.bytes(4)), batch.Verdict(d.bytes(1)[0])
				d.failed = d.failed || verdict >= batch.Tick
				value += uint64(protowire.DecodeZigZag(d.number()))
				w.push(w.sequence-1, remembered{value, digest, verdict}) // The sequence number is already that after the last.
			}
			d.failed = d.failed || w.settled >= w.sequence || uint64(w.len()) > w.sequence
			t.link(w)
			t.charge(w, w.bytes())
		}
	}
	t.forgotten.decode(&d)
	if d.failed || len(d.rest) > 0 || t.Len() != t.named.count+t.unnamed.count {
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
