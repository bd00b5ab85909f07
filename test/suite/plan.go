package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// modules are those with tests. All but the first have dependencies that the binary does without.
var modules = []string{".", "test", "examples/pebblekv", "examples/raftloglet", "tools/squeezefs"}

// simulated are the packages whose tests all run on a simulated clock.
var simulated = []string{"test/sim", "internal/control/repair", "internal/cluster/health", "internal/log/virtuallog", "internal/flow/headroom"}

// floods are the files of test/e2e whose greedy clients run under the race detector.
var floods = []string{"flood_test.go", "greed_test.go"}

// verifying are the tests that put real nodes through many of package verify's faults and floods.
// They take several times their average cores for seconds, and bound each outage, so they run alone.
var verifying = []string{
	"internal/harness/verify TestAClusterKeepsItsPromisesThroughFaults",
	"test/e2e TestEveryKindOfFaultHasATurn",
}

// underLoad are the other tests that fault a loaded cluster, and bound how long it takes to serve again.
var underLoad = []string{
	"internal/harness/verify TestAGreedyNeighbourStopsNobody",
	"internal/loglets/quorum TestConformance",
	"replica TestChaos",
}

// essential tests are in the light tier whatever they cost: a swap, a failover, and fixed seeds.
var essential = []string{
	"test/e2e TestEveryAppendLandsOnceThroughSwapsAndTheLossOfTheSequencer",
	"test/e2e TestAnIdleClientAppendsThroughASwapOrAFailover",
	"test/sim TestSeeds",
}

// A mode is a way to compile the Go tests, and the nodes that they start.
type mode struct {
	name       string
	env, flags []string
	binary     string // the nodes', as package localtest looks for it
}

var (
	plain = mode{"plain", []string{"CGO_ENABLED=0"}, nil, "switchyard"}
	race  = mode{"race", []string{"CGO_ENABLED=1"}, []string{"-race"}, "switchyard-race"}
)

// A planner makes the jobs. Each build is made once, however many tests need it.
type planner struct {
	work   string
	costs  map[string]cost
	cores  int
	builds map[string]*job
	jobs   []*job
}

// plan returns every job but the builds, which are reached through the jobs that need them. Without
// tools, no Go test needs a build that takes more than Go.
func plan(work string, costs map[string]cost, cores int, tools bool) ([]*job, error) {
	p := &planner{work: work, costs: costs, cores: cores, builds: map[string]*job{}}
	for _, module := range modules {
		if err := p.addModule(module, tools); err != nil {
			return nil, err
		}
	}
	if err := p.addOtherChecks(); err != nil {
		return nil, err
	}
	return p.jobs, nil
}

func (p *planner) addModule(module string, tools bool) error {
	withRace, err := findTests(module, race)
	if err != nil {
		return err
	}
	without, err := findTests(module, plain)
	if err != nil {
		return err
	}
	// A simulated cluster runs one goroutine at a time, so the race detector can find only what
	// clusters share, which a sweep of seeds shows. The simulator's other tests would take 20 GB with it.
	// Those of squeezefs have one goroutine, and would take minutes.
	withRace = slices.DeleteFunc(withRace, func(t goTest) bool {
		return t.dir == "test/sim" && t.name != "TestSeeds" || t.dir == "tools/squeezefs"
	})
	for _, t := range withRace {
		j := p.addTest(race.name, t, race, tools)
		if j.tiers = full; isFlood(t) {
			j.tiers = load
		}
	}
	for _, t := range without {
		raced := slices.Contains(withRace, t)
		if raced && !mayBeLight(t) {
			continue
		}
		j := p.addTest(plain.name, t, plain, tools)
		switch {
		case !raced && t.dir == "test/e2e":
			j.tiers = load
			if j.class == ordinary {
				j.class = bounded
			}
		case slices.Contains(essential, t.dir+" "+t.name), mayBeLight(t) && j.cost.isLight():
			j.tiers = light
		case !raced:
			j.tiers = full
		default:
			j.tiers = spare
		}
		if t.dir == "test/sim" && (t.name == "TestSeeds" || t.name == "TestASeedReplaysExactly") {
			sweep := p.addTest("sweep", t, plain, tools)
			sweep.tiers, sweep.command = full, append(sweep.command, "-seeds=2000")
			sweep.env = []string{fmt.Sprint("GOMAXPROCS=", max(min(p.cores, 8), p.cores/3))}
		}
	}
	return nil
}

func isFlood(t goTest) bool { return t.dir == "test/e2e" && slices.Contains(floods, t.file) }

// isBounded includes each test of test/e2e that does not call t.Parallel, for 'go test' runs it by itself.
func isBounded(t goTest) bool {
	return isFlood(t) || t.dir == "test/e2e" && !t.parallel || slices.Contains(slices.Concat(verifying, underLoad), t.dir+" "+t.name)
}

// mayBeLight leaves out what a small machine could fail, and the modules with more to download.
func mayBeLight(t goTest) bool {
	return !isBounded(t) && !t.alone && (t.module == "." || t.module == "test") && t.dir != "test/conformance"
}

// addTest adds the job of one Go test, in no tier yet.
func (p *planner) addTest(label string, t goTest, m mode, tools bool) *job {
	program := p.testProgram(t, m)
	j := &job{name: label + " " + t.dir + " " + t.name, dir: t.dir, test: t.name, class: ordinary, needs: []*job{program, p.nodeProgram(plain), p.nodeProgram(m)}}
	if tools {
		j.needs = append(j.needs, p.toolsOf(t.dir)...)
	}
	subtests := min(max(p.cores/4, 2), 8)
	switch {
	case slices.Contains(simulated, t.dir):
		// More threads would only collect more garbage.
		j.class, j.env = computing, []string{fmt.Sprint("GOMAXPROCS=", min(p.cores, 4))}
	case t.alone, slices.Contains(verifying, t.dir+" "+t.name):
		j.class = lone
	case isBounded(t):
		j.class = bounded
	case t.dir == "test/conformance":
		subtests *= 2 // Its cases share clusters, and mostly wait.
	}
	j.command = []string{p.programPath(t, m), "-test.v", "-test.paniconexit0", "-test.run=^" + t.name + "$", fmt.Sprint("-test.parallel=", subtests)}
	return p.add(j)
}

func (p *planner) add(j *job) *job {
	var ok bool
	if j.cost, ok = p.costs[j.name]; !ok {
		j.cost = unmeasured(p.cores)
	}
	p.jobs = append(p.jobs, j)
	return j
}

// addOtherChecks adds the linters, the models, and the Python, Rust and Java clients.
func (p *planner) addOtherChecks() error {
	check := func(name string, c class, needs []*job, command ...string) *job {
		return p.add(&job{name: name, dir: ".", tiers: full, class: c, needs: needs, command: command})
	}
	// What a linter takes depends on its caches, so its cost is that of a cold start.
	lint := check("lint go", computing, []*job{p.compiled(plain)}, "make", "--no-print-directory", "lint")
	lint.online, lint.cost = true, cost{seconds: 300, cores: 6, megabytes: 8000}
	check("lint python", computing, []*job{p.python()}, "python/check.sh", "lint")

	release := p.build("bin/switchyard", cost{seconds: 30, cores: 4, megabytes: 2000}, []*job{p.compiled(plain)}, nil, "make", "--no-print-directory", "build")
	rust := p.build("and lint rust", cost{seconds: 100, cores: 3, megabytes: 3000}, []*job{p.rustDriver()}, nil, "clients/rust/check.sh", "build")
	check("rust tests", ordinary, []*job{rust, release}, "clients/rust/check.sh", "test")
	java := p.build("and lint java", cost{seconds: 40, cores: 1.5, megabytes: 1000}, []*job{p.javaDriver()}, nil, "clients/java/check.sh", "build")
	check("java tests", ordinary, []*job{java, release}, "clients/java/check.sh", "test")
	files, err := pythonTests()
	if err != nil {
		return err
	}
	for _, file := range files {
		check("python "+file, ordinary, []*job{p.python(), release}, "python/check.sh", "test", file)
	}

	checks, err := os.ReadFile("spec/checks.txt")
	if err != nil {
		return err
	}
	for line := range strings.Lines(string(checks)) {
		if words := strings.Fields(line); len(words) > 0 && !strings.HasPrefix(line, "#") {
			check("spec "+strings.Join(words, " "), computing, nil, append([]string{"spec/check.sh"}, words...)...)
		}
	}
	return nil
}

// pythonTests returns the files that pytest would collect, relative to the directory python.
func pythonTests() (files []string, err error) {
	err = filepath.WalkDir("python", func(path string, entry os.DirEntry, err error) error {
		if err != nil {
			return err
		}
		name, isPython := strings.CutSuffix(entry.Name(), ".py")
		if entry.IsDir() && strings.HasPrefix(name, ".") {
			return filepath.SkipDir
		}
		if isPython && (strings.HasPrefix(name, "test_") || strings.HasSuffix(name, "_test")) {
			files = append(files, strings.TrimPrefix(path, "python/"))
		}
		return nil
	})
	return files, err
}
