package kafka

import (
	"encoding/binary"

	"github.com/twmb/franz-go/pkg/kbin"

	"github.com/switchyard-log/switchyard/client"
)

// An entry's tag says how it holds a record, so no entry's bytes can be mistaken for an envelope.
//
//	a value and nothing else:  tag = timeTags + the time in milliseconds    entry = the value
//	any other record:          tag = envelopeTag                            entry = the time as a varint, then the fields
//
// An entry with any other tag is shown as a value with the log's time.
const (
	timeTags    = 0xCAFCA << 44
	maxTagTime  = 1<<42 - 1 // in the year 2109
	envelopeTag = timeTags + 1<<44 - 1
)

// A record is what a producer sent, or a consumer is to get.
type record struct {
	time int64
	// fields has the key, the value and the headers, as Kafka encodes them. It is nil for a record that has only a value.
	fields, value []byte
}

// parseRecord checks a record's fields.
func parseRecord(time int64, fields []byte) (_ record, ok bool) {
	in := kbin.Reader{Src: fields}
	sized := func() (content []byte, null bool) {
		size := in.Varint()
		if size == -1 {
			return nil, true
		}
		return in.Span(int(size)), false
	}
	_, noKey := sized()
	value, noValue := sized()
	headers := in.Varint()
	for i := int32(0); i < headers && in.Ok(); i++ {
		if _, noName := sized(); noName {
			return record{}, false
		}
		sized()
	}
	if noKey && !noValue && headers == 0 && 0 <= time && time <= maxTagTime {
		fields = nil
	}
	return record{time, fields, value}, in.Ok() && headers >= 0 && len(in.Src) == 0
}

// addTo adds the record to a batch. An envelope is appended to room, which is returned.
func (r record) addTo(b *client.Batch, room []byte) []byte {
	entry, tag := r.value, timeTags+uint64(r.time)
	if r.fields != nil {
		start := len(room)
		room = append(binary.AppendVarint(room, r.time), r.fields...)
		entry, tag = room[start:], envelopeTag
	}
	b.Entries, b.Tags = append(b.Entries, entry), append(b.Tags, tag)
	return room
}

// recordOf is the record that an entry holds.
func recordOf(e client.Entry) record {
	if e.Tag == envelopeTag {
		if time, n := binary.Varint(e.Data); n > 0 {
			if r, ok := parseRecord(time, e.Data[n:]); ok {
				return r
			}
		}
	} else if e.Tag-timeTags <= maxTagTime {
		return record{time: int64(e.Tag - timeTags), value: e.Data}
	}
	return record{time: e.Time.UnixMilli(), value: e.Data}
}
