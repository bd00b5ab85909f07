package batch

import "slices"

// Records cross from a gateway to a sequencer in columns, beside their entries:
//
//	| writers (16 each) | column | column | ...
//	column: | ID (1) | size (4) | a value of one width for each record |
//
// The columns are in order of ID, and one that would have only zeros is left out. So a field that few
// appends use costs the others nothing, and a later cluster version adds a field by adding an ID.
// A column gives its own size, so it may also have a value for each entry. An unknown ID is refused.
//
//	the column of tags: | ID (1) | size (4) | for each record, 1 if it has tags (1) | the tags of those records |

// A column is one field of a [Record], with its width in bytes.
type column struct {
	width int
	get   func(*Record) uint64
	set   func(*Record, uint64)
}

const columnHead = 1 + 4

// columns is indexed by ID.
var columns = [...]column{
	{1, func(r *Record) uint64 { return uint64(r.flags()) }, func(r *Record, v uint64) { r.setFlags(byte(v)) }},
	{1, func(r *Record) uint64 { return uint64(r.Verdict) }, func(r *Record, v uint64) { r.Verdict = Verdict(v) }},
	{4, func(r *Record) uint64 { return uint64(r.Count) }, func(r *Record, v uint64) { r.Count = int(v) }},
	{4, func(r *Record) uint64 { return uint64(r.Each) }, func(r *Record, v uint64) { r.Each = int(v) }},
	{4, func(r *Record) uint64 { return uint64(r.Digest) }, func(r *Record, v uint64) { r.Digest = Digest(v) }},
	{8, func(r *Record) uint64 { return r.Hash }, func(r *Record, v uint64) { r.Hash = v }},
	{8, func(r *Record) uint64 { return r.Sequence }, func(r *Record, v uint64) { r.Sequence = v }},
	{8, func(r *Record) uint64 { return r.Epoch }, func(r *Record, v uint64) { r.Epoch = v }},
	{8, func(r *Record) uint64 { return r.Settled }, func(r *Record, v uint64) { r.Settled = v }},
	{8, func(r *Record) uint64 { return r.PipelineStart }, func(r *Record, v uint64) { r.PipelineStart = v }},
	{8, func(r *Record) uint64 { return uint64(r.ExpectTail) }, func(r *Record, v uint64) { r.ExpectTail = Position(v) }},
	{8, func(r *Record) uint64 { return r.Fence }, func(r *Record, v uint64) { r.Fence = v }},
	{8, func(r *Record) uint64 { return r.Generation }, func(r *Record, v uint64) { r.Generation = v }},
}

// tagsColumn is the ID of the one column that is not among those.
const tagsColumn = 128

// AppendColumns encodes all of some undecided records but their entries. It needs cluster version 5.
func AppendColumns(b []byte, records []Record) []byte {
	for i := range records {
		b = append(b, records[i].Writer[:]...)
	}
	for id, c := range columns {
		start, bits := len(b), uint64(0)
		b = le.AppendUint32(append(b, byte(id)), uint32(c.width*len(records)))
		for i := range records {
			v := c.get(&records[i])
			b, bits = le.AppendUint64(b, v)[:len(b)+c.width], bits|v
		}
		if bits == 0 {
			b = b[:start]
		}
	}
	return appendTagsColumn(b, records)
}

func appendTagsColumn(b []byte, records []Record) []byte {
	size := 0
	for i := range records {
		size += len(records[i].Tags)
	}
	if size == 0 {
		return b
	}
	b = le.AppendUint32(append(b, tagsColumn), uint32(len(records)+size))
	for i := range records {
		b = append(b, byte(min(len(records[i].Tags), 1)))
	}
	for i := range records {
		b = append(b, records[i].Tags...)
	}
	return b
}

// parseTagsColumn is given the rest of the message. The records get a copy of their tags.
func parseTagsColumn(b []byte, records []Record) error {
	if len(b) < columnHead+len(records) || int(le.Uint32(b[1:])) != len(b)-columnHead {
		return ErrMalformed
	}
	tagged, tags := b[columnHead:][:len(records)], slices.Clone(Tags(b[columnHead+len(records):]))
	for i := range records {
		if r := &records[i]; tagged[i] > 1 || tagged[i] == 1 && (r.Count == 0 || r.Count > len(tags)/TagSize) {
			return ErrMalformed
		} else if tagged[i] == 1 {
			r.Tags, tags = tags.Slice(0, r.Count), tags[TagSize*r.Count:]
		}
	}
	if len(tags) > 0 {
		return ErrMalformed
	}
	return nil
}

// ParseColumns undoes [AppendColumns], into as many records as were encoded. They get no entries, and are not checked.
func ParseColumns(b []byte, records []Record) error {
	if len(b) < len(records)*len(WriterID{}) {
		return ErrMalformed
	}
	for i := range records {
		records[i], b = Record{Writer: WriterID(b)}, b[len(WriterID{}):]
	}
	for least := 0; len(b) > 0; {
		id := int(b[0])
		if id == tagsColumn {
			return parseTagsColumn(b, records)
		} else if id < least || id >= len(columns) {
			return ErrMalformed
		}
		c := &columns[id]
		if size := c.width * len(records); len(b) < columnHead+size || int(le.Uint32(b[1:])) != size {
			return ErrMalformed
		}
		b, least = b[columnHead:], id+1
		for i := range records {
			c.set(&records[i], c.value(b))
			b = b[c.width:]
		}
	}
	return nil
}

func (c *column) value(b []byte) uint64 {
	switch c.width {
	case 1:
		return uint64(b[0])
	case 4:
		return uint64(le.Uint32(b))
	}
	return le.Uint64(b)
}

// Check fails unless the record could be read back from a batch, and has exactly the entries and tags that it counts.
func (r *Record) Check() error {
	tagsFit := len(r.Tags) == 0 || len(r.Tags) == TagSize*r.Count && r.Tags.OrNone() != nil
	if !tagsFit || r.MaxSize() > MaxBody-directorySize || uint(r.Each) > MaxBody || r.Verdict > Promotion {
		return ErrMalformed
	}
	return r.Entries.check(r.Count)
}
