package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestTheCommandsThatDescribeAndList(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	sy := c.command(t)
	c.createLog(t, "orders", &api.Layout{SegmentBytes: 8 << 20})
	require.Subset(t, sy.json("log", "describe", "orders", "--timeout", "3m"), map[string]any{"entries": 0.0, "first_time": nil, "problem": ""})
	require.Equal(t, map[string]any{"cursors": []any{}, "cursor_count": 0.0}, sy.json("cursor", "list", "orders"))

	sy.with("a\nb\nc\n").ok("append", "orders", "--fence", "4")
	sy.ok("cursor", "set", "orders", "team.billing", "2")
	sy.ok("cursor", "set", "orders", "team.search", "1")
	sy.ok("cursor", "set", "orders", "backup", "3")
	sy.ok("trim", "orders", "--before", "1")
	require.Contains(t, sy.ok("log", "policy", "orders", "--retain-age", "1.5d"), "1d12h")

	d := sy.json("log", "describe", "orders", "--timeout", "3m")
	require.Subset(t, d, map[string]any{"trim_point": 1.0, "tail": 3.0, "entries": 2.0, "fence": 4.0, "cursor_count": 3.0})
	require.Subset(t, d["layout"], map[string]any{"protocol": "quorum", "replicas": 3.0, "segment_bytes": float64(8 << 20)})
	require.Subset(t, d["policy"], map[string]any{"retain_age_ms": 36 * 3600e3})
	require.Equal(t, sy.json("read", "orders", "--last", "1")["time"], d["last_time"])
	text := sy.ok("log", "describe", "orders", "--timeout", "3m", "--endpoints", c.Node("n2").Endpoint)
	for _, line := range []string{`entries: +2, from position 1 to before 3`, `size: +[1-9].*B`, `cursors: +3; the slowest is team.search, at 1`, `retain: +1d12h`} {
		require.Regexp(t, "(?m)^"+line+"$", text)
	}
	require.Contains(t, sy.fails("log", "describe", "nothing"), "switchyard log list")

	require.Regexp(t, `^CURSOR +POSITION +BEHIND\nteam.search +1 +2\nteam.billing +2 +1\nbackup +3 +0\n$`, sy.ok("cursor", "list", "orders", "--timeout", "3m"))
	require.Equal(t, []any{map[string]any{"name": "backup", "position": 3.0, "behind": 0.0}},
		sy.json("cursor", "list", "orders", "--prefix", "b", "--timeout", "3m")["cursors"])

	require.Len(t, sy.json("node", "list")["nodes"], 3)
	require.Regexp(t, `(?m)^n2 +\w+ +`+c.Node("n2").Endpoint, sy.ok("node", "list"))
}
