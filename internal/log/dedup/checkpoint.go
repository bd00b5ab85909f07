package dedup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// MaxCheckpoint bounds a checkpoint. No writer or fingerprint takes more there than it is charged in memory, and no answer a quarter more.
const MaxCheckpoint = (api.MaxDedupBytes+maxSettled*answerBytes)*5/4 + maxFingerprintBytes

// shapesMark comes before the limits if each writer has a shape. That needs cluster version 3, as a wide digest does. No window is so long.
var shapesMark = binary.AppendUvarint(nil, math.MaxUint64-1)

// A shape says which of a writer's numbers a checkpoint has.
const (
	plainShape = iota
	// keyShape has none. Most writers of a large table are keys, whose one append has landed.
	keyShape
	// talliedShape has the tallies of the dropped answers too.
	talliedShape
)

// These marks are added to the verdict of an answer with a wide digest.
const (
	wideMark  = 1 << 7
	startMark = 1 << 6
)

// shape is plainShape for a writer that has never had a wide digest.
func (w *writer) shape() uint64 {
	switch {
	case w.dropped != nil:
		return talliedShape
	case w.sequence == 1 && w.len() == 1 && w.first == 0 && w.stoppedBelow == 0 && w.latest(1).digest().Wide():
		return keyShape
	}
	return plainShape
}

// Checkpoint encodes the table. Equal tables give equal bytes. Numbers are varints:
//
//	table:  any [Copy], any mark of shapes, limits (4 numbers), state (4 numbers), horizon, depth, commits (3 numbers), the named list, the unnamed list, fingerprints
//	list:   count, then each writer, least recently used first
//	writer: id (16 bytes), past epoch, idle milliseconds, any shape, any tallies (4 numbers), first, settled, next sequence, stopped below, count, then each answer
//	answer: digest (4 bytes), verdict, the rest of a wide digest (4 bytes), value less that of the answer before (signed)
func (t *Table) Checkpoint() []byte {
	// Counting in order of address also fetches the writers, far faster than the lists would.
	size, shapes := 128+t.forgotten.bytes/2, false
	for _, block := range t.writers.blocks {
		for i := range block {
			size += 40 + 12*block[i].len()
			shapes = shapes || block[i].shape() != plainShape
		}
	}
	b := make([]byte, 0, size)
	put := func(values ...uint64) {
		for _, v := range values {
			b = binary.AppendUvarint(b, v)
		}
	}
	b = t.Copy.appendTo(b)
	if shapes {
		b = append(b, shapesMark...)
	}
	l := t.limits
	put(uint64(l.Window), uint64(l.Bytes), uint64(l.Answers), uint64(l.Settled))
	put(uint64(t.Tail), t.Fence, t.Generation, t.Age, t.horizon, uint64(t.depth))
	put(uint64(t.commits.current), uint64(t.commits.previous), uint64(t.commits.age))
	for _, list := range []*lru{&t.named, &t.unnamed} {
		put(uint64(list.count))
		for w := list.oldest; w != nil; w = w.next {
			b = append(b, w.id[:]...)
			put(w.pastEpoch, uint64((t.clock - w.lastUsed).Milliseconds()))
			shape := w.shape()
			if shapes {
				put(shape)
			}
			if d := w.dropped; shape == talliedShape {
				put(d.all.count, d.all.sum, d.pipeline.count, d.pipeline.sum)
			}
			if shape != keyShape {
				put(w.first, w.settled, w.sequence, w.stoppedBelow, uint64(w.len()))
			}
			var previous uint64
			for back := w.len(); back > 0; back-- {
				a := w.latest(back)
				b = a.appendPacked(b)
				put(protowire.EncodeZigZag(int64(a.value - previous)))
				previous = a.value
			}
		}
	}
	return t.forgotten.appendTo(b)
}

// CheckpointSize is about the size of the table's checkpoint.
func (t *Table) CheckpointSize() int { return t.Bytes()/4 + 12*t.named.settled + t.forgotten.bytes/3 }

var errCheckpoint = errors.New("malformed checkpoint")

// Restore decodes a [Table.Checkpoint].
func Restore(checkpoint []byte) (*Table, error) {
	d := decoder{rest: checkpoint}
	copied := decodeCopy(&d)
	var shapes bool
	d.rest, shapes = bytes.CutPrefix(d.rest, shapesMark)
	t := NewTable(Limits{time.Duration(d.number()), d.count(), d.count(), d.count()})
	t.State = State{batch.Position(d.number()), d.number(), d.number(), d.number(), copied}
	t.horizon, t.depth = d.number(), d.count()
	t.commits = recentMax{time.Duration(d.number()), time.Duration(d.number()), time.Duration(d.number())}
	for _, named := range []bool{true, false} {
		for n := d.count(); n > 0 && !d.failed; n-- {
			w := t.writers.add(batch.WriterID(d.bytes(16)))
			w.named, w.pastEpoch, w.lastUsed = named, d.number(), -time.Duration(d.number()%(1<<40))*time.Millisecond
			shape, count := plainShape, 1
			if shapes {
				shape = d.count()
				d.failed = d.failed || shape > talliedShape
			}
			if shape == talliedShape {
				w.dropped = &dropped{tally{d.number(), d.number()}, tally{d.number(), d.number()}}
			}
			if w.sequence = 1; shape != keyShape {
				w.first, w.settled, w.sequence, w.stoppedBelow, count = d.number(), d.number(), d.number(), d.number(), d.count()
			}
			var value uint64
			for ; count > 0 && !d.failed; count-- {
				packed := d.packed()
				value += uint64(protowire.DecodeZigZag(d.number()))
				w.push(w.sequence-1, remembered{value, packed}) // The sequence number is already that after the last.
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

// appendPacked encodes all of an answer but its value. [decoder.packed] undoes it.
func (r remembered) appendPacked(b []byte) []byte {
	b, marked := binary.LittleEndian.AppendUint32(b, uint32(r.digest())), byte(r.verdict())
	if !r.digest().Wide() {
		return append(b, marked)
	}
	if r.startsPipeline() {
		marked |= startMark
	}
	return binary.LittleEndian.AppendUint32(append(b, marked|wideMark), uint32(r.digest()>>32))
}

func (d *decoder) packed() uint64 {
	digest, marked := batch.Digest(binary.LittleEndian.Uint32(d.bytes(4))), d.bytes(1)[0]
	if marked&wideMark != 0 {
		digest = batch.Widen(uint64(digest) | uint64(binary.LittleEndian.Uint32(d.bytes(4)))<<32)
	}
	verdict := batch.Verdict(marked &^ (wideMark | startMark))
	d.failed = d.failed || verdict >= batch.Tick
	return newRemembered(0, digest, verdict, marked&startMark != 0).packed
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
