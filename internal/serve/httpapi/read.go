package httpapi

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/serve/apijson"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// keepAlive is how often an idle follower gets an empty line, so that proxies keep its connection.
const keepAlive = 5 * time.Second

// logIDHeader tells a reader which log it reads, for the log_id with which it resumes.
const logIDHeader = "Log-Id"

// readEntries answers with one line of JSON for each entry. An error after the
// first is the last line, and the connection is then cut, so that a client which
// ignores the line still cannot take part of a range for all of it.
func (s *Site) readEntries(w http.ResponseWriter, r *http.Request) {
	n := s.node.Load()
	req, showProgress, err := readRequest(r)
	if n == nil {
		err = s.starting()
	}
	if err != nil {
		fail(w, err)
		return
	}
	var wrote time.Time
	controller, encoder := http.NewResponseController(w), apijson.NewEncoder(w)
	w.Header().Set("Content-Type", "application/x-ndjson")
	err = n.ReadChunks(r.Context(), req, func(chunk *gateway.Chunk) error {
		if err := cmp.Or(r.Context().Err(), controller.SetWriteDeadline(time.Now().Add(writeTimeout))); err != nil {
			return err
		}
		if chunk.LogID != 0 {
			w.Header().Set(logIDHeader, strconv.FormatUint(chunk.LogID, 10))
		}
		// A reader that starts at the tail could not otherwise resume without skipping what came meanwhile.
		startsAtTail := chunk.LogID != 0 && req.Last != nil
		passed := showProgress && (startsAtTail || chunk.Skipped > 0 && (chunk.Count == 0 || chunk.PositionOf(chunk.Count-1)+1 < chunk.Next()))
		if chunk.Count == 0 && !passed && !wrote.IsZero() {
			if time.Since(wrote) < keepAlive {
				return nil
			}
			_, _ = w.Write([]byte{'\n'}) // Flush fails if this does.
		}
		if err := encodeChunk(encoder, chunk); err != nil {
			return err
		}
		if passed {
			_ = encoder.Encode(progress{uint64(chunk.Next()), chunk.Segment}) // Flush fails if this does.
		}
		wrote = time.Now()
		return controller.Flush()
	})
	switch err := auth.Explain(r.Context(), err); {
	case err == nil:
	case wrote.IsZero():
		fail(w, err)
	default:
		_, _ = encoder.Encode(newFailure(api.AsError(err))), controller.Flush()
		panic(http.ErrAbortHandler)
	}
}

// progress is the line that says how far a filtered read has got beyond its last entry.
type progress struct {
	Next      uint64 `json:"next"`
	SegmentID uint64 `json:"segment_id,omitempty,string"`
}

func encodeChunk(encoder *json.Encoder, chunk *gateway.Chunk) error {
	var (
		span      batch.Span // with the count that is left of it
		described apijson.Entry
	)
	i, spans := 0, chunk.Spans
	for _, piece := range chunk.Pieces {
		for data := range piece.All() {
			if span.Count == 0 {
				span, spans = spans[0], spans[1:]
				described = apijson.Entry{Time: apijson.NewTime(span.Time.UTC()), Fence: span.Fence, Generation: span.Generation, SegmentID: chunk.Segment}
			}
			position := chunk.PositionOf(i)
			start, end := span.Batch(position)
			described.Position, described.BatchStart, described.BatchEnd = uint64(position), uint64(start), uint64(end)
			if err := encoder.Encode(described.With(data, uint64(chunk.Tags.At(i)))); err != nil {
				return err
			}
			i, span.Count = i+1, span.Count-1
		}
	}
	return nil
}

// hasBody reads from a body whose length is not given, since some proxies send an empty one in chunks.
func hasBody(r *http.Request) bool {
	if r.ContentLength >= 0 {
		return r.ContentLength > 0
	}
	_, err := io.ReadFull(r.Body, make([]byte, 1))
	return err != io.EOF
}

func readRequest(r *http.Request) (_ *api.ReadRequest, showProgress bool, _ error) {
	if !r.ProtoAtLeast(1, 1) { // Without chunks, the close of the connection is all that ends an answer.
		return nil, false, api.Errorf(api.Error_INVALID, "a read needs HTTP/1.1, since over 1.0 one that is cut short looks whole; in nginx, set proxy_http_version 1.1")
	}
	if hasBody(r) {
		return nil, false, errNoBodyTaken
	}
	query, err := parseQuery(r)
	if err != nil {
		return nil, false, err
	}
	req := &api.ReadRequest{Log: r.PathValue("log"), KnowsTags: true}
	for name := range query {
		value := query.Get(name)
		number, err := strconv.ParseUint(value, 10, 64)
		switch name {
		case "from":
			req.From = &number
		case "to":
			req.To = &number
		case "last":
			req.Last = &number
		case "limit":
			req.Limit = &number
		case "log_id":
			req.LogId = number
		case "after_segment_id":
			req.AfterSegmentId = &number
		case "since":
			// The plus of a time zone becomes a space unless it is escaped, and no time has a space of its own.
			var since time.Time
			if since, err = time.Parse(time.RFC3339, strings.ReplaceAll(value, " ", "+")); err != nil {
				return nil, false, api.Errorf(api.Error_INVALID, "since takes a time like 2026-03-01T09:30:00Z, not %.50q", value)
			}
			req.Since = timestamppb.New(since)
		case "tag":
			for _, value := range query[name] {
				tag, _ := strconv.ParseUint(value, 10, 64) // parseQuery has checked each.
				req.Tags = append(req.Tags, tag)
			}
		case "progress":
			showProgress, err = strconv.ParseBool(value)
		case "follow":
			req.Follow, err = strconv.ParseBool(value)
		}
		if err != nil {
			return nil, false, api.Errorf(api.Error_INVALID, "%s cannot be %.50q", name, value)
		}
	}
	if showProgress && req.Tags == nil {
		return nil, false, api.Errorf(api.Error_INVALID, "progress goes with tag")
	}
	return req, showProgress, nil
}
