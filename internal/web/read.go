package web

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/access"
	"github.com/switchyard-log/switchyard/internal/apijson"
	"github.com/switchyard-log/switchyard/internal/gateway"
)

// keepAlive is how often an idle follower gets an empty line, so that proxies keep its connection.
const keepAlive = 5 * time.Second

// readEntries answers with one line of JSON for each entry. An error after the
// first is the last line, and the connection is then cut, so that a client which
// ignores the line still cannot take part of a range for all of it.
func (s *Site) readEntries(w http.ResponseWriter, r *http.Request) {
	n := s.node.Load()
	req, err := readRequest(r.PathValue("log"), r.URL.Query())
	if n == nil {
		err = errStarting
	}
	if err != nil {
		fail(w, err)
		return
	}
	var wrote time.Time
	controller, encoder := http.NewResponseController(w), apijson.NewEncoder(w)
	w.Header().Set("Content-Type", "application/x-ndjson")
	err = n.ReadChunks(r.Context(), req, func(chunk *gateway.Chunk) error {
		if err := cmp.Or(r.Context().Err(), controller.SetWriteDeadline(time.Now().Add(writePatience))); err != nil {
			return err
		}
		if chunk.Count == 0 && !wrote.IsZero() {
			if time.Since(wrote) < keepAlive {
				return nil
			}
			_, _ = w.Write([]byte{'\n'}) // Flush fails if this does.
		}
		position := uint64(chunk.Position)
		for _, piece := range chunk.Pieces {
			for entry := range piece.All() {
				if err := encoder.Encode(apijson.NewEntry(position, entry)); err != nil {
					return err
				}
				position++
			}
		}
		wrote = time.Now()
		return controller.Flush()
	})
	switch err := access.Explain(r.Context(), err); {
	case err == nil:
	case wrote.IsZero():
		fail(w, err)
	default:
		_, _ = encoder.Encode(newFailure(api.AsError(err))), controller.Flush()
		panic(http.ErrAbortHandler)
	}
}

func readRequest(log string, query url.Values) (*api.ReadRequest, error) {
	req := &api.ReadRequest{Log: log}
	for name := range query {
		value := query.Get(name)
		position, err := strconv.ParseUint(value, 10, 64)
		switch name {
		case "from":
			req.From = &position
		case "to":
			req.To = &position
		case "follow":
			req.Follow, err = strconv.ParseBool(value)
		default:
			return nil, api.Errorf(api.Error_INVALID, "a read takes from, to and follow, not %.50q", name)
		}
		if err != nil {
			return nil, api.Errorf(api.Error_INVALID, "%s cannot be %.50q", name, value)
		}
	}
	return req, nil
}
