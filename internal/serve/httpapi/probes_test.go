package httpapi_test

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/serve/admission"
	"github.com/switchyard-log/switchyard/internal/serve/httpapi"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/node"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func (s site) fails(t *testing.T, probe, why string) {
	t.Helper()
	eventually(t, func(t *assert.CollectT) {
		status, answer := s.do(t, "GET "+probe, "")
		assert.Equal(t, http.StatusServiceUnavailable, status)
		assert.Contains(t, answer, why)
	})
}

func (s site) passes(t *testing.T, probes ...string) {
	t.Helper()
	for _, probe := range probes {
		eventually(t, func(t *assert.CollectT) { s.ok(t, "GET "+probe, "") })
	}
}

// A stubborn loglet can be asked for, but never gets as far as a segment.
type stubborn struct{ loglet.Loglet }

func (stubborn) Place(loglet.Request) (loglet.Placement, error) { return loglet.Placement{ID: 1}, nil }
func (stubborn) Prepare(*loop.Task, loglet.Placement) error     { return errors.New("not today") }
func (stubborn) Delete(*loop.Task, loglet.Placement) error      { return nil }

// withStubborn also tells of each node's loop.
func withStubborn(started func(node string, l *loop.Loop)) switchyardtest.Option {
	return switchyardtest.Configure(func(c *node.Config) {
		c.Loglets = map[string]func(*loop.Loop) loglet.Loglet{"stubborn": func(l *loop.Loop) loglet.Loglet {
			started(c.Name, l)
			return stubborn{}
		}}
	})
}

func TestAHungLoopFailsEveryProbeOfItsOwnNode(t *testing.T) {
	var first atomic.Pointer[loop.Loop]
	_, sites := start(t, withStubborn(func(node string, l *loop.Loop) {
		if node == "n1" {
			first.Store(l)
		}
	}))
	hang := make(chan struct{})
	release := sync.OnceFunc(func() { close(hang) })
	defer release()
	go first.Load().Soon(func() { <-hang })
	for _, probe := range []string{"/livez", "/readyz", "/healthz"} {
		sites["n1"].fails(t, probe, "has not turned")
	}
	sites["n2"].passes(t, "/livez", "/readyz")
	sites["n2"].fails(t, "/healthz", "node n1 has been down")
	assert.Contains(t, sites["n1"].ok(t, "GET /metrics", ""), "\nswitchyard_stuck 1\n")
	release()
	sites["n1"].passes(t, "/livez", "/readyz", "/healthz")
}

func TestAHalfDoneSwapIsUnhealthyButRestartsNothing(t *testing.T) {
	_, sites := start(t, withStubborn(func(string, *loop.Loop) {}))
	sites["n1"].ok(t, "PUT /v1/logs/a", "")
	go http.Post(string(sites["n1"])+"/v1/logs/a/swap", "", strings.NewReader(`{"protocol": "stubborn"}`)) // It waits in vain.
	for _, s := range sites {
		s.fails(t, "/healthz", "has not finished its swap to stubborn")
		s.passes(t, "/livez", "/readyz")
	}
	sites["n1"].ok(t, "POST /v1/logs/a/swap", `{"protocol": "quorum"}`)
	sites["n2"].passes(t, "/healthz")
}

func TestAStuckReaderIsUnhealthyUntilItGetsPast(t *testing.T) {
	cluster, sites := start(t, switchyardtest.Nodes(4))
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/a?confirmed=true", `{"replicas": 1, "nodes": ["n4", "n2"]}`)
	s.ok(t, "POST /v1/logs/a/entries", `{"entries": ["only on n4"]}`)
	s.ok(t, "POST /v1/logs/a/swap", `{"nodes": ["n2", "n3"]}`)
	cluster.Kill("n4")
	s.fails(t, "/healthz", "node n4 has been down")

	response, err := http.Get(string(s) + "/v1/logs/a/entries")
	require.NoError(t, err)
	answer, err := io.ReadAll(response.Body)
	require.Error(t, err, "%s%s", answer, s.ok(t, "GET /v1/logs/a/chain", ""))
	s.fails(t, "/healthz", `cannot read log "a" at position 0`)
	assert.Contains(t, sites["n2"].ok(t, "GET /v1/status", ""), "n1 cannot read log")
	s.passes(t, "/livez", "/readyz")

	cluster.Restart("n4")
	assert.Contains(t, s.ok(t, "GET /v1/logs/a/entries", ""), "only on n4")
	assert.NotContains(t, s.ok(t, "GET /v1/status", ""), "cannot read log")
	s.ok(t, "POST /v1/logs/a/swap", `{"replicas": 3}`)
	s.passes(t, "/healthz")
}

func TestANodeThatReachesNoOtherIsAliveButNotReady(t *testing.T) {
	cluster, sites := start(t)
	sites["n1"].ok(t, "PUT /v1/logs/a", `{"nodes": ["n2"]}`)
	cluster.Kill("n2", "n3")
	sites["n1"].fails(t, "/readyz", "reaches no other")
	sites["n1"].fails(t, "/healthz", "has needed a new segment")
	sites["n1"].passes(t, "/livez")
}

// A balancer tries another node after 503, and not after 429.
func TestANodeThatIsStartingSendsCallersElsewhere(t *testing.T) {
	site, answer := httpapi.New(httpapi.Config{Gate: new(admission.Gate), Logger: slog.New(slog.DiscardHandler)}), httptest.NewRecorder()
	site.Server().Handler.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "http://localhost/v1/logs", nil))
	require.Equal(t, http.StatusServiceUnavailable, answer.Code)
	require.Contains(t, answer.Body.String(), "is starting")
}
