package e2e

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// A command runs the binary as a script would.
type command struct {
	t         *testing.T
	endpoints []string
	stdin     string
	// binary is by default this tree's.
	binary string
	// unbounded lets the command run until the test ends.
	unbounded bool
}

func (c *cluster) command(t *testing.T) command { return command{t: t, endpoints: c.Endpoints()} }

func (c command) with(stdin string) command {
	c.stdin = stdin
	return c
}

// of returns the command of another build.
func (c command) of(binary string) command {
	c.binary = binary
	return c
}

func (c command) lasting() command {
	c.unbounded = true
	return c
}

func (c command) prepare(args []string) *exec.Cmd {
	if c.binary == "" {
		c.binary = localtest.Binary(c.t)
	}
	ctx := c.t.Context()
	if !c.unbounded {
		ctx = bounded(c.t)
	}
	cmd := exec.CommandContext(ctx, c.binary, args...)
	// A binary with the race detector would otherwise sleep for a second as it exits.
	cmd.Env = append(os.Environ(), "SWITCHYARD_ENDPOINTS="+strings.Join(c.endpoints, ","), "GORACE=atexit_sleep_ms=0")
	return cmd
}

func (c command) run(args []string) (stdout, stderr string, exitCode int) {
	c.t.Helper()
	var out, errs strings.Builder
	cmd := c.prepare(args)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(c.stdin), &out, &errs
	require.NoError(c.t, cmd.Start())
	_ = cmd.Wait() // the exit code says it all
	return out.String(), errs.String(), cmd.ProcessState.ExitCode()
}

// ok returns the output of a command that must succeed.
func (c command) ok(args ...string) string {
	c.t.Helper()
	stdout, stderr, exitCode := c.run(args)
	require.Zero(c.t, exitCode, "%v: %s", args, stderr)
	require.Empty(c.t, copyProgress.ReplaceAllString(stderr, ""))
	return stdout
}

// json returns the object that a command prints with --json.
func (c command) json(args ...string) (object map[string]any) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.ok(append(args, "--json")...)), &object))
	return object
}

// fails returns the one line of a command that must fail and print nothing else.
func (c command) fails(args ...string) string {
	c.t.Helper()
	stdout, stderr, exitCode := c.run(args)
	require.Equal(c.t, 1, exitCode, "%v: %s%s", args, stdout, stderr)
	require.Empty(c.t, stdout)
	require.Regexp(c.t, `^switchyard.*: .+\n$`, stderr)
	return stderr
}

// dies returns the last line of a server that must fail.
func (c command) dies(args ...string) string {
	c.t.Helper()
	_, stderr, exitCode := c.run(args)
	require.Equal(c.t, 1, exitCode, "%v: %s", args, stderr)
	lines := strings.Split(strings.TrimSpace(stderr), "\n")
	return lines[len(lines)-1]
}

// A job is a command in the background.
type job struct {
	t      *testing.T
	cmd    *exec.Cmd
	stdin  io.WriteCloser
	stdout *bufio.Scanner
	stderr strings.Builder
}

func (c command) start(args ...string) *job {
	c.t.Helper()
	j := &job{t: c.t, cmd: c.prepare(args)}
	j.cmd.Stderr = &j.stderr
	stdout, err := j.cmd.StdoutPipe()
	require.NoError(c.t, err)
	j.stdout = bufio.NewScanner(stdout)
	j.stdin, err = j.cmd.StdinPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, j.cmd.Start())
	c.t.Cleanup(func() { j.wait() }) // the end of the test has killed it
	return j
}

func (j *job) send(line string) {
	j.t.Helper()
	_, err := io.WriteString(j.stdin, line+"\n")
	require.NoError(j.t, err)
}

// next waits for the next line of output.
func (j *job) next() string {
	j.t.Helper()
	if !j.stdout.Scan() {
		j.t.Fatalf("%v ended early, with code %d: %s", j.cmd.Args, j.wait(), &j.stderr)
	}
	return j.stdout.Text()
}

// skipTo waits for a line of output that has the given text.
func (j *job) skipTo(text string) {
	j.t.Helper()
	for !strings.Contains(j.next(), text) {
	}
}

// wait returns the exit code.
func (j *job) wait() int {
	_ = j.cmd.Wait()
	return j.cmd.ProcessState.ExitCode()
}

func (j *job) interrupt() int {
	require.NoError(j.t, j.cmd.Process.Signal(os.Interrupt))
	return j.wait()
}

// copyProgress is what a copy of a log prints on standard error if it takes more than two seconds.
var copyProgress = regexp.MustCompile(`(?m)^\[[#-]+\] at position \d+, \d+ entries left, .*\n`)
