package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

// clientsPerProcess lets each client have three sockets, under a limit of 20,000 open files.
const clientsPerProcess = 6000

// A fleet is the `switchyard bench` processes of one load, and the timeline that they report as they go.
type fleet struct {
	processes []*loadProcess
	// rate is the appends a second that are offered now.
	rate    float64
	clients int

	mu    sync.Mutex
	grew  *sync.Cond
	slots bench.Timeline
}

type loadProcess struct {
	cmd      *exec.Cmd
	output   bytes.Buffer
	commands io.Writer // its standard input
	// These are guarded by the fleet's lock.
	reportedTo time.Time
	hasQuit    bool
}

// sized applies -size.
func (l load) sized() load {
	l.rate *= *size
	if l.clients > bench.ManyClients {
		l.clients = int(float64(l.clients) * *size)
	}
	return l
}

// processes returns the arguments of each of a load's processes.
func (l load) processes() (each [][]string) {
	count := max((l.clients+clientsPerProcess-1)/clientsPerProcess, 1)
	for i := range count {
		args := fmt.Sprintf("--log %s --rate %f --clients %d --token-each=%v", logName, l.rate/float64(count), (l.clients+i)/count, *secure)
		if *tags > 0 {
			args += fmt.Sprint(" --tags ", *tags, " --first-tag ", 1+i**tags)
		}
		if l.readers {
			args += fmt.Sprint(" --readers ", (*readers+i)/count)
		}
		if *data != "" { // With a size, the entries are as large as random ones.
			args += fmt.Sprintf(" --data %s --size %d", *data, entryBytes)
		}
		if count > 1 {
			// One address has only so many ports, and the cursors keep the first process from trimming what the others have yet to check.
			args += fmt.Sprintf(" --sources 127.0.%d.1,127.0.%[1]d.2 --cursor load-%[1]d", i+1)
		}
		if i == 0 && !l.untrimmed {
			args += " --retain 2s"
		}
		each = append(each, strings.Fields(args+" "+l.flags+" "+*loadArgs))
	}
	return each
}

func (r *rig) startFleet(l load) (*fleet, error) {
	command := r.bench
	if *lean != "" {
		command = func(args []string) *exec.Cmd { return r.program(r.ctx, *lean, args...) }
	}
	f, err := startLoads(command, l.processes())
	if err == nil {
		f.rate, f.clients = l.rate, max(l.clients, 1)
	}
	return f, err
}

func (r *rig) bench(args []string) *exec.Cmd {
	return r.client(r.ctx, append([]string{"bench", "--commands", "--duration", "0"}, args...)...)
}

func (r *rig) startProcesses(each ...[]string) (*fleet, error) { return startLoads(r.bench, each) }

// startLoads starts a process for each list of arguments, and returns once all their clients are connected.
func startLoads(command func(args []string) *exec.Cmd, each [][]string) (*fleet, error) {
	f := &fleet{slots: bench.Timeline{{Start: time.Now().Truncate(bench.SlotLength)}}}
	f.grew = sync.NewCond(&f.mu)
	for _, args := range each {
		p := &loadProcess{cmd: command(args)}
		p.cmd.Stdout = &p.output
		reports, err := p.cmd.StderrPipe()
		if err != nil {
			return nil, err
		}
		if p.commands, err = p.cmd.StdinPipe(); err != nil {
			return nil, err
		}
		if err := p.cmd.Start(); err != nil {
			return nil, err
		}
		f.mu.Lock()
		f.processes = append(f.processes, p)
		f.mu.Unlock()
		go f.listen(p, reports)
	}
	f.between(time.Now(), time.Now())
	if f.broken() {
		_, err := f.stop()
		return nil, fmt.Errorf("a load has ended before it began: %w", err)
	}
	return f, nil
}

func (f *fleet) listen(p *loadProcess, reports io.Reader) {
	lines := bufio.NewScanner(reports)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		var s bench.Slot
		if json.Unmarshal(lines.Bytes(), &s) != nil {
			log.Printf("load: %.200s", lines.Text())
			continue
		}
		f.record(p, s)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	p.hasQuit = true
	f.grew.Broadcast()
}

func (f *fleet) record(p *loadProcess, s bench.Slot) {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := int(s.Start.Sub(f.slots[0].Start).Round(bench.SlotLength) / bench.SlotLength)
	for len(f.slots) <= i {
		f.slots = append(f.slots, bench.Slot{Start: f.slots[len(f.slots)-1].End()})
	}
	f.slots[i].Add(s)
	p.reportedTo = s.End()
	f.grew.Broadcast()
	if *verbose && i >= 10 && i%10 == 0 && f.reported(s.End()) {
		second := f.slots[i-9 : i+1].Figures()
		log.Printf("%s %7.0f/s  %s  backlog %d  dials %d  lag %.0f ms",
			stamp(s.End()), second.AppendsPerSecond, second.Latency, f.slots[i].Backlog, second.Dials, second.ReaderLag.Max)
	}
}

func stamp(at time.Time) string { return at.Local().Format("15:04:05.000") }

func (f *fleet) reported(to time.Time) bool {
	return !slices.ContainsFunc(f.processes, func(p *loadProcess) bool { return !p.hasQuit && p.reportedTo.Before(to) })
}

// between returns the slots that overlap [from, to), once every process has reported them.
func (f *fleet) between(from, to time.Time) bench.Timeline {
	f.mu.Lock()
	defer f.mu.Unlock()
	for !f.reported(to) {
		f.grew.Wait()
	}
	return slices.Clone(f.slots.Between(from, to))
}

// broken reports whether any process has ended.
func (f *fleet) broken() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.processes, func(p *loadProcess) bool { return p.hasQuit })
}

// tell gives a process one of the commands of `bench --commands`.
func (p *loadProcess) tell(command ...any) {
	_, _ = fmt.Fprintln(p.commands, command...) // If the process has ended, stop says why.
}

func (f *fleet) tell(command ...any) {
	for _, p := range f.processes {
		p.tell(command...)
	}
}

func (f *fleet) setRate(rate float64) {
	f.rate = rate
	f.tell("rate", rate/float64(len(f.processes)))
}

func (f *fleet) pids() (pids []int) {
	for _, p := range f.processes {
		pids = append(pids, p.cmd.Process.Pid)
	}
	return pids
}

// stop ends the load, and fails unless all that it wrote was acknowledged and read back.
// The result is the first process's, with the counts of them all.
func (f *fleet) stop() (total bench.Result, err error) {
	for _, p := range f.processes {
		_ = p.cmd.Process.Signal(os.Interrupt) // If it has ended, Wait says how.
	}
	f.between(time.Now(), time.Now().Add(24*time.Hour))
	for i, p := range f.processes {
		var one bench.Result
		err = errors.Join(err, p.cmd.Wait(), json.Unmarshal(p.output.Bytes(), &one), judge(one))
		if i == 0 {
			total = one
			continue
		}
		total.Checked += one.Checked
		total.Refused += one.Refused
		total.Violations += one.Violations
		total.Unacknowledged += one.Unacknowledged
	}
	return total, err
}

func judge(result bench.Result) error {
	if result.Violations == 0 && result.Unacknowledged == 0 {
		return nil
	}
	return fmt.Errorf("%d violations %q, %d unacknowledged %s", result.Violations, result.Examples, result.Unacknowledged, result.Failure)
}
