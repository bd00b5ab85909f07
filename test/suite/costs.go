package main

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
)

const costsFile = "test/suite/costs.txt"

const costsHeader = `# What each job took on 32 cores: seconds, average cores, and peak megabytes of memory and of disk.
# 'make test-costs' rewrites this file.
# A job that is missing here still runs, and a row whose job is gone is ignored.
`

// A cost is what a job takes, with all the processes that it starts.
type cost struct {
	seconds, cores float64
	// megabytes is the peak of its memory, and disk that of its temporary files, in megabytes too.
	megabytes, disk int
	// measured is false for an estimate.
	measured bool
}

// unmeasured is more than nine tests in ten take, so a new test starts early and with room. On a
// small machine it gets less, or each new test would run by itself.
func unmeasured(cores int) cost {
	return cost{seconds: 60, cores: min(max(float64(cores)/8, 0.75), 2), megabytes: 2000, disk: 1000}
}

// isLight picks the tests of 'make test'. One that has never been measured counts as light.
func (c cost) isLight() bool {
	return !c.measured || c.seconds <= 10 && c.seconds*c.cores <= 2 && c.megabytes <= 1000 && c.disk <= 1000
}

func readCosts(path string) (map[string]cost, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	costs := map[string]cost{}
	for i, line := range strings.Split(string(text), "\n") {
		if line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		c := cost{measured: true}
		numbers, name, _ := strings.Cut(line, "\t")
		if _, err := fmt.Sscan(numbers, &c.seconds, &c.cores, &c.megabytes, &c.disk); err != nil || name == "" || !(c.seconds >= 0 && c.cores >= 0 && c.megabytes >= 0 && c.disk >= 0) {
			return nil, fmt.Errorf("%s:%d: want seconds, cores, megabytes of memory and of disk, a tab and a job's name", path, i+1)
		}
		costs[name] = c
	}
	return costs, nil
}

// writeCosts records what the jobs took. A job that failed or did not run keeps its row. So does one
// that took about as much as before, which keeps the file's changes few.
func writeCosts(path string, known []*job, before map[string]cost) error {
	var rows []string
	known = slices.SortedFunc(slices.Values(known), func(a, b *job) int { return strings.Compare(a.name, b.name) })
	for _, j := range known {
		c, ok := before[j.name]
		if r := j.result; r != nil && r.verdict != failed && (!ok || r.verdict == passed && !c.near(r.took)) {
			c, ok = r.took, true
		}
		if ok {
			rows = append(rows, fmt.Sprintf("%.1f %.2f %d %d\t%s\n", c.seconds, c.cores, c.megabytes, c.disk, j.name))
		}
	}
	return os.WriteFile(path, []byte(costsHeader+strings.Join(rows, "")), 0o644)
}

func (c cost) near(other cost) bool {
	near := func(a, b, slack float64) bool { return math.Abs(a-b) <= slack+max(a, b)/4 }
	return near(c.seconds, other.seconds, 1) && near(c.seconds*c.cores, other.seconds*other.cores, 0.3) &&
		near(float64(c.megabytes), float64(other.megabytes), 100) && near(float64(c.disk), float64(other.disk), 100)
}
