package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/pprof/profile"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// With -profile every process leaves PHASE-PROCESS-cpu.pprof and PHASE-PROCESS-allocs.pprof. A process is named
// for its role as the phase begins: sequencer-n1, replica-n2, gateway-n4 (which holds nothing of the log) or load-1.

// A subject is a process that can be profiled.
type subject struct {
	name string
	// Only one of these is set.
	node *node
	load *loadProcess
}

func (r *rig) subjects() (all []subject) {
	open, _ := r.openSegment() // Without it every node is called a gateway.
	for _, n := range r.nodes {
		role := "gateway-"
		if n.Name == open.Sequencer {
			role = "sequencer-"
		} else if slices.Contains(open.Nodes, n.Name) {
			role = "replica-"
		}
		if n.PID != 0 {
			all = append(all, subject{name: role + n.Name, node: n})
		}
	}
	for i, p := range r.fleet.processes {
		all = append(all, subject{name: fmt.Sprint("load-", i+1), load: p})
	}
	return all
}

// take gets a profile from each subject at once: from a node's URL, or by a command to a load. One that fails is nil.
func (r *rig) take(subjects []subject, url string, command ...any) []*profile.Profile {
	var taking sync.WaitGroup
	defer taking.Wait()
	taken := make([]*profile.Profile, len(subjects))
	for i, s := range subjects {
		taking.Go(func() {
			var encoded bytes.Buffer
			var err error
			if s.node != nil {
				err = r.get(r.ctx, s.node, url, &encoded)
			} else {
				file := filepath.Join(r.dir, fmt.Sprint(s.name, "-", command[0]))
				s.load.tell(append(slices.Clip(command), file)...)
				err = r.awaitFile(file, &encoded)
			}
			if err == nil {
				taken[i], err = profile.Parse(&encoded)
			}
			if err != nil {
				log.Printf("profile %s: %v", s.name, err)
			}
		})
	}
	return taken
}

// awaitFile reads a file once a load has written it, and removes it.
func (r *rig) awaitFile(file string, into *bytes.Buffer) error {
	defer os.Remove(file)
	for {
		content, err := os.ReadFile(file)
		if !errors.Is(err, fs.ErrNotExist) || r.fleet.broken() || !sleep.For(r.ctx, pollEvery) {
			into.Write(content)
			return err
		}
	}
}

// profile starts CPU profiles, if -profile asks for them, and returns a function that saves them once they are done.
func (r *rig) profile(length time.Duration) (wait func()) {
	if *profiles == "" {
		return func() {}
	}
	subjects, seconds, taken := r.subjects(), max(int(length.Seconds()), 1), make(chan []*profile.Profile, 1)
	go func() {
		taken <- r.take(subjects, fmt.Sprint("/debug/pprof/profile?seconds=", seconds), "profile", seconds)
	}()
	return func() { r.saveProfiles("cpu", subjects, <-taken) }
}

// profileAllocations returns a function that saves what each process has allocated since now, if -profile asks for that.
// Each process collects its garbage at both ends, so the load is given time to recover.
func (r *rig) profileAllocations() (end func()) {
	if *profiles == "" {
		return func() {}
	}
	subjects := r.subjects()
	snapshots := func() []*profile.Profile {
		defer r.sleep(time.Second)
		return r.take(subjects, "/debug/pprof/heap?gc=1", "allocations")
	}
	before := snapshots()
	return func() {
		differences := make([]*profile.Profile, len(subjects))
		for i, after := range snapshots() {
			if after != nil && before[i] != nil {
				before[i].Scale(-1)
				if d, err := profile.Merge([]*profile.Profile{before[i], after}); err == nil {
					differences[i], d.DefaultSampleType = d, "alloc_space"
				}
			}
		}
		r.saveProfiles("allocs", subjects, differences)
	}
}

func (r *rig) saveProfiles(kind string, subjects []subject, taken []*profile.Profile) {
	shown := map[string]bool{"replica": true}
	for i, p := range taken {
		if p == nil {
			continue
		}
		var encoded bytes.Buffer
		file := filepath.Join(*profiles, fmt.Sprintf("%s-%s-%s.pprof", r.report.phase(), subjects[i].name, kind))
		if err := errors.Join(os.MkdirAll(*profiles, 0o755), p.Write(&encoded), os.WriteFile(file, encoded.Bytes(), 0o644)); err != nil {
			log.Print(err)
		}
		if role, _, _ := strings.Cut(subjects[i].name, "-"); *top > 0 && !shown[role] {
			shown[role] = true
			fmt.Printf("  %s %s%s\n", role, kind, costliest(p))
		}
	}
}

// costliest gives a profile's total, and the percentages of its costliest functions. What the runtime, the kernel and libraries
// do is charged to the function of Switchyard that called them. The second value of a sample is nanoseconds, or bytes allocated.
func costliest(p *profile.Profile) string {
	var total float64
	costs := map[string]float64{}
	for _, s := range p.Sample {
		costs[culprit(s)] += float64(s.Value[1])
		total += float64(s.Value[1])
	}
	text := fmt.Sprintf(" %.0f MB:", total/1e6)
	if p.SampleType[1].Type == "cpu" {
		text = fmt.Sprintf(" %.2f cores:", total/float64(p.DurationNanos))
	}
	names := slices.SortedFunc(maps.Keys(costs), func(a, b string) int { return cmp.Compare(costs[b], costs[a]) })
	for _, name := range names[:min(*top, len(names))] {
		text += fmt.Sprintf(" %.0f%% %.32s", 100*costs[name]/total, name)
	}
	return text
}

var brief = strings.NewReplacer("(*", "", ")", "", "[...]", "")

// culprit is the innermost of Switchyard's functions in a sample's stack, or else the outermost function of all.
func culprit(s *profile.Sample) (name string) {
	for _, location := range s.Location {
		for _, line := range location.Line {
			full, _, _ := strings.Cut(line.Function.Name, "[go.shape")
			if name = brief.Replace(path.Base(full)); strings.Contains(full, "/switchyard/") || strings.HasPrefix(full, "main.") {
				return name
			}
		}
	}
	return name
}
