package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

// A fleet is one or more `switchyard bench` processes that share the log. They come
// from the binary under test, so another build is measured with its own client.
type fleet struct {
	processes []*loadProcess
	results   []bench.Result // once it has stopped
}

type loadProcess struct {
	cmd      *exec.Cmd
	output   bytes.Buffer
	commands io.Writer // its standard input
	// beat is when it last printed a second's figures, which it does as a slot of its timeline ends.
	beat    atomic.Pointer[time.Time]
	hasQuit chan struct{}
}

var progressLine = regexp.MustCompile(`^ *\d+s +\d+/s`)

// startFleet starts a process for each list of arguments, and returns once all have run for the warm-up.
func (r *rig) startFleet(warmup time.Duration, each ...[]string) (*fleet, error) {
	f := new(fleet)
	for _, args := range each {
		p := &loadProcess{hasQuit: make(chan struct{})}
		p.cmd = exec.CommandContext(r.ctx, *binary, "bench", "--json", "--log", logName, "--duration", "0", "--warmup", warmup.String(),
			"--endpoints", strings.Join(r.cluster.Endpoints(), ","), fmt.Sprint("--grpc=", *onlyGRPC))
		p.cmd.Args, p.cmd.Stdout = append(append(p.cmd.Args, r.cluster.ClientFlags()...), args...), &p.output
		progress, err := p.cmd.StderrPipe()
		if err != nil {
			return nil, err
		}
		if p.commands, err = p.cmd.StdinPipe(); err != nil {
			return nil, err
		}
		if err := p.cmd.Start(); err != nil {
			return nil, err
		}
		go p.listen(bufio.NewScanner(progress))
		f.processes = append(f.processes, p)
	}
	for _, p := range f.processes {
		for p.beat.Load() == nil {
			select {
			case <-p.hasQuit:
				return nil, errors.New("a load has ended before it began")
			case <-time.After(10 * time.Millisecond):
			}
		}
	}
	r.sleep(warmup - time.Second)
	return f, nil
}

func (p *loadProcess) listen(lines *bufio.Scanner) {
	defer close(p.hasQuit)
	for lines.Scan() {
		if progressLine.Match(lines.Bytes()) {
			p.beat.Store(new(time.Now()))
		}
		if *verbose || !progressLine.Match(lines.Bytes()) {
			fmt.Fprintln(os.Stderr, lines.Text())
		}
	}
}

// untilNextSlot is how long to wait so that an event falls early in a slot of the first
// process's timeline. A short event then has a window of one slot rather than two.
func (f *fleet) untilNextSlot() time.Duration {
	return bench.SlotLength - time.Since(*f.processes[0].beat.Load())%bench.SlotLength + 3*time.Millisecond
}

// stop ends the load, and fails unless all that it wrote was acknowledged and read back.
func (f *fleet) stop() (err error) {
	for _, p := range f.processes {
		err = errors.Join(err, p.cmd.Process.Signal(os.Interrupt))
	}
	f.results = make([]bench.Result, len(f.processes))
	for i, p := range f.processes {
		<-p.hasQuit
		err = errors.Join(err, p.cmd.Wait(), json.Unmarshal(p.output.Bytes(), &f.results[i]))
		err = errors.Join(err, judge(&f.results[i]))
	}
	return err
}
