package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

func TestTheCommandsThroughALogsLife(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	sy := c.command(t)

	require.Equal(t, map[string]any{"logs": []any{}}, sy.json("log", "list"))
	sy.ok("log", "create", "orders", "--protocol", "etcd")
	require.Contains(t, sy.fails("log", "create", "orders"), "exists")
	require.Regexp(t, `(?m)^orders +etcd +n\d `, sy.ok("log", "list"))
	require.Subset(t, sy.json("tail", "orders"), map[string]any{"tail": 0.0})
	require.Empty(t, sy.ok("read", "orders"))

	require.Equal(t, "0\n1\n2\n", sy.with("a\n\nc").ok("append", "orders"))
	require.Contains(t, sy.ok("swap", "orders", "--to", "quorum"), "quorum from position 3")
	require.Equal(t, `{"position":3}`+"\n", sy.with("\xff\n").ok("append", "orders", "--json"))
	require.Equal(t, "4\n", sy.ok("tail", "orders"))
	require.Equal(t, "a\n\nc\n\xff\n", sy.ok("read", "orders"))
	require.Equal(t, "\nc\n", sy.ok("read", "orders", "--from", "1", "--to", "3"))
	require.Empty(t, sy.ok("read", "orders", "--to", "0"))
	require.Regexp(t, `^\{"position":2,"text":"c","time":"[^"]+","fence":0,"generation":0,"batch_start":2,"batch_end":3}\n`+
		`\{"position":3,"base64":"/w==","time":"[^"]+","fence":0,"generation":0,"batch_start":3,"batch_end":4}\n$`, sy.ok("read", "orders", "--from", "2", "--json"))

	segments := sy.json("chain", "orders")["segments"].([]any)
	require.Subset(t, segments[0], map[string]any{"start": 0.0, "protocol": "etcd"})
	open := segments[len(segments)-1].(map[string]any)
	require.Subset(t, open, map[string]any{"end": nil, "protocol": "quorum"})
	require.ElementsMatch(t, []any{"n1", "n2", "n3"}, open["nodes"])
	require.Contains(t, open["nodes"], open["sequencer"])
	require.Regexp(t, `(?m)^\d+ +[34] +open +quorum +n\d `, sy.ok("chain", "orders"))

	await(t, "the cluster is healthy", func() bool { return sy.json("status")["healthy"] == true })
	status := sy.json("status")
	require.Equal(t, 0.0, status["under_replicated_segments"])
	require.Contains(t, open["nodes"], status["metadata_leader"])
	require.Regexp(t, `(?m)^n2 +up +`+c.Node("n2").Endpoint, sy.ok("status"))

	sy.ok("cursor", "set", "orders", "backup", "1")
	require.Contains(t, sy.ok("trim", "orders", "--before", "2"), "a cursor holds back")
	require.Subset(t, sy.json("chain", "orders"), map[string]any{"trim_point": 1.0, "cursors": map[string]any{"backup": 1.0}})
	sy.ok("cursor", "delete", "orders", "backup")
	await(t, "every node has heard of the rest of the trim", func() bool {
		for _, endpoint := range c.Endpoints() {
			stdout, stderr, exitCode := sy.run([]string{"read", "orders", "--endpoints", endpoint})
			if strings.Contains(stderr, `position 1 of log "orders" is trimmed; the trim point is 2`) {
				return false // The trim has overtaken a read that began at the old trim point.
			}
			require.Zero(t, exitCode, stderr)
			require.Empty(t, stderr)
			if stdout != "c\n\xff\n" {
				return false
			}
		}
		return true
	})
	require.Regexp(t, `trim.*\b2\b`, sy.fails("read", "orders", "--from", "0"))
	require.Regexp(t, `tail.*\b4\b`, sy.fails("trim", "orders", "--before", "9"))
	require.Contains(t, sy.fails("swap", "orders", "--to", "pigeon"), "pigeon")
	require.Contains(t, sy.ok("--json", "tail", "orders"), `"tail": 4`)
	require.Contains(t, sy.ok("--json", "log", "list"), `"name": "orders"`)

	completions, _, _ := sy.run([]string{"__complete", "read", "--timeout", "1m", "or"})
	require.Equal(t, "orders\n:4\n", completions)

	sy.ok("log", "delete", "orders", "--yes")
	require.Contains(t, sy.fails("chain", "orders"), "switchyard log list")
	require.Contains(t, sy.with("x").fails("append", "nothing"), "switchyard log list")
	sy.ok("log", "create", "orders")
	require.Equal(t, "0\n", sy.with("anew").ok("append", "orders"))
	require.Equal(t, "anew\n", sy.ok("read", "orders"))

	c.Node("n3").Kill()
	await(t, "status reports the loss", func() bool { return sy.json("status")["healthy"] == false })
	require.Contains(t, sy.fails("status", "--wait", "--timeout", "3s"), "still not healthy")
	require.NoError(t, c.Node("n3").Start())
	require.Equal(t, true, sy.json("status", "--wait", "--timeout", "2m")["healthy"])
}

func TestTheAppendCommand(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	run := func(name string, test func(t *testing.T, sy command, log string)) {
		t.Run(name, func(t *testing.T) {
			c.createLog(t, name, nil)
			test(t, c.command(t), name)
		})
	}

	run("tokens", func(t *testing.T, sy command, log string) {
		require.Equal(t, "0\n1\n", sy.with("a\nb\n").ok("append", log, "--writer", "w"))
		require.Equal(t, "2\n", sy.with("other\n").ok("append", log))
		require.Equal(t, "0\n1\n3\n", sy.with("a\nb\nc\n").ok("append", log, "--writer", "w"))
		require.Equal(t, "1\n", sy.with("b\n").ok("append", log, "--writer", "w", "--sequence", "1"))
		require.Contains(t, sy.with("B\n").fails("append", log, "--writer", "w", "--sequence", "1"), "line 1")
		require.Equal(t, "a\nb\nother\nc\n", sy.ok("read", log))
	})

	run("a-name-used-for-another-input", func(t *testing.T, sy command, log string) {
		require.Equal(t, "0\n1\n", sy.with("a\nb\n").ok("append", log, "--writer", "w"))
		require.Contains(t, sy.with("A\nB\nC\nD\n").fails("append", log, "--writer", "w"), "line 1")
		require.Equal(t, "2\n", sy.with("end").ok("append", log))
	})

	run("an-empty-name", func(t *testing.T, sy command, log string) {
		require.Contains(t, sy.with("a").fails("append", log, "--writer", ""), "--writer")
	})

	run("a-long-input-twice", func(t *testing.T, sy command, log string) {
		var lines strings.Builder
		for i := range 3 * api.MaxUnanswered {
			fmt.Fprintln(&lines, i) // which is also the line's position
		}
		sy = sy.with(lines.String())
		first := strings.Fields(sy.ok("append", log, "--writer", "w"))
		requireEntries(t, strings.Fields(lines.String()), first, "the positions")
		again := strings.Fields(sy.ok("append", log, "--writer", "w"))
		require.Equal(t, len(first), len(again))
		for i, position := range again {
			require.Contains(t, []string{"-", first[i]}, position)
		}
		requireEntries(t, first, strings.Fields(sy.ok("read", log)), "the log")
	})

	run("expect-tail", func(t *testing.T, sy command, log string) {
		require.Equal(t, "0\n1\n", sy.with("a\nb\n").ok("append", log, "--expect-tail", "0"))
		// The second of these lines expects the true tail, and must not land.
		require.Regexp(t, `line 1.*\b2\b`, sy.with("x\ny\n").fails("append", log, "--expect-tail", "1"))
		require.Equal(t, "2\n3\n", sy.with("c\nd\n").ok("append", log, "--expect-tail", "2", "--atomic"))
		require.Equal(t, "a\nb\nc\nd\n", sy.ok("read", log))
	})

	run("fence", func(t *testing.T, sy command, log string) {
		require.Equal(t, "0\n", sy.with("old").ok("append", log, "--fence", "1"))
		require.Empty(t, sy.ok("append", log, "--fence", "2", "--atomic"))
		require.Contains(t, sy.json("swap", log)["segment"], "start")
		require.Contains(t, sy.with("deposed").fails("append", log, "--fence", "1"), "fence")
		require.Equal(t, "1\n", sy.with("new").ok("append", log, "--fence", "2"))
	})

	run("the-limit", func(t *testing.T, sy command, log string) {
		longest := strings.Repeat("x", api.MaxBatchBytes) + "\n"
		stdout, stderr, exitCode := sy.with(longest + "x" + longest + "never\n").run([]string{"append", log})
		require.Equal(t, []any{"0\n", 1}, []any{stdout, exitCode})
		require.Contains(t, stderr, "line 2 is too large")
		require.Contains(t, sy.with("x\n"+longest).fails("append", log, "--atomic"), "too large")
		require.True(t, sy.ok("read", log) == longest)
	})
}

func TestTimeoutBoundsALackOfProgressAndNotAQuietStream(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	c := start(t, small)
	c.createLog(t, "orders", nil)
	sy := c.command(t)
	appender := sy.start("append", "orders", "--timeout", timeout.String())
	follower := sy.start("read", "orders", "--follow", "--timeout", timeout.String())
	interrupted := sy.start("read", "orders", "--follow")

	appender.send("a")
	require.Equal(t, []string{"0", "a", "a"}, []string{appender.next(), follower.next(), interrupted.next()})
	require.Zero(t, interrupted.interrupt())
	time.Sleep(timeout + time.Second) // the quiet is what is under test
	appender.send("b")
	require.Equal(t, []string{"1", "b"}, []string{appender.next(), follower.next()})

	c.Kill()
	appender.send("c")
	require.Equal(t, 1, appender.wait())
	require.Contains(t, appender.stderr.String(), "lines from 3 on may or may not have landed")
	require.Equal(t, 1, follower.wait())
	require.Contains(t, follower.stderr.String(), "gave up after 5s")
}

func TestAMistakeGetsOneHelpfulLine(t *testing.T) {
	t.Parallel()
	nowhere := fmt.Sprint("127.0.0.1:", localtest.Ports(t))
	sy := command{t: t, endpoints: []string{nowhere}, stdin: "x\n"}
	for args, want := range map[string]string{
		"tial":                          "Did you mean this? tail",
		"log craete orders":             `unexpected argument "craete"`,
		"tail":                          "LOG is missing",
		"tail orders --jsno":            "switchyard tail --help",
		"trim orders":                   "[before cancel] is required",
		"cursor set orders backup ten":  `"ten" is not a position`,
		"append orders --sequence 1":    "--sequence needs --writer",
		"status --endpoints localhost":  "host:port",
		"status --timeout 100ms":        "check that a cluster runs at " + nowhere,
		"read orders --timeout 100ms":   "check that a cluster runs at " + nowhere,
		"append orders --timeout 100ms": "check that a cluster runs at " + nowhere,
	} {
		require.Contains(t, sy.fails(strings.Fields(args)...), want)
	}
}

func TestEndpointsMayHaveSpacesAfterTheirCommas(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "orders", nil, "first")
	c.Nodes()[0].Kill()
	require.Equal(t, "1\n", c.command(t).ok("tail", "orders", "--endpoints", strings.Join(c.Endpoints(), ", ")))
}
