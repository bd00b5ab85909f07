package conformance

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/logcopy"
)

// patience bounds every wait. It tells stuck from slow, and is no claim of speed.
const patience = time.Minute

// A driver starts a program that speaks the protocol of README.md, until the test ends.
type driver func(t *testing.T) (commands io.Writer, answers io.Reader)

// A session is one case's use of one client, on a log of its own.
type session struct {
	t       *testing.T
	ctx     context.Context
	cluster *localcluster.Cluster
	proxy   *proxy
	// admin and log are the suite's own, and do not pass the proxy.
	admin *client.Client
	log   *client.Log

	commands   io.Writer
	answers    chan string
	transcript []string
	// stuckAfter bounds the waits that only a client which leaves its node can end.
	stuckAfter time.Duration
}

// A verdict is what a client did wrong. The suite's own failures go to the test instead, and so never count as catching a client.
type verdict struct {
	stuck bool
	text  string
}

var logs atomic.Int64

func newSession(t *testing.T, cluster *localcluster.Cluster, start driver) *session {
	s := &session{t: t, cluster: cluster, proxy: newProxy(t, cluster.Endpoints()), answers: make(chan string, 64), stuckAfter: patience}
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	t.Cleanup(cancel)
	s.ctx, s.admin = ctx, must(client.Dial(cluster.Endpoints(), cluster.ClientOptions()...))(t)
	t.Cleanup(func() { s.admin.Close() })
	s.log = s.admin.Log(fmt.Sprint("log-", logs.Add(1)))

	var answers io.Reader
	s.commands, answers = start(t)
	go func() {
		defer close(s.answers)
		for lines := bufio.NewScanner(answers); lines.Scan(); {
			s.answers <- lines.Text()
		}
	}()
	return s
}

// judge runs a case, and returns nil if the client passes.
func (s *session) judge(c testCase) (v *verdict) {
	defer func() {
		if caught := recover(); caught != nil {
			if v, _ = caught.(*verdict); v == nil {
				panic(caught)
			}
		}
	}()
	require.NoError(s.t, s.admin.CreateLog(s.ctx, s.log.Name(), c.layout, client.Confirmed))
	connect := "connect log=" + s.log.Name() + " endpoints=" + strings.Join(s.proxy.endpoints, ",")
	if m := s.cluster.Manifest(); m.CA != "" {
		connect += " ca=" + m.CA + " access_token_file=" + m.AccessTokenFile
	}
	s.do(connect, "ok")
	c.run(s)
	return nil
}

func (s *session) fail(stuck bool, format string, args ...any) {
	panic(&verdict{stuck, fmt.Sprintf(format, args...) + ", after:\n" + strings.Join(s.transcript, "\n")})
}

func (s *session) note(line string) {
	s.transcript = append(s.transcript, fmt.Sprintf("%.200s", strings.ReplaceAll(line, padding, "...")))
}

// begin gives a command without waiting for its answer.
func (s *session) begin(command string) {
	s.note("> " + command)
	if _, err := io.WriteString(s.commands, command+"\n"); err != nil {
		s.fail(false, "the driver takes no commands: %v", err)
	}
}

// expect returns the words of the next answer, which must begin with those of one that is allowed.
func (s *session) expect(allowed ...string) []string {
	return s.expectWithin(patience, allowed...)
}

func (s *session) expectWithin(limit time.Duration, allowed ...string) []string {
	select {
	case answer, open := <-s.answers:
		if !open {
			s.fail(false, "the driver has ended")
		}
		s.note("< " + answer)
		if !slices.ContainsFunc(allowed, func(start string) bool { return strings.HasPrefix(answer+" ", start+" ") }) {
			s.fail(false, "the last answer should be one of %.80q", allowed)
		}
		return strings.Fields(answer)
	case <-time.After(limit):
		s.fail(true, "no answer came in %v", limit)
		return nil
	}
}

func (s *session) do(command string, allowed ...string) []string {
	s.begin(command)
	return s.expect(allowed...)
}

// send queues batches, each given by its arguments.
func (s *session) send(batches ...string) {
	for _, batch := range batches {
		s.do("send "+batch, "ok")
	}
}

// answered checks the answers to the oldest sends.
func (s *session) answered(answers ...string) {
	for _, answer := range answers {
		s.do("answer", answer)
	}
}

// reads checks the reader's next entries.
func (s *session) reads(from int, entries ...string) {
	for i, entry := range entries {
		s.do("next", fmt.Sprintf("ok %d %s", from+i, entry))
	}
}

// awaitClient waits for something that the client must do.
func (s *session) awaitClient(limit time.Duration, what string, done func() bool) {
	if !poll(limit, done) {
		s.fail(true, "the client should %s", what)
	}
	s.note("(the client did " + what + ")")
}

// awaitCluster waits for something that no client has a part in.
func (s *session) awaitCluster(what string, done func() bool) {
	require.True(s.t, poll(patience, done), "gave up waiting until %s", what)
}

func poll(limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// loseAnswer brings the proxy down when the commands have taken effect, before the client can hear of that. It stays down.
func (s *session) loseAnswer(tookEffect func() bool, commands func()) {
	s.proxy.downOnce(tookEffect)
	commands()
	s.awaitClient(patience, "make the request whose answer is lost", s.proxy.wentDown)
}

// landed reports whether the log has an entry at a position.
func (s *session) landed(position uint64) func() bool {
	return func() bool {
		tail, _ := s.log.Tail(s.ctx) // It fails only once the test has ended.
		return tail > position
	}
}

// others appends a batch as another client would.
func (s *session) others(entries ...string) {
	must(s.log.Append(s.ctx, toBytes(entries)...))(s.t)
	s.note(fmt.Sprintf("(another client appended %q)", entries))
}

// holds checks all that the log has.
func (s *session) holds(want ...string) {
	if got := s.entries(); !slices.Equal(got, want) {
		s.fail(false, "the log should hold %.20q, and holds %.20q", want, got)
	}
}

func (s *session) entries() (entries []string) {
	for entry, err := range s.log.Read(s.ctx) {
		require.NoError(s.t, err)
		entries = append(entries, string(entry.Data))
	}
	return entries
}

// remake deletes the log, and makes another of its name.
func (s *session) remake() {
	require.NoError(s.t, s.admin.DeleteLog(s.ctx, s.log.Name()))
	require.NoError(s.t, s.admin.CreateLog(s.ctx, s.log.Name(), nil))
	s.log = s.log.Only(0)
	s.note("(the log was deleted and made again)")
}

// replaceByCopy backs the log up, deletes it, and restores it under its name.
func (s *session) replaceByCopy() {
	store := blob.Directory(s.t.TempDir())
	run := func(source logcopy.Source, target logcopy.Target) {
		copier := logcopy.Copier{Source: source, Target: target, Timeout: patience, OnProgress: func(logcopy.Progress) {}, OnWarning: func(error) {}}
		must(copier.Run(s.ctx))(s.t)
	}
	run(&logcopy.Log{Client: s.admin, Name: s.log.Name()}, &logcopy.Backup{Store: store})
	require.NoError(s.t, s.admin.DeleteLog(s.ctx, s.log.Name()))
	run(&logcopy.Backup{Store: store}, &logcopy.Log{Client: s.admin, Name: s.log.Name()})
	s.log = s.log.Only(0)
	id := must(s.log.Bounds(s.ctx))(s.t).LogId
	s.awaitCluster("every node has heard of the copy", func() bool {
		return s.everyNode(func(b *api.TailResponse) bool { return b.Copy != nil && b.LogId == id })
	})
	s.note("(the log was replaced by a copy)")
}

func (s *session) swap(layout *api.Layout) { must(s.log.Swap(s.ctx, layout))(s.t) }

var padding = strings.Repeat(".", largeBytes)

// large is an entry that the proxy can see.
func large(entry string) string { return entry + padding }

func toBytes(entries []string) (converted [][]byte) {
	for _, entry := range entries {
		converted = append(converted, []byte(entry))
	}
	return converted
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		require.NoError(t, err)
		return value
	}
}
