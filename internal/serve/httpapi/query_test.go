package httpapi_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNoPartOfARequestIsIgnored(t *testing.T) {
	_, sites := start(t)
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/orders", "")
	s.ok(t, "POST /v1/logs/orders/entries", `{"entries": ["a", "b", "c"]}`)
	for request, body := range map[string]string{
		"GET /v1/logs/orders/entries?from=2;to=3":     "",
		"GET /v1/logs/orders/entries?from=2%":         "",
		"GET /v1/logs/orders/entries?from=1&from=2":   "",
		"POST /v1/logs/orders/entries?expect_tail=0":  `{"entries": ["d"]}`,
		"POST /v1/logs/orders/trim?cancel=true":       `{"before": 2}`,
		"DELETE /v1/logs/orders/cursors/c?log_id=one": "",
		"DELETE /v1/logs/orders?confirmed=true":       `{"log_id": 7}`,
	} {
		status, answer := s.do(t, request, body)
		assert.Equal(t, http.StatusBadRequest, status, "%s: %s", request, answer)
	}
	require.Regexp(t, `"tail":3,.*"trim_point":0`, s.ok(t, "GET /v1/logs/orders/tail", ""))
}

func TestARetriedAppendCanKeepToTheLogThatAReadNames(t *testing.T) {
	_, sites := start(t)
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/orders", "")
	read, err := http.Get(string(s) + "/v1/logs/orders/entries")
	require.NoError(t, err)
	read.Body.Close()
	body := fmt.Sprintf(`{"entries": ["paid"], "log_id": %s}`, read.Header.Get("Log-Id"))
	s.ok(t, "POST /v1/logs/orders/entries", body, "Idempotency-Key", "k")

	s.ok(t, "DELETE /v1/logs/orders?confirmed=true&"+s.revision(t), "")
	s.ok(t, "PUT /v1/logs/orders", "")
	_, answer := s.do(t, "POST /v1/logs/orders/entries", body, "Idempotency-Key", "k")
	require.Equal(t, "NO_SUCH_LOG", errorCode(t, answer), answer)
}
