package httpapi_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/node"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// A site is the URL of a node's HTTP port.
type site string

func start(t *testing.T, options ...switchyardtest.Option) (*switchyardtest.Cluster, map[string]site) {
	t.Parallel()
	cluster, sites := switchyardtest.Start(t, options...), map[string]site{}
	for i, name := range cluster.Names() {
		sites[name] = site(fmt.Sprint("http://127.0.0.1:", netip.MustParseAddrPort(cluster.Endpoints()[i]).Port()+1))
	}
	for _, s := range sites { // Until then a node may pass over the nodes that a layout prefers.
		eventually(t, func(t *assert.CollectT) {
			assert.Equal(t, len(sites), strings.Count(s.ok(t, "GET /v1/status", ""), `"state":"up"`))
		})
	}
	return cluster, sites
}

// noFalseFailovers is for a test that counts segments or needs a node to stay the sequencer.
var noFalseFailovers = switchyardtest.Configure(func(c *node.Config) { c.LeastSilence = 5 * time.Second })

// do sends a request such as "GET /v1/status". Headers are names and values in turn.
func (s site) do(t require.TestingT, request, body string, headers ...string) (status int, answer string) {
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequest(method, string(s)+path, strings.NewReader(body))
	require.NoError(t, err)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	r.Host, r.Close = r.Header.Get("Host"), true
	response, err := http.DefaultClient.Do(r)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

func (s site) ok(t require.TestingT, request, body string, headers ...string) string {
	status, answer := s.do(t, request, body, headers...)
	require.Equal(t, http.StatusOK, status, "%s: %s", request, answer)
	return answer
}

func errorCode(t require.TestingT, answer string) string {
	var failure struct{ Error struct{ Code string } }
	require.NoError(t, json.Unmarshal([]byte(answer), &failure), answer)
	return failure.Error.Code
}

func eventually(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, time.Minute, 50*time.Millisecond)
}
