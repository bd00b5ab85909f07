//go:build !race

package e2e

// The log's name in a path is the caller's choice, and need not exist. So it must not be what the room for HTTP bodies is shared out by.

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

func TestSlowBodiesForLogsThatDoNotExistStopNoOtherLogsHTTPAppends(t *testing.T) {
	c := startSecure(t, localcluster.Config{Binary: localtest.PlainBinary(t), Nodes: 3})
	c.createLog(t, "invoices", nil)
	n1 := c.Node("n1")
	honest, greedy := c.issue(t, "billing", "append:invoices"), c.issue(t, "guest", "read:guest.*")
	post := func() (int, string) {
		return c.fetch(t, n1, honest, "POST /v1/logs/invoices/entries", `{"entries": ["`+strings.Repeat("x", 1000)+`"]}`)
	}
	code, body := post()
	require.Equal(t, http.StatusOK, code, body)

	// Each request names another log, and stops one byte short. The node waits ten seconds for that byte.
	trust, named := c.trust.Clone(), 0
	trust.ServerName = "127.0.0.1"
	hold := func(size int) {
		conn := must(tls.Dial("tcp", port(n1, 1), trust))(t)
		t.Cleanup(func() { conn.Close() })
		named++
		_, _ = fmt.Fprintf(conn, "GET /v1/logs/guest.%d/tail HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
			named, greedy.text, size+1, strings.Repeat(" ", size))
	}
	began := time.Now()
	for range 22 {
		hold(4 << 20)
	}
	for size := 2 << 20; size >= 128; size /= 2 {
		hold(size)
		hold(size)
		time.Sleep(20 * time.Millisecond)
	}
	t.Logf("%d requests were begun in %v", named, time.Since(began))

	for range 5 {
		code, body = post()
		require.Equal(t, http.StatusOK, code, "an append of 1 KB by another principal to another log: %s", body)
	}
}
