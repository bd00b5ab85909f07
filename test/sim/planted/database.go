package main

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// The simulator and verify run no databases. A bug in package replica has to be
// caught by that package's random faults, or else by its other tests, and one in configdb by any of its tests.

func init() {
	bugs = append(bugs, []bug{
		{"outvoted-replica-answers", "", []edit{
			{"replica/trust.go", "case r.Checks.dispute().outvoted():", "case false:"},
		}},
		{"snapshot-is-not-confirmed", "", []edit{
			{"replica/confirm.go", "return c.reported && (", "return true || ("},
		}},
		{"silence-confirms-a-snapshot", "", []edit{
			{"replica/confirm.go", "(c.For > 1 || r.config.SingleReplica) && (waited", "(waited"},
		}},
		{"restart-clears-the-outvoted", "", []edit{
			{"replica/applied.go", "b.Checks.essential()", "nil"},
		}},
		{"failed-apply-is-ignored", "", []edit{
			{"replica/apply.go", "if err := r.callApply(b); err != nil {", "if err := r.callApply(b); err != nil && false {"},
		}},
		{"failed-replica-is-read", "", []edit{
			{"replica/read.go", "if err := r.distrust(); err != nil {", "if err := r.distrust(); err == ErrDiverged {"},
		}},
		{"skip-is-not-found", "", []edit{
			{"replica/correction.go", "if len(p.without(r.Plan)) == 0 {", "if true {"},
		}},
		{"gap-stops-the-replica", "", []edit{
			{"replica/apply.go", "step = r.crossGap", "return obstacle"},
		}},
		{"each-keeps-its-own-state-after-a-loss", "", []edit{
			{"replica/gap.go", "	c := &crossing[R]{", "r.mu.Lock()\nr.Position = next\nr.mu.Unlock()\nif next > 0 {\nreturn nil\n}\nc := &crossing[R]{"},
		}},
		{"damaged-snapshot-is-final", "", []edit{
			{"replica/restore.go", "errors.Is(failure, errWrongDigest):\n\t\t\terr = failure", "errors.Is(failure, errWrongDigest):\nreturn failed, failure"},
		}},
		{"snapshot-store-is-shared", "", []edit{
			{"replica/holdings.go", "h.Point.LogID != s.logID {", "h.Point.LogID != s.logID && false {"},
		}},
		{"read-skips-the-tail-check", "", []edit{
			{"replica/read.go", "	if err := r.Sync(ctx); err != nil {", "if err := r.Err(); err != nil {"},
		}},
		{"cut-off-database-keeps-its-leader", "", []edit{
			{"configdb/health.go", "(attempt.Err() == nil ||", "(true ||"},
		}},
		{"revisions-are-reused-after-a-loss", "", []edit{
			{"configdb/machine.go", "if batch.Correction != 0 {", "if false {"},
		}},
	}...)
}

func (b bug) inDatabase() bool {
	return strings.HasPrefix(b.edits[0].file, "replica/") || strings.HasPrefix(b.edits[0].file, "configdb/")
}

// A test that is marked as expected to fail quotes its own failure, but not at the start of a line.
var databaseVerdict = regexp.MustCompile(`(?m)broken promise: ([a-z ]+):|^--- FAIL: (\w+)`)

// tryOnDatabase names the first promise that is broken, or else the test that fails.
func (b bug) tryOnDatabase(overlay string) error {
	args := []string{"test", "-overlay", overlay, "-vet=off", "-v", "-failfast", "./configdb"}
	if strings.HasPrefix(b.edits[0].file, "replica/") {
		args = append(args[:len(args)-1], "./replica", "-run", "^TestChaos$")
	}
	out, err := run("go", args...)
	if err == nil && b.name == "skip-is-not-found" { // TestChaos must catch every other by itself.
		out, err = run("go", append(args[:len(args)-2], "-skip", "^TestChaos$")...)
	}
	verdict, found := missed, databaseVerdict.FindStringSubmatch(out)
	if found != nil {
		verdict = found[1] + found[2]
	} else if err != nil {
		return fmt.Errorf("it gave no verdict: %s", out)
	}
	fmt.Printf("| `%s` | %[2]s | %[2]s | %[2]s | %[2]s | %s |\n", b.name, skipped, verdict)
	if found == nil {
		return errors.New("nothing caught it")
	}
	return nil
}
