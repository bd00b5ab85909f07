package httpapi

import (
	"errors"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/apijson"
)

type appendBody struct {
	Entries    entries    `json:"entries"`
	Tags       tags       `json:"tags"`
	Writer     string     `json:"writer"`
	Sequence   *uint64    `json:"sequence"`
	Epoch      *uint64    `json:"epoch"`
	ExpectTail *uint64    `json:"expect_tail"`
	Fence      uint64     `json:"fence"`
	Generation *uint64    `json:"generation"`
	Settled    uint64     `json:"settled"`
	LogID      apijson.ID `json:"log_id"`
}

// ifRoom refuses an append to a log that has used up its share of the node, before the body is kept or parsed.
func (s *Site) ifRoom(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if n := s.node.Load(); n != nil {
			if err := n.AwaitRoom(r.Context(), r.PathValue("log")); err != nil {
				// A client that is still sending would see a broken connection in place of the answer.
				_, _ = io.CopyN(io.Discard, r.Body, api.MaxMessageBytes)
				fail(w, err)
				return
			}
		}
		next(w, r)
	}
}

func appendEntries(c *call) (any, error) {
	// Unknown fields are refused, lest a misspelt condition be taken for none. Unlike encoding/json, this
	// decoder also refuses a field that is given twice and half of a surrogate pair, and parses the body once.
	var body appendBody
	if err := json.Unmarshal(c.body, &body, json.RejectUnknownMembers(true)); err != nil {
		return nil, malformed(err)
	}
	req := &api.AppendRequest{Log: c.log(), Settled: body.Settled, Batch: &api.Batch{
		Entries: body.Entries, ExpectTail: body.ExpectTail, Fence: body.Fence, Generation: body.Generation,
	}}
	if len(body.Tags) > 0 {
		req.Batch.Tags, req.Batch.EntriesEach = body.Tags, api.HasTags
	}
	switch key, named := c.Header.Get("Idempotency-Key"), body.Writer != ""; {
	case body.Entries == nil:
		return nil, api.Errorf(api.Error_INVALID, `an append needs "entries"`)
	case key == "" && c.Header.Values("Idempotency-Key") != nil: // Its sender would retry, and land twice.
		return nil, api.Errorf(api.Error_INVALID, "the Idempotency-Key is empty")
	case named != (body.Sequence != nil) || body.Settled > 0 && !named:
		return nil, api.Errorf(api.Error_INVALID, `a token needs both "writer" and "sequence"`)
	case named && key != "":
		return nil, api.Errorf(api.Error_INVALID, "an append takes a writer or an Idempotency-Key, not both")
	case !named && key == "" && (body.LogID != 0 || body.Epoch != nil):
		return nil, api.Errorf(api.Error_INVALID, `"epoch" and "log_id" go with a writer or an Idempotency-Key`)
	case len(c.Header.Values("Idempotency-Key")) > 1:
		return nil, api.Errorf(api.Error_INVALID, "an append takes one Idempotency-Key")
	case named:
		req.Writer, req.Batch.Sequence = &api.Writer{Name: body.Writer, Epoch: body.Epoch, LogId: uint64(body.LogID), Replays: true}, *body.Sequence
	case key != "":
		req.Writer = &api.Writer{Name: "key/" + key, Epoch: body.Epoch, LogId: uint64(body.LogID), Replays: true} // a writer that appends once
	}
	return c.Append(c.ctx, req)
}

// entries are a list of strings, and of objects {"base64": ...} for what is not text.
type entries [][]byte

var errEntries = errors.New(`"entries" is a list of strings, or of objects like {"base64": "AAE="}`)

// UnmarshalJSONFrom stops at the limit, since a million empty entries would take far more memory than their text.
func (e *entries) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if open, _ := decoder.ReadToken(); open.Kind() != '[' {
		return errEntries
	}
	for *e = (entries{}); decoder.PeekKind() != ']'; {
		if len(*e) == api.MaxBatchEntries {
			return api.Errorf(api.Error_TOO_LARGE, "one append has at most %d entries", api.MaxBatchEntries)
		}
		next, err := readEntry(decoder)
		if err != nil {
			return err
		}
		*e = append(*e, next)
	}
	_, err := decoder.ReadToken()
	return err
}

// tags are a list of numbers, each of which may be written as a string.
type tags []uint64

// UnmarshalJSONFrom stops at the limit, as that of [entries] does.
func (t *tags) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	malformed := errors.New(`"tags" is a list of whole numbers from 0 to 2^64 - 1, one for each entry`)
	if open, _ := decoder.ReadToken(); open.Kind() != '[' {
		return malformed
	}
	for decoder.PeekKind() != ']' {
		var tag apijson.ID
		if len(*t) == api.MaxBatchEntries || decoder.PeekKind() == 'n' || json.UnmarshalDecode(decoder, &tag) != nil {
			return malformed
		}
		*t = append(*t, uint64(tag))
	}
	_, err := decoder.ReadToken()
	return err
}

func readEntry(decoder *jsontext.Decoder) ([]byte, error) {
	if decoder.PeekKind() == '"' {
		text, err := decoder.ReadToken()
		return []byte(text.String()), err
	}
	var binary struct {
		Base64 []byte `json:"base64"`
	}
	if json.UnmarshalDecode(decoder, &binary) != nil || binary.Base64 == nil {
		return nil, errEntries
	}
	return binary.Base64, nil
}
