// Package knownbug marks the tests of open bugs as expected to fail.
//
// A marked test still runs, in a process of its own. The mark names the bug's file in journal/bugs,
// and some words of the failure that the bug causes. Any other failure, such as one of the set-up,
// fails the test. The mark goes first, or after t.Parallel:
//
//	if knownbug.Open(t, "endless-roll", "the log still rolls") {
//		return
//	}
//
// With KNOWN_BUGS=fail the marks are ignored, which is the way to work on a bug. If KNOWN_BUGS_REPORT names a file,
// each marked test adds a line to it, since the go command prints nothing of a package that passes.
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// Open runs a test that fails for as long as the bug is open. If it passes, t fails, so that the mark is taken off.
// The caller returns at once if the result is true.
func Open(t *testing.T, bug, failure string) bool {
	t.Helper()
	return mark(t, bug, []string{failure}, true)
}

// Sometimes is [Open] for a test that shows its bug only if it wins a race, or on some machines. It only reports what it saw.
// Such a bug may show in more than one way.
func Sometimes(t *testing.T, bug, failure string, or ...string) bool {
	t.Helper()
	return mark(t, bug, append(or, failure), false)
}

func mark(t *testing.T, bug string, failures []string, always bool) bool {
	t.Helper()
	if os.Getenv("KNOWN_BUGS") == "fail" {
		return false
	}
	file := "journal/bugs/" + bug + ".md"
	output, err := rerun(t)
	failed := err != nil && has(output, "FAIL", t)
	switch {
	case failed && !slices.ContainsFunc(failures, func(words string) bool { return strings.Contains(output, words) }):
		t.Errorf("the test of %s failed without saying %q, so for another reason\n%s", file, failures, indent(output))
	case failed:
		report(t, "expected to fail, and did", file)
		t.Log(indent(output))
	case has(output, "SKIP", t):
		t.Skip(indent(output))
	case err != nil || !has(output, "PASS", t):
		t.Errorf("the test of %s neither passed nor failed: %v\n%s", file, err, indent(output))
	case always:
		t.Errorf("expected to fail, but passed. If the bug is fixed, remove the mark and its known issue, and update %s", file)
	default:
		report(t, "expected to fail, but passed this time", file)
	}
	return true
}

// rerun runs just this test, without its mark.
func rerun(t *testing.T) (string, error) {
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	args := []string{"-test.v", "-test.run", strings.Join(levels, "/")}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, "-test.timeout", (time.Until(deadline) * 9 / 10).String())
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = append(os.Environ(), "KNOWN_BUGS=fail")
	cmd.WaitDelay = 10 * time.Second // A process that the test left behind may hold the pipe.
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func has(output, verdict string, t *testing.T) bool {
	return strings.Contains(output, "--- "+verdict+": "+t.Name()+" (")
}

// indent sets the output off, so that nothing which reads the suite's own takes its lines for verdicts.
func indent(output string) string {
	return "| " + strings.ReplaceAll(strings.TrimSpace(output), "\n", "\n| ")
}

func report(t *testing.T, what, file string) {
	t.Helper()
	line := fmt.Sprintf("%s: %s (%s)", what, t.Name(), file)
	t.Log(line)
	path := os.Getenv("KNOWN_BUGS_REPORT")
	if path == "" {
		return
	}
	list, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer list.Close()
	if _, err := fmt.Fprintln(list, line); err != nil {
		t.Fatal(err)
	}
}
