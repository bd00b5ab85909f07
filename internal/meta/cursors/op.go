// Package cursors is the cursors of all of a cluster's logs, and their form in the metadata store.
//
// Ten thousand readers may each move a cursor every second. That is too many transactions for
// the store, and too many keys. So the moves of a few milliseconds are written together as one
// record, and the records form a small log that is compacted as it is written: see [Table.Plan].
//
// Each log also has a floor, below which no cursor can be set, and beyond which the log is never
// trimmed. Cursors and floors change by the same compare-and-swap. So of a trim and a cursor that
// come at the same moment, either the cursor holds the floor back or the floor refuses the cursor.
package cursors

import (
	"encoding/binary"
	"errors"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A Kind says what an [Op] does.
type Kind byte

const (
	// Set makes a cursor, or moves it, to the position.
	Set Kind = iota + 1
	// Delete removes a cursor.
	Delete
	// Release raises a log's floor towards the position, as far as its cursors allow.
	Release
	// Forget removes all that is kept of a log.
	Forget
)

// An Op is one change, as it is asked for and as it is recorded. Numbers in its encoding are varints.
//
//	| kind (1) | log (8) | length of name (1) | name | position | overrule | written |
type Op struct {
	Kind Kind
	// Log is the ID of a log, and Name that of a cursor.
	Log      uint64
	Name     string
	Position batch.Position
	// Overrule is how far a Release may go whatever the cursors say.
	Overrule batch.Position

	// written is the revision of the table on which a recorded change was planned.
	written int64
}

var errMalformed = errors.New("a record of cursors is malformed")

// Append encodes the op. Its name has at most 255 bytes.
func (op Op) Append(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(append(b, byte(op.Kind)), op.Log)
	b = append(append(b, byte(len(op.Name))), op.Name...)
	for _, number := range [...]uint64{uint64(op.Position), uint64(op.Overrule), uint64(op.written)} {
		b = binary.AppendUvarint(b, number)
	}
	return b
}

// Parse decodes consecutive ops.
func Parse(b []byte) (ops []Op, _ error) {
	const fixed = 10
	for len(b) > 0 {
		if len(b) < fixed || len(b) < fixed+int(b[fixed-1]) || Kind(b[0]) < Set || Kind(b[0]) > Forget {
			return nil, errMalformed
		}
		nameEnd := fixed + int(b[fixed-1])
		op := Op{Kind: Kind(b[0]), Log: binary.LittleEndian.Uint64(b[1:]), Name: string(b[fixed:nameEnd])}
		b = b[nameEnd:]
		var numbers [3]uint64
		for i := range numbers {
			number, n := binary.Uvarint(b)
			if n <= 0 {
				return nil, errMalformed
			}
			numbers[i], b = number, b[n:]
		}
		op.Position, op.Overrule, op.written = batch.Position(numbers[0]), batch.Position(numbers[1]), int64(numbers[2])
		ops = append(ops, op)
	}
	return ops, nil
}

// A Record is one key of the store.
//
//	| format (1) | the revision of the table on which it was planned | op | op | ...
type Record struct {
	Number uint64
	// Data is nil for a record that is deleted.
	Data []byte
}

const (
	format = 1
	// recordBytes is the size at which a record ends.
	recordBytes = 64 << 10
)

// pack encodes ops as records from a number on. There is at least one.
func pack(ops []Op, number uint64, planned int64) (records []Record) {
	for len(records) == 0 || len(ops) > 0 {
		data := binary.AppendUvarint([]byte{format}, uint64(planned))
		for ; len(ops) > 0 && len(data) < recordBytes; ops = ops[1:] {
			data = ops[0].Append(data)
		}
		records = append(records, Record{number + uint64(len(records)), data})
	}
	return records
}

func (r Record) unpack() (planned int64, ops []Op, err error) {
	if len(r.Data) == 0 || r.Data[0] != format {
		return 0, nil, errors.New("a record of cursors has a format that this version does not know")
	}
	revision, n := binary.Uvarint(r.Data[1:])
	if n <= 0 {
		return 0, nil, errMalformed
	}
	ops, err = Parse(r.Data[1+n:])
	return int64(revision), ops, err
}
