package apijson

import "unicode/utf8"

// An Entry has Text if it is UTF-8, and otherwise Base64.
type Entry struct {
	Position uint64  `json:"position"`
	Text     *string `json:"text,omitempty"`
	Base64   []byte  `json:"base64,omitempty"`
}

// NewEntry returns the JSON form of the entry at a position.
func NewEntry(position uint64, data []byte) Entry {
	if utf8.Valid(data) {
		return Entry{Position: position, Text: new(string(data))}
	}
	return Entry{Position: position, Base64: data}
}
