package httpapi

import (
	"context"
	"errors"
	"hash/maphash"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/quota"
	"github.com/switchyard-log/switchyard/internal/serve/apijson"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
)

// maxBodyBytes bounds the bodies of all requests in hand together. One principal's have at most half, and one log's half of that.
// Without access control, one log's have half.
const maxBodyBytes = 96 << 20

// A call is one request to the API, with its whole body.
type call struct {
	*node
	*http.Request
	ctx   context.Context
	body  []byte
	query url.Values
}

func (c *call) log() string { return c.PathValue("log") }

// decode takes an empty body for an empty message.
func (c *call) decode(message proto.Message) error {
	if len(c.body) == 0 {
		return nil
	}
	return malformed(protojson.Unmarshal(c.body, message))
}

func malformed(err error) error {
	if _, typed := errors.AsType[*api.Error](err); err == nil || typed {
		return err
	}
	return api.Errorf(api.Error_INVALID, "the body is not what this call takes: %.300v", err)
}

// call serves what handle returns as JSON.
func (s *Site) call(handle func(*call) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		n := s.node.Load()
		if n == nil {
			fail(w, s.starting())
			return
		}
		charged := &chargedReader{Reader: http.MaxBytesReader(w, r.Body, api.MaxMessageBytes), all: &s.bodies}
		charged.principal, charged.log = accounts(auth.From(r.Context()).Principal(), r.PathValue("log"))
		defer charged.refund()
		body, err := readBody(charged)
		if err == nil {
			err = auth.From(r.Context()).Require(auth.Known, "") // The token may have lapsed meanwhile.
		}
		if err != nil {
			fail(w, err)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), callTimeout)
		defer cancel()
		c := &call{node: n, Request: r, ctx: ctx, body: body}
		if err := c.checkRequest(); err != nil {
			fail(w, err)
			return
		}
		result, err := handle(c)
		if err != nil {
			fail(w, auth.Explain(ctx, err))
			return
		}
		if message, ok := result.(proto.Message); ok {
			result = apijson.Message(message)
		}
		reply(w, http.StatusOK, result)
	}
}

func readBody(r io.Reader) ([]byte, error) {
	body, err := io.ReadAll(r)
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, api.Errorf(api.Error_TOO_LARGE, "a request has at most %d bytes", api.MaxMessageBytes)
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, api.Errorf(api.Error_REFUSED, "the request took more than %v to arrive", readTimeout)
	case err == nil && !utf8.Valid(body): // The decoder would quietly change such bytes.
		return nil, api.Errorf(api.Error_INVALID, "the body is not UTF-8: send binary entries as base64")
	}
	return body, malformed(err)
}

// A chargedReader counts bytes as they arrive rather than as they are announced,
// so that a client cannot take up the node's room without sending anything.
type chargedReader struct {
	io.Reader
	all            *bodies
	principal, log uint64
	own            int
}

// bodies counts the bytes of the requests in hand. It shares them out by principal, since a caller chooses
// the log's name and could have any number of shares by that. Within a principal's, a log that is stuck leaves room for the others.
type bodies struct {
	sync.Mutex
	byPrincipal, byLog quota.Quota
}

var accountSeed = maphash.MakeSeed()

// accounts are the same if there is no access control.
func accounts(principal, log string) (ofPrincipal, ofLog uint64) {
	ofLog = maphash.Comparable(accountSeed, [2]string{principal, log})
	if principal == "" {
		return ofLog, ofLog
	}
	return maphash.String(accountSeed, principal), ofLog
}

func (b *bodies) take(principal, log uint64, n int) bool {
	if log != principal && b.byLog.Of(log) >= b.byPrincipal.Room(principal) || !b.byPrincipal.Take(principal, n) {
		return false
	}
	b.byLog.Add(log, n)
	return true
}

func (r *chargedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.all.Lock()
	defer r.all.Unlock()
	if n > 0 && !r.all.take(r.principal, r.log, n) {
		return n, api.Errorf(api.Error_REFUSED, "this node is overloaded; try again")
	}
	r.own += n
	return n, err
}

func (r *chargedReader) refund() {
	r.all.Lock()
	defer r.all.Unlock()
	r.all.byPrincipal.Add(r.principal, -r.own)
	r.all.byLog.Add(r.log, -r.own)
}

func reply(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = apijson.NewEncoder(w).Encode(value) // It fails only if the client has gone.
}

type failure struct {
	Error map[string]any `json:"error"`
}

// newFailure has every field of the error, but leaves out the optional ones that are not set.
func newFailure(e *api.Error) failure {
	fields := apijson.Message(e).(map[string]any)
	maps.DeleteFunc(fields, func(_ string, value any) bool { return value == nil || value == false })
	fields["code"], fields["retryable"] = e.Code.String(), e.Retryable()
	return failure{fields}
}

func fail(w http.ResponseWriter, err error) {
	e := api.AsError(err)
	if e.Code == api.Error_UNCONFIRMED {
		e = api.Errorf(e.Code, "%s; nothing was changed: add ?confirmed=true to go ahead", e.Message)
	}
	if e.Retryable() {
		w.Header().Set("Retry-After", "1")
	}
	reply(w, httpStatus(e.Code), newFailure(e))
}

func httpStatus(code api.Error_Code) int {
	switch code {
	case api.Error_INVALID, api.Error_NO_SUCH_PROTOCOL:
		return http.StatusBadRequest
	case api.Error_UNAUTHENTICATED:
		return http.StatusUnauthorized
	case api.Error_FORBIDDEN:
		return http.StatusForbidden
	case api.Error_NO_SUCH_LOG, api.Error_NO_SUCH_NODE:
		return http.StatusNotFound
	case api.Error_TRIMMED, api.Error_LOST:
		return http.StatusGone
	case api.Error_TOO_LARGE:
		return http.StatusRequestEntityTooLarge
	case api.Error_PAST_TAIL:
		return http.StatusRequestedRangeNotSatisfiable
	case api.Error_REFUSED:
		return http.StatusTooManyRequests
	case api.Error_UNKNOWN:
		return http.StatusServiceUnavailable
	}
	return http.StatusConflict // The request is sound, but the log's state is against it.
}

func noSuchCall(w http.ResponseWriter, r *http.Request) {
	reply(w, http.StatusNotFound, newFailure(api.Errorf(api.Error_INVALID, "the API has no call %.20s %.200s", r.Method, r.URL.Path)))
}
