package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A job is one command: a test, a check, or a build that others need.
type job struct {
	// name is unique. For a Go test it is the mode, the package's directory and the test.
	name    string
	dir     string
	env     []string
	command []string
	// test names the Go test that the command runs, if it runs one.
	test string
	// needs must all have passed before this job starts.
	needs []*job
	// tiers is empty for a build, which runs only if a chosen job needs it.
	tiers tier
	class class
	cost  cost
	// online jobs may download, so they stay on the machine's own network.
	online bool

	result *result // nil until the job has ended
}

func (j *job) isBuild() bool { return j.tiers == 0 }

func (j *job) commandLine() string {
	words := slices.Concat(j.env, j.command)
	for i, word := range words {
		if strings.ContainsAny(word, " $*|;&\n") {
			words[i] = "'" + word + "'"
		}
	}
	return "cd " + j.dir + " && " + strings.Join(words, " ")
}

// A class says how much a job suffers from sharing the machine.
type class string

const (
	// A computing job reads no real clock, so it can share every core. These jobs run before all others.
	computing class = "computing"
	// An ordinary job has generous deadlines, and may have nodes that take a starved peer for dead.
	ordinary class = "ordinary"
	// A bounded job limits a wait or a node's memory. It has cores of its own, and the first call on them.
	bounded class = "bounded"
	// A lone job overloads whatever it runs on, and has the machine to itself.
	lone class = "lone"
)

// A tier is a set of jobs. Tiers overlap, and a job in several of them runs once.
type tier int

const (
	// light needs nothing but Go, and fits a laptop.
	light tier = 1 << iota
	// load has the floods, and the tests that bound waits and memory without the race detector.
	load
	// full is the rest of what CI runs.
	full
	// spare tests are too heavy for the light tier, and CI runs them with the race detector. They
	// run without it only to be measured, which lets one that has become lighter join the light tier.
	spare
)

var tierNames = map[string]tier{
	"test":       light,
	"test-load":  load,
	"test-all":   light | load | full,
	"test-costs": light | load | full | spare,
}

func parseTiers(names []string) (tier, error) {
	var tiers tier
	for _, name := range names {
		if tierNames[name] == 0 {
			return 0, fmt.Errorf("there is no tier %q: name test, test-load, test-all or test-costs", name)
		}
		tiers |= tierNames[name]
	}
	if tiers == 0 {
		return 0, fmt.Errorf("name a tier: test, test-load, test-all or test-costs")
	}
	return tiers, nil
}

// choose returns the jobs of some tiers that match a filter, each after all that it needs.
func choose(known []*job, tiers tier, filter *regexp.Regexp) []*job {
	var (
		chosen []*job
		seen   = map[*job]bool{}
		add    func(*job)
	)
	add = func(j *job) {
		if seen[j] {
			return
		}
		seen[j] = true
		for _, need := range j.needs {
			add(need)
		}
		chosen = append(chosen, j)
	}
	for _, j := range known {
		if j.tiers&tiers != 0 && filter.MatchString(j.name) {
			add(j)
		}
	}
	return chosen
}
