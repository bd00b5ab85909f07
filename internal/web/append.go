package web

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/switchyard-log/switchyard/api"
)

type appendBody struct {
	Entries    entries `json:"entries"`
	Writer     string  `json:"writer"`
	Sequence   *uint64 `json:"sequence"`
	Birth      *uint64 `json:"birth"`
	ExpectTail *uint64 `json:"expect_tail"`
	Fence      uint64  `json:"fence"`
	Generation *uint64 `json:"generation"`
	Settled    uint64  `json:"settled"`
}

func appendEntries(c *call) (any, error) {
	var body appendBody
	decoder := strictDecoder(c.body)
	if err := decoder.Decode(&body); err != nil {
		return nil, malformed(err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return nil, malformed(errors.New("more follows the first object"))
	}
	// The decoder has taken the last of two fields with one name, and U+FFFD for half of a surrogate pair.
	if err := jsontext.NewDecoder(bytes.NewBuffer(c.body)).SkipValue(); err != nil {
		return nil, malformed(err)
	}
	req := &api.AppendRequest{Log: c.log(), Settled: body.Settled, Batch: &api.Batch{
		Entries: body.Entries, ExpectTail: body.ExpectTail, Fence: body.Fence, Generation: body.Generation,
	}}
	switch key, named := c.Header.Get("Idempotency-Key"), body.Writer != ""; {
	case body.Entries == nil:
		return nil, api.Errorf(api.Error_INVALID, `an append needs "entries"`)
	case key == "" && c.Header.Values("Idempotency-Key") != nil: // Its sender would retry, and land twice.
		return nil, api.Errorf(api.Error_INVALID, "the Idempotency-Key is empty")
	case named != (body.Sequence != nil) || (body.Birth != nil || body.Settled > 0) && !named:
		return nil, api.Errorf(api.Error_INVALID, `a token needs both "writer" and "sequence"`)
	case named && key != "":
		return nil, api.Errorf(api.Error_INVALID, "an append takes a writer or an Idempotency-Key, not both")
	case named:
		req.Writer, req.Batch.Sequence = &api.Writer{Name: body.Writer, Birth: body.Birth, Replays: true}, *body.Sequence
	case key != "":
		req.Writer = &api.Writer{Name: "key/" + key} // a writer that appends once
	}
	return c.Append(c.ctx, req)
}

// strictDecoder refuses unknown fields, lest a misspelt condition be taken for none.
func strictDecoder(text []byte) *json.Decoder {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder
}

// entries are a list of strings, and of objects {"base64": ...} for what is not text.
type entries [][]byte

var errEntries = errors.New(`"entries" is a list of strings, or of objects like {"base64": "AAE="}`)

// UnmarshalJSON stops at the limit, since a million empty entries would take far more memory than their text.
func (e *entries) UnmarshalJSON(text []byte) error {
	decoder := strictDecoder(text)
	if open, _ := decoder.Token(); open != json.Delim('[') {
		return errEntries
	}
	for *e = (entries{}); decoder.More(); {
		if len(*e) == api.MaxBatchEntries {
			return api.Errorf(api.Error_TOO_LARGE, "one append has at most %d entries", api.MaxBatchEntries)
		}
		var next entry
		if err := decoder.Decode(&next); err != nil {
			return errEntries
		}
		*e = append(*e, next)
	}
	return nil
}

type entry []byte

func (e *entry) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		var s string
		err := json.Unmarshal(text, &s)
		*e = entry(s)
		return err
	}
	var binary struct {
		Base64 []byte `json:"base64"`
	}
	if strictDecoder(text).Decode(&binary) != nil || binary.Base64 == nil {
		return errEntries
	}
	*e = binary.Base64
	return nil
}
