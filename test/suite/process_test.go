package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func runOne(t *testing.T, j *job, hungAfter time.Duration) (result, string) {
	r, err := newRunner(t.TempDir(), hungAfter, true)
	require.NoError(t, err)
	defer r.close()
	j.name, j.tiers, j.class, j.dir = "a job", full, ordinary, "."
	res := r.run(t.Context(), j)
	output, err := os.ReadFile(res.log)
	require.NoError(t, err)
	return res, string(output)
}

// subject is a job that runs TestSubject.
func subject(behavior string) *job {
	return &job{test: "TestSubject", env: []string{"SUITE_SUBJECT=" + behavior}, command: []string{os.Args[0], "-test.v", "-test.run=^TestSubject$"}}
}

// TestSubject misbehaves on request. Run by itself, it checks that each way of ending gets its verdict.
func TestSubject(t *testing.T) {
	switch os.Getenv("SUITE_SUBJECT") {
	case "pass":
	case "fail":
		t.Fail()
	case "skip":
		t.SkipNow()
	case "exit":
		syscall.Exit(0)
	case "hang":
		time.Sleep(time.Hour)
	case "litter":
		child := exec.Command("sleep", "3600")
		child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		require.NoError(t, child.Start())
		t.Logf("session %d.", os.Getpid())
	default:
		for behavior, want := range map[string]verdict{"pass": passed, "fail": failed, "skip": skipped, "exit": failed} {
			res, output := runOne(t, subject(behavior), time.Minute)
			require.Equal(t, want, res.verdict, "%s: %s", behavior, output)
		}
	}
}

func TestAScriptsStatusIsItsVerdict(t *testing.T) {
	for status, want := range map[string]verdict{"0": passed, "1": failed, "77": skipped} {
		res, _ := runOne(t, &job{command: []string{"sh", "-c", "exit " + status}}, time.Minute)
		require.Equal(t, want, res.verdict, status)
	}
}

func TestAJobThatHangsIsEndedWithItsStacks(t *testing.T) {
	j := subject("hang")
	j.test = "" // As in another language, it gets no timeout of its own.
	res, output := runOne(t, j, 5*time.Second)
	require.Equal(t, failed, res.verdict)
	require.Contains(t, res.why, "hung")
	require.Contains(t, output, "TestSubject(")
}

func TestAJobLeavesNoProcessBehind(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("this needs /proc")
	}
	res, output := runOne(t, subject("litter"), time.Minute)
	require.Equal(t, passed, res.verdict, output)
	_, id, _ := strings.Cut(output, "session ")
	id, _, _ = strings.Cut(id, ".")
	leader, err := strconv.Atoi(id)
	require.NoError(t, err)
	require.Empty(t, session(leader).members())
}

func TestMeasuringDropsOnlyTheRowsOfJobsThatAreGone(t *testing.T) {
	path, old, took := filepath.Join(t.TempDir(), "costs"), cost{9, 1, 100, 5, true}, cost{50, 2, 900, 7, true}
	require.NoError(t, writeCosts(path, []*job{
		{name: "not run"},
		{name: "failed", result: &result{verdict: failed, took: took}},
		{name: "has grown", result: &result{verdict: passed, took: took}},
		{name: "new", result: &result{verdict: passed, took: took}},
	}, map[string]cost{"not run": old, "failed": old, "has grown": old, "gone": old}))
	costs, err := readCosts(path)
	require.NoError(t, err)
	require.Equal(t, map[string]cost{"not run": old, "failed": old, "has grown": took, "new": took}, costs)
}
