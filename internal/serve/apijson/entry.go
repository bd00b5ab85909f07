package apijson

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
)

// An Entry has Text if it is UTF-8, and otherwise Base64.
type Entry struct {
	Position uint64  `json:"position"`
	Text     *string `json:"text,omitempty"`
	Base64   []byte  `json:"base64,omitempty"`
	// Tag is left out if it is 0. One that jq or JavaScript would round is given a second time, as a string.
	Tag        *ID    `json:"tag,omitempty"`
	ExactTag   ID     `json:"tag_str,omitempty,string"`
	Time       Time   `json:"time"`
	Fence      uint64 `json:"fence"`
	Generation uint64 `json:"generation"`
	// Its atomic batch is from BatchStart to before BatchEnd.
	BatchStart uint64 `json:"batch_start"`
	BatchEnd   uint64 `json:"batch_end"`
	// SegmentID is given only to a reader that asks for it. It is a string, since it uses all 64 bits.
	SegmentID uint64 `json:"segment_id,omitempty,string"`
}

// With returns the entry with its content and its tag.
func (e Entry) With(data []byte, tag uint64) Entry {
	if tag != 0 {
		e.Tag = new(ID(tag))
	}
	if tag > 1<<53 {
		e.ExactTag = ID(tag)
	}
	if utf8.Valid(data) {
		e.Text = new(string(data))
	} else {
		e.Base64 = data
	}
	return e
}

// ParseEntry returns the content of an [Entry] in JSON, and its tag if it has one. Unlike encoding/json, its decoder refuses text that is not UTF-8 instead of changing it.
func ParseEntry(line []byte) (data []byte, tag *uint64, _ error) {
	var e struct {
		Entry
		Tag looseNumber `json:"tag"` // It may have been rounded, even to beyond 64 bits.
	}
	switch err := json.Unmarshal(line, &e); {
	case err != nil:
		return nil, nil, fmt.Errorf("not an entry in JSON: %w", err)
	case (e.Text == nil) == (e.Base64 == nil):
		return nil, nil, errors.New(`an entry in JSON has either "text" or "base64"`)
	case e.ExactTag != 0:
		if rounded, err := strconv.ParseFloat(string(e.Tag), 64); err == nil && rounded != float64(e.ExactTag) {
			return nil, nil, errors.New(`"tag" and "tag_str" differ by more than rounding`)
		}
		tag = (*uint64)(&e.ExactTag)
	case e.Tag != "":
		number, err := strconv.ParseUint(string(e.Tag), 10, 64)
		if err != nil {
			return nil, nil, errors.New("a tag is a whole number from 0 to 2^64 - 1")
		}
		tag = &number
	}
	if data = e.Base64; e.Text != nil {
		data = []byte(*e.Text)
	}
	return data, tag, nil
}

// A looseNumber is the text of a number, or of a string.
type looseNumber string

func (n *looseNumber) UnmarshalJSON(text []byte) error {
	if string(text) != "null" {
		*n = looseNumber(cmp.Or(string(bytes.Trim(text, `"`)), `""`))
	}
	return nil
}

// A Time is in RFC 3339. It is in UTC and always has six decimals, so that scripts may compare two as text.
type Time string

// NewTime formats an entry's time.
func NewTime(t time.Time) Time { return Time(t.UTC().Format("2006-01-02T15:04:05.000000Z")) }
