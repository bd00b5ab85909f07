//go:build linux

// Command recorder runs five nodes under load and faults, records what every client sends and gets back,
// and checks the record against the promises. Start it with run.sh. See README.md.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"
)

var saveTo = flag.String("save", "", "the `directory` for the record and the nodes' output; by default a temporary one, if a promise is broken")

func main() {
	seed := flag.Uint64("seed", 1, "decides the faults and the swaps")
	binary := flag.String("binary", "", "the switchyard program")
	release := flag.String("release", "", "the switchyard program of the last release")
	work := flag.String("work", "", "an empty directory")
	onDisk := flag.Bool("on-disk", false, "keep the nodes' data under TMPDIR, with real syncs, and not in memory")
	secure := flag.Bool("secure", false, "use TLS and access tokens, in a scenario that otherwise would not")
	command := os.Args[1]
	must(flag.CommandLine.Parse(os.Args[2:]))
	debug.SetMemoryLimit(3 << 30)

	chosen := selfTestScenario
	switch i := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == command }); {
	case command == "list":
		for _, s := range scenarios {
			fmt.Printf("%-14s %s\n", s.name, s.about)
		}
		return
	case command == "check":
		record, err := load(flag.Arg(0))
		must(err)
		c := check(record)
		c.report()
		os.Exit(min(len(c.broken()), 1))
	case i >= 0:
		chosen = scenarios[i]
	case command != chosen.name:
		void("there is no scenario %q: try list", command)
	}

	chosen.secure = chosen.secure || *secure
	r := &rig{scenario: chosen.withDefaults(), binary: *binary, release: *release, work: *work, onDisk: *onDisk, random: rand.New(rand.NewPCG(*seed, 0))}
	r.rec.Scenario, r.rec.Seed = chosen.name, *seed
	interrupted := make(chan os.Signal, 1)
	signal.Notify(interrupted, syscall.SIGINT, syscall.SIGTERM)
	go func() { void("%v", <-interrupted) }()
	stuck := time.AfterFunc(10*time.Minute, func() {
		if f, err := os.Create(filepath.Join(r.keepFiles(), "goroutines")); err == nil {
			_ = pprof.Lookup("goroutine").WriteTo(f, 1)
		}
		void("the run has not ended after ten minutes")
	})
	fmt.Printf("%s, seed %d: %s\n", chosen.name, *seed, chosen.about)
	r.run()
	stuck.Stop()

	c := check(&r.rec)
	c.report()
	failed := c.broken() != nil
	if failed || *saveTo != "" {
		must(r.rec.save(filepath.Join(r.keepFiles(), "record")))
	}
	if command == selfTestScenario.name {
		failed = !selfTest(c) || failed
	}
	if failed {
		os.Exit(1)
	}
}

// keepFiles copies the nodes' output to a directory that outlasts the run, and returns that.
func (r *rig) keepFiles() string {
	dir, err := filepath.Join(*saveTo, fmt.Sprintf("%s-%d", r.rec.Scenario, r.rec.Seed)), error(nil)
	if *saveTo == "" {
		dir, err = os.MkdirTemp("", "record-"+dir+"-")
	}
	must(err)
	must(os.MkdirAll(dir, 0o755))
	shell(fmt.Sprintf("cp %q/n*.log %q", r.work, dir))
	fmt.Printf("The files of this run, which began at %s, are in %s\n", r.rec.Began.UTC().Format("15:04:05.000"), dir)
	return dir
}
