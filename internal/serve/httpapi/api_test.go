package httpapi_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/node"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// need returns the first of some programs that is installed. Only CI insists on one.
func need(t *testing.T, programs ...string) string {
	for _, program := range programs {
		if path, err := exec.LookPath(program); err == nil {
			return path
		}
	}
	if os.Getenv("CI") == "true" {
		t.Fatalf("%s is not installed", programs[0])
	}
	t.Skipf("install %s to run this test", programs[0])
	return ""
}

func TestARetryAtAnotherNodeLandsOnceAcrossTheLossOfTheSequencer(t *testing.T) {
	cluster, sites := start(t)
	sites["n1"].ok(t, "PUT /v1/logs/a", `{"nodes": ["n1"]}`)
	first := sites["n1"].ok(t, "POST /v1/logs/a/entries", `{"entries": ["", "<é>"]}`, "Idempotency-Key", "k")
	cluster.Kill("n1")
	assert.Equal(t, first, sites["n2"].ok(t, "POST /v1/logs/a/entries", `{"entries": ["", "<é>"]}`, "Idempotency-Key", "k"))
	const rest = `,"time":"[^"]+","fence":0,"generation":0,"batch_start":\d,"batch_end":\d}\n`
	assert.Regexp(t, `^\{"position":0,"text":""`+rest+`\{"position":1,"text":"<é>"`+rest+`$`, sites["n3"].ok(t, "GET /v1/logs/a/entries", ""))
}

func TestBadRequestsGetTypedErrorsAndAppendNothing(t *testing.T) {
	_, sites := start(t, switchyardtest.Configure(func(c *node.Config) { c.HTTPHosts = []string{"logs.example"} }))
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/a", "")
	const post, one = "POST /v1/logs/a/entries", `{"entries": ["x"]}`
	for _, c := range []struct {
		name, request, body string
		headers             []string
		status              int
		code                string
	}{
		{"not JSON", post, "x", nil, 400, "INVALID"},
		{"no entries", post, "{}", nil, 400, "INVALID"},
		{"two objects", post, one + one, nil, 400, "INVALID"},
		{"a null entry", post, `{"entries": [null]}`, nil, 400, "INVALID"},
		{"not UTF-8", post, "{\"entries\": [\"\xff\"]}", nil, 400, "INVALID"},
		{"half of a surrogate pair", post, `{"entries": ["cut \ud83d"]}`, nil, 400, "INVALID"},
		{"an empty key", post, one, []string{"Idempotency-Key", ""}, 400, "INVALID"},
		{"a condition that is given twice", post, `{"entries": ["x"], "expect_tail": 5, "expect_tail": null}`, nil, 400, "INVALID"},
		{"entries that are given twice", post, `{"entries": ["x"], "entries": ["y"]}`, nil, 400, "INVALID"},
		{"a misspelt condition", post, `{"entries": ["x"], "expect_tial": 5}`, nil, 400, "INVALID"},
		{"half a token", post, `{"entries": ["x"], "writer": "w"}`, nil, 400, "INVALID"},
		{"a gap in the sequence", post, `{"entries": ["x"], "writer": "w", "sequence": 3}`, nil, 409, "OUT_OF_SEQUENCE"},
		{"a large entry", post, `{"entries": ["` + strings.Repeat("x", api.MaxBatchBytes+1) + `"]}`, nil, 413, "TOO_LARGE"},
		{"many entries", post, `{"entries": [` + strings.Repeat(`"",`, api.MaxBatchEntries) + `""]}`, nil, 413, "TOO_LARGE"},
		{"a large body", post, strings.Repeat(" ", api.MaxMessageBytes) + one, nil, 413, "TOO_LARGE"},
		{"no such log", "GET /v1/logs/b/entries", "", nil, 404, "NO_SUCH_LOG"},
		{"no such call", "GET /v1/logs/a/swap", "", nil, 404, "INVALID"},
		{"no such protocol", "POST /v1/logs/a/swap", `{"protocol": "paxos"}`, nil, 400, "NO_SUCH_PROTOCOL"},
		{"no such node", "POST /v1/nodes/n9/retire", "", nil, 404, "NO_SUCH_NODE"},
		{"a retirement with a body", "POST /v1/nodes/n3/retire", `{"cancel": true}`, nil, 400, "INVALID"},
		{"made twice", "PUT /v1/logs/a", "", nil, 409, "LOG_EXISTS"},
		{"a bad position", "GET /v1/logs/a/entries?from=-1", "", nil, 400, "INVALID"},
		{"past the tail", "GET /v1/logs/a/entries?from=9", "", nil, 416, "PAST_TAIL"},
		{"another site's form", post, one, []string{"Origin", "http://evil.example"}, 403, "FORBIDDEN"},
		{"another site's script", post, one, []string{"Sec-Fetch-Site", "cross-site"}, 403, "FORBIDDEN"},
		{"a rebound name", post, one, []string{"Host", "evil.example", "Origin", "http://evil.example"}, 403, "FORBIDDEN"},
		{"a rebound name, reading", "GET /v1/logs/a/entries", "", []string{"Host", "evil.example:7401"}, 403, "FORBIDDEN"},
	} {
		status, answer := s.do(t, c.request, c.body, c.headers...)
		assert.Equal(t, c.status, status, c.name)
		assert.Equal(t, c.code, errorCode(t, answer), c.name)
	}
	assert.Contains(t, s.ok(t, "GET /v1/logs/a/tail", "", "Host", "logs.example:7401"), `"tail":0`)
}

// stall sends the head of an append and part of its body.
func stall(t *testing.T, s site, part string) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(string(s), "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	// This fails if the node has refused already.
	fmt.Fprintf(conn, "POST /v1/logs/a/entries HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", 4<<20, part)
	return conn
}

func TestSlowRequestsAreCutOffButAFollowerIsNot(t *testing.T) {
	_, sites := start(t)
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/a", "")
	follower, err := http.Get(string(s) + "/v1/logs/a/entries?follow=true")
	require.NoError(t, err)
	defer follower.Body.Close()

	var slow net.Conn
	for range 32 { // Together they announce more than the node would hold.
		slow = stall(t, s, `{"entries": [`)
	}
	s.ok(t, "POST /v1/logs/a/entries", `{"entries": ["before"]}`)
	response, err := http.ReadResponse(bufio.NewReader(slow), nil)
	require.NoError(t, err)
	assert.Equal(t, http.StatusTooManyRequests, response.StatusCode)
	s.ok(t, "POST /v1/logs/a/entries", `{"entries": ["after"]}`)

	lines := bufio.NewScanner(follower.Body)
	next := func() string {
		for lines.Scan() && lines.Text() == "" {
		}
		return lines.Text()
	}
	assert.Contains(t, next(), "before")
	assert.Contains(t, next(), "after")

	s.ok(t, "DELETE /v1/logs/a?confirmed=true&"+s.revision(t), "")
	assert.Equal(t, "NO_SUCH_LOG", errorCode(t, next()))
	assert.Empty(t, next())
	assert.ErrorIs(t, lines.Err(), io.ErrUnexpectedEOF, "a read that fails must not look complete")
}

func TestBodiesInHandAreBounded(t *testing.T) {
	_, sites := start(t)
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/a", "")
	var conns []net.Conn
	answers := make(chan string, 20)
	for range cap(answers) {
		conn := stall(t, s, strings.Repeat(" ", 4<<20-1))
		conns = append(conns, conn)
		go func() {
			answer, _ := io.ReadAll(conn)
			answers <- string(answer)
		}()
	}
	assert.Contains(t, <-answers, "overloaded")
	for _, conn := range conns {
		conn.Close()
	}
	eventually(t, func(t *assert.CollectT) {
		s.ok(t, "POST /v1/logs/a/entries", strings.Repeat(" ", 4<<20)+`{"entries": []}`)
	})
}

func TestALogsIDIsAlsoAStringWhichRequestsTake(t *testing.T) {
	_, sites := start(t)
	s := sites["n1"]
	s.ok(t, "PUT /v1/logs/a", "")
	var tail struct {
		Number json.Number `json:"log_id"`
		Text   string      `json:"log_id_str"`
	}
	assert.NoError(t, json.Unmarshal([]byte(s.ok(t, "GET /v1/logs/a/tail", "")), &tail))
	assert.Equal(t, tail.Number.String(), tail.Text)
	for _, id := range []string{tail.Text, `"` + tail.Text + `"`} {
		s.ok(t, "POST /v1/logs/a/entries", `{"entries": ["x"], "log_id": `+id+`}`, "Idempotency-Key", "k")
		s.ok(t, "PUT /v1/logs/a/cursors/c", `{"position": 0, "log_id": `+id+`}`)
	}
	for id, code := range map[string]string{`"7"`: "NO_SUCH_LOG", `"seven"`: "INVALID", `1e19`: "INVALID"} {
		_, answer := s.do(t, "POST /v1/logs/a/entries", `{"entries": ["x"], "log_id": `+id+`}`, "Idempotency-Key", "other")
		assert.Equal(t, code, errorCode(t, answer), id)
	}
}
