// Planted shows that the checks can fail. It plants one bug at a time in a build
// overlay, never in the tree, and prints a table of which net caught each.
//
// It fails if a bug gets through them all, or no longer fits the code. `make planted` runs it
// from the repository's root, with the names of some bugs or with none for all.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	seeds     = flag.Int("seeds", 500, "how many seeds the simulator gets")
	verifyFor = flag.Duration("verify", 20*time.Second, "how long verify gets; 0 leaves it out")
	withModel = flag.Bool("model", true, "check each bug's twin in the Spin models")
	quick     = flag.Bool("quick", false, "leave out the other checks once one has caught a bug")
)

// A bug is one exact replacement in one file, or several.
type bug struct {
	name string
	// model is the switch that makes the same mistake in spec/, if there is one.
	model string
	edits []edit
}

type edit struct{ file, old, new string }

const (
	missed  = "missed"
	skipped = "–"
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	fmt.Println("| Bug | Model | Seeds | Scenarios | `verify` | Package's tests |\n|---|---|---|---|---|---|")
	var errs []error
	if out, err := run("go", "-C", "test", "test", "./sim", "-timeout", "45m", "-run", "^Test", "-seeds", fmt.Sprint(*seeds)); err != nil {
		log.Fatalf("the simulator fails with no bug planted:\n%s", out)
	}
	for _, b := range bugs {
		if flag.NArg() == 0 || slices.Contains(flag.Args(), b.name) {
			if err := b.try(); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", b.name, err))
			}
		}
	}
	if err := errors.Join(errs...); err != nil {
		log.Fatal(err)
	}
}

func (b bug) try() error {
	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay, err := b.plant(dir)
	if err != nil {
		return err
	}
	if b.inDatabase() {
		return b.tryOnDatabase(overlay)
	} else if b.inRestore() {
		return b.tryOnStories(dir, overlay)
	}
	simulator := filepath.Join(dir, "sim")
	if out, err := run("go", "-C", "test", "test", "-overlay", overlay, "-vet=off", "-c", "-o", simulator, "./sim"); err != nil {
		return fmt.Errorf("it does not build: %s", out)
	}

	model, err := b.checkModel()
	if err != nil {
		return err
	}
	// A model's verdict is about the model, so it cannot excuse the others.
	bySeeds, byScenarios, byVerify := sweep(simulator), skipped, skipped
	if !*quick || !caught(bySeeds) {
		byScenarios = runScenarios(simulator)
	}
	if !*quick || !caught(bySeeds, byScenarios) {
		if byVerify, err = verify(dir, overlay, onlyFaults[b.name]); err != nil {
			return err
		}
	}
	byPackage := skipped
	if !caught(bySeeds, byScenarios, byVerify) {
		byPackage = testPackage(overlay, filepath.Dir(b.edits[0].file))
	}
	fmt.Printf("| `%s` | %s | %s | %s | %s | %s |\n", b.name, model, bySeeds, byScenarios, byVerify, byPackage)
	if !caught(bySeeds, byScenarios, byVerify, byPackage) {
		return errors.New("nothing caught it")
	}
	return nil
}

func caught(verdicts ...string) bool {
	return slices.ContainsFunc(verdicts, func(verdict string) bool { return verdict != missed && verdict != skipped })
}

// plant writes the edited files into dir, and returns the overlay that names them.
func (b bug) plant(dir string) (string, error) {
	replace := map[string]string{}
	for i, e := range b.edits {
		var err error
		if e.file, err = filepath.Abs(e.file); err != nil { // The simulator is built in another directory.
			return "", err
		}
		source, planted := e.file, filepath.Join(dir, fmt.Sprint(i, ".go"))
		if earlier, ok := replace[e.file]; ok {
			source = earlier
		}
		text, err := os.ReadFile(source)
		if err != nil {
			return "", err
		}
		if n := strings.Count(string(text), e.old); n != 1 {
			return "", fmt.Errorf("%s has this %d times, not once, so the bug needs updating: %q", e.file, n, e.old)
		}
		if err := os.WriteFile(planted, []byte(strings.Replace(string(text), e.old, e.new, 1)), 0o600); err != nil {
			return "", err
		}
		replace[e.file] = planted
	}
	overlay := filepath.Join(dir, "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": replace})
	return overlay, os.WriteFile(overlay, text, 0o600)
}

func run(name string, args ...string) (string, error) {
	out, err := exec.Command(name, args...).CombinedOutput()
	return string(out), err
}

func (b bug) checkModel() (string, error) {
	if b.model == "" || !*withModel {
		return skipped, nil
	}
	checks, err := os.ReadFile("spec/checks.txt")
	if err != nil {
		return "", err
	}
	line := strings.Fields(regexp.MustCompile(`(?m)^.* ` + b.model + `$`).FindString(string(checks)))
	if len(line) == 0 {
		return "", fmt.Errorf("spec/checks.txt has no %s", b.model)
	}
	switch out, err := run("spec/check.sh", line...); {
	case err != nil:
		return missed, nil
	case strings.Contains(out, "SKIPPED"):
		return skipped, nil
	}
	return strings.ReplaceAll(line[0], "_", " "), nil
}

var (
	failedSeed     = regexp.MustCompile(`seed (\d+): (?:at \d\S+ )?([a-z ]+:|\S)`)
	failedScenario = regexp.MustCompile(`(?m)^--- FAIL`)
)

// sweep names the lowest seed that fails, and the promise that it broke or else "audit".
func sweep(simulator string) string {
	out, _ := run(simulator, "-test.run", "TestSeeds", "-seeds", fmt.Sprint(*seeds))
	failures := failedSeed.FindAllStringSubmatch(out, -1)
	if len(failures) == 0 {
		return missed
	}
	first := slices.MinFunc(failures, func(a, b []string) int {
		return strings.Compare(fmt.Sprintf("%20s", a[1]), fmt.Sprintf("%20s", b[1]))
	})
	by, named := strings.CutSuffix(first[2], ":")
	if !named {
		by = "audit"
	}
	return fmt.Sprintf("seed %s, %s", first[1], by)
}

func runScenarios(simulator string) string {
	out, _ := run(simulator, "-test.run", "^Test", "-test.skip", "Seed", fmt.Sprint("-test.failfast=", *quick))
	if n := len(failedScenario.FindAllString(out, -1)); n > 0 {
		return fmt.Sprint(n)
	}
	return missed
}

var failedTest = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)

// testPackage names the first test that fails in the package which has the bug.
func testPackage(overlay, dir string) string {
	out, _ := run("go", "test", "-overlay", overlay, "-vet=off", "-failfast", "./"+dir)
	if found := failedTest.FindStringSubmatch(out); found != nil {
		return found[1]
	}
	return missed
}

// verify names the first promise that it finds broken.
func verify(dir, overlay, faults string) (string, error) {
	if *verifyFor == 0 {
		return skipped, nil
	}
	binary := filepath.Join(dir, "switchyard")
	if out, err := run("go", "build", "-overlay", overlay, "-o", binary, "./cmd/switchyard"); err != nil {
		return "", fmt.Errorf("it does not build: %s", out)
	}
	args := []string{"verify", "--json", "--seed", "1", "--duration", verifyFor.String(), "--step-timeout", "20s", "--dir", filepath.Join(dir, "cluster")}
	if faults != "" {
		args = append(args, "--faults", faults)
	}
	out, err := exec.Command(binary, args...).Output()
	var report struct{ Examples []struct{ Promise string } }
	if json.Unmarshal(out, &report) != nil {
		return "", fmt.Errorf("verify gave no verdict: %w", err)
	}
	if len(report.Examples) == 0 {
		return missed, nil
	}
	return report.Examples[0].Promise, nil
}
