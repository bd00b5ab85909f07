package apijson

import (
	"time"
	"unicode/utf8"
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

// A Time is in RFC 3339. It is in UTC and always has six decimals, so that scripts may compare two as text.
type Time string

// NewTime formats an entry's time.
func NewTime(t time.Time) Time { return Time(t.UTC().Format("2006-01-02T15:04:05.000000Z")) }
