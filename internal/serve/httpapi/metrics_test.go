package httpapi_test

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/VictoriaMetrics/metricsql"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"sigs.k8s.io/yaml"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// reports waits until the node has each of some lines among its metrics.
func (s site) reports(t *testing.T, lines ...string) {
	t.Helper()
	eventually(t, func(t *assert.CollectT) {
		metrics := s.ok(t, "GET /metrics", "")
		for _, line := range lines {
			assert.True(t, strings.Contains(metrics, "\nswitchyard_"+line+"\n"), line)
		}
	})
}

func (s site) follow(t *testing.T, log string) (stop func() error) {
	response, err := http.Get(fmt.Sprintf("%s/v1/logs/%s/entries?follow=true", s, log))
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return response.Body.Close
}

func TestMetricsCountWhatHappened(t *testing.T) {
	cluster, sites := start(t, switchyardtest.Nodes(4), noFalseFailovers)
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/a", `{"nodes": ["n1", "n2", "n4"]}`)
	stop := s.follow(t, "a")
	// The Go client would open more connections, or leave, if the node were slow.
	c, err := grpc.NewClient(cluster.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	_, err = api.NewLogClient(c).Tail(t.Context(), &api.TailRequest{Log: "a"})
	require.NoError(t, err)
	s.ok(t, "POST /v1/logs/a/entries", `{"entries": ["x", "y", "z"]}`)
	s.do(t, "POST /v1/logs/a/entries", `{"entries": ["x"], "expect_tail": 0}`)
	s.ok(t, "PUT /v1/logs/a/cursors/c", `{"position": 1}`)
	s.reports(t, `appends_total{outcome="acknowledged"} 1`, `appends_total{outcome="rejected"} 1`, `append_entries_total 3`,
		`append_latency_seconds_count 2`, `read_entries_total 3`, `readers 1`, `connections 1`, `log_reader_position{log="a"} 3`,
		`log_tail{log="a",protocol="quorum"} 3`, `log_cursor_lag_entries{log="a"} 2`)
	assert.NotContains(t, sites["n2"].ok(t, "GET /metrics", ""), `log="a"`, "a log must not cost series on every node")

	require.NoError(t, stop())
	require.NoError(t, c.Close())
	s.ok(t, "POST /v1/logs/a/swap", `{"nodes": ["n1", "n2", "n4"]}`)
	s.reports(t, `readers 0`, `connections 0`, `handover_pause_seconds_count{reason="swap"} 1`)
	cluster.Shutdown("n4")
	s.reports(t, `handover_pause_seconds_count{reason="stopping"} 1`, `peers{state="down"} 1`, `under_replicated_segments 2`)

	s.ok(t, "POST /v1/nodes/n4/retire", "")
	s.reports(t, `under_replicated_segments 0`, `under_replicated_bytes 0`, `moving_segments 0`, `peers{state="down"} 0`)
	var all string
	for _, name := range []string{"n1", "n2", "n3"} {
		all += sites[name].ok(t, "GET /metrics", "")
	}
	assert.Regexp(t, `\nswitchyard_copied_bytes_total [1-9]`, all)
}

func load(t *testing.T, path string, unmarshal func([]byte, any, ...yaml.JSONOpt) error, into any) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, unmarshal(text, into), path)
}

func TestTheAlertsGrafanaAndTheDocumentNameMetricsThatExist(t *testing.T) {
	cluster, sites := start(t)
	require.NoError(t, cluster.Client().CreateStandby(t.Context(), "spare", &api.Source{Log: "a", LogId: 1}, &api.Layout{Nodes: []string{"n1"}}))
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/compressed", `{"nodes": ["n1"], "compress": "zstd"}`)
	_, err := cluster.Client().Log("compressed").Append(t.Context(), make([]byte, 1<<16))
	require.NoError(t, err)
	s.ok(t, "PUT /v1/logs/a", `{"nodes": ["n1"]}`)
	s.ok(t, "PUT /v1/logs/a/cursors/c", "")
	s.ok(t, "PUT /v1/quotas/a", `{"bytes_per_second": 1000000, "stored_bytes": 1000000}`)
	s.follow(t, "a")
	s.reports(t, `log_cursor_lag_entries{log="a"} 0`, `log_reader_position{log="a"} 0`) // Both may appear after their calls have been answered.
	metrics := s.ok(t, "GET /metrics", "")
	problems, err := promlint.New(strings.NewReader(metrics)).Lint()
	require.NoError(t, err)
	assert.Empty(t, problems)

	var alerts struct {
		Groups []struct {
			Name  string
			Rules []struct {
				Alert, Expr         string
				For                 model.Duration
				Labels, Annotations map[string]string
			}
		}
	}
	var grafana struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	load(t, "../../../deploy/prometheus/alerts.yaml", yaml.UnmarshalStrict, &alerts)
	load(t, "../../../deploy/grafana/switchyard.json", yaml.Unmarshal, &grafana)
	require.NotEmpty(t, grafana.Panels)
	var queries []string
	for _, rule := range alerts.Groups[0].Rules {
		queries = append(queries, rule.Expr)
	}
	for _, panel := range grafana.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	for _, query := range queries {
		expression, err := metricsql.Parse(query)
		require.NoError(t, err, query)
		metricsql.VisitAll(expression, func(e metricsql.Expr) {
			if selector, ok := e.(*metricsql.MetricExpr); ok {
				assert.True(t, selects(selector.LabelFilterss[0], metrics), "%s finds nothing", selector.AppendString(nil))
			}
		})
	}

	document, err := os.ReadFile("../../../docs/monitoring.md")
	require.NoError(t, err)
	assert.ElementsMatch(t, matches(`# TYPE (switchyard_\w+)`, metrics), matches("`(switchyard_\\w+)`", string(document)))
}

// selects reports whether a metric's name and labels find a series. Prometheus itself adds up and job.
func selects(filters []metricsql.LabelFilter, metrics string) bool {
	pattern := "(?m)^" + filters[0].Value + `\b`
	for _, f := range filters[1:] {
		if f.Label != "job" {
			pattern += fmt.Sprintf(".*%s=%q", f.Label, f.Value)
		}
	}
	return filters[0].Value == "up" || regexp.MustCompile(pattern).MatchString(metrics)
}

func matches(pattern, text string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}
