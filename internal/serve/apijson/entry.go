package apijson

import (
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
)

// An Entry has Text if it is UTF-8, and otherwise Base64.
type Entry struct {
	Position   uint64  `json:"position"`
	Text       *string `json:"text,omitempty"`
	Base64     []byte  `json:"base64,omitempty"`
	Time       Time    `json:"time"`
	Fence      uint64  `json:"fence"`
	Generation uint64  `json:"generation"`
	// Its atomic batch is from BatchStart to before BatchEnd.
	BatchStart uint64 `json:"batch_start"`
	BatchEnd   uint64 `json:"batch_end"`
	// SegmentID is given only to a reader that asks for it. It is a string, since it uses all 64 bits.
	SegmentID uint64 `json:"segment_id,omitempty,string"`
}

// With returns the entry with its content.
func (e Entry) With(data []byte) Entry {
	if utf8.Valid(data) {
		e.Text = new(string(data))
	} else {
		e.Base64 = data
	}
	return e
}

// ParseEntry returns the content of an [Entry] in JSON. Unlike encoding/json, its decoder refuses text that is not UTF-8 instead of changing it.
func ParseEntry(line []byte) ([]byte, error) {
	var e Entry
	switch err := json.Unmarshal(line, &e); {
	case err != nil:
		return nil, fmt.Errorf("not an entry in JSON: %w", err)
	case (e.Text == nil) == (e.Base64 == nil):
		return nil, errors.New(`an entry in JSON has either "text" or "base64"`)
	case e.Text != nil:
		return []byte(*e.Text), nil
	}
	return e.Base64, nil
}

// A Time is in RFC 3339. It is in UTC and always has six decimals, so that scripts may compare two as text.
type Time string

// NewTime formats an entry's time.
func NewTime(t time.Time) Time { return Time(t.UTC().Format("2006-01-02T15:04:05.000000Z")) }
