package httpapi_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestABodyMayNotContradictTheURL(t *testing.T) {
	_, sites := start(t)
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/orders", "")
	s.ok(t, "POST /v1/logs/orders/entries", `{"entries": ["a", "b", "c"]}`)
	for _, call := range [][2]string{
		{"GET /v1/logs/orders/entries", `{"from": 2}`},
		{"POST /v1/logs/orders/trim", `{"log": "scratch", "before": 2}`},
		{"POST /v1/logs/orders/trim?revision=1000000", `{"attempt": {"revision": 1}, "before": 2}`},
		{"POST /v1/logs/orders/reset-fence", `{"log": "scratch", "generation": 0}`},
		{"PUT /v1/logs/orders/cursors/c", `{"log": "scratch", "position": 2}`},
		{"PUT /v1/logs/orders/cursors/c", `{"name": "other", "position": 2}`},
		{"PUT /v1/quotas/orders", `{"logs": "scratch", "stored_bytes": 1000000}`},
	} {
		status, answer := s.do(t, call[0], call[1])
		assert.Equal(t, http.StatusBadRequest, status, "%s: %s", call, answer)
		assert.Contains(t, answer, "body", call)
	}
	require.Regexp(t, `"tail":3,.*"trim_point":0`, s.ok(t, "GET /v1/logs/orders/tail", ""))
	require.Contains(t, s.ok(t, "POST /v1/logs/orders/trim?"+s.revision(t), `{"log": "orders", "before": 2}`), `"trim_point":2`)
}

func TestAReadMayHaveAChunkedBodyOnlyIfThatIsEmpty(t *testing.T) {
	_, sites := start(t)
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/orders", "")
	for body, want := range map[string]int{"": http.StatusOK, `{"from": 2}`: http.StatusBadRequest} {
		r, err := http.NewRequest(http.MethodGet, string(s)+"/v1/logs/orders/entries", io.NopCloser(strings.NewReader(body)))
		require.NoError(t, err)
		r.TransferEncoding, r.Close = []string{"chunked"}, true
		response, err := http.DefaultClient.Do(r)
		require.NoError(t, err)
		response.Body.Close()
		assert.Equal(t, want, response.StatusCode, "the body is %q", body)
	}
}
