package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A Run is one machine's part in a plan.
type Run struct {
	Plan *Plan
	Me   Machine
	// Timeout bounds each wait for progress, and the wait for the other machines to be started.
	Timeout time.Duration
	Logger  *slog.Logger

	// start is when the warm-up began, by this machine's clock.
	start  time.Time
	report Report
}

// The steps at which the machines wait for each other.
const (
	stepCreated = "created" // the log exists
	stepReady   = "ready"   // everything is connected
	stepWritten = "written" // every append has its answer
	stepDone    = "done"    // everything has been read back
)

// lead is the time between the last machine being ready and the start.
const lead = 300 * time.Millisecond

type arrival struct {
	Plan json.RawMessage
	Who  Machine
	Step string
}

// A meeting is the first writer's record of who has come to each step. A server comes to
// the last step as soon as the run has started, so the run can end without a machine that is lost later.
type meeting struct {
	plan     *Plan
	own      arrival
	logger   *slog.Logger
	epoch    time.Time
	mu       sync.Mutex
	barriers map[string]*barrier
}

type barrier struct {
	missing []Machine
	passed  chan struct{}
	at      time.Duration // since the epoch
}

func (m *meeting) arrive(a arrival) *barrier {
	m.mu.Lock()
	defer m.mu.Unlock()
	b := m.barriers[a.Step]
	if b == nil {
		b = &barrier{missing: m.plan.machines(), passed: make(chan struct{})}
		if a.Step == stepWritten {
			b.missing = m.plan.machines(Writer, Reader)
		}
		m.barriers[a.Step] = b
	}
	if i := slices.Index(b.missing, a.Who); i >= 0 {
		if b.missing = slices.Delete(b.missing, i, i+1); len(b.missing) == 0 {
			b.at = time.Since(m.epoch)
			close(b.passed)
		}
	}
	return b
}

func (m *meeting) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var a arrival
	switch err := json.NewDecoder(io.LimitReader(r.Body, 1<<20)).Decode(&a); {
	case err != nil:
		http.Error(w, err.Error(), http.StatusBadRequest)
	case a.Step == "":
		fmt.Fprint(w, int64(time.Since(m.epoch)))
	case !bytes.Equal(a.Plan, m.own.Plan):
		http.Error(w, fmt.Sprintf("every machine needs the same flags, and the first writer has %s", m.own.Plan), http.StatusConflict)
	default:
		b := m.arrive(a)
		for reminder := time.Tick(10 * time.Second); ; {
			select {
			case <-b.passed:
				fmt.Fprint(w, int64(b.at))
				return
			case <-r.Context().Done():
				return
			case <-reminder:
				if m.mu.Lock(); a.Who == m.own.Who {
					m.logger.Info("waiting for other machines", "step", a.Step, "missing", b.missing)
				}
				m.mu.Unlock()
			}
		}
	}
}

func (r *Run) hosts() bool { return r.Me.Role == Writer && r.Me.Index == 0 }

func (r *Run) arrival(step string) arrival {
	plan, _ := json.Marshal(r.Plan) // It has no field that cannot be encoded.
	return arrival{plan, r.Me, step}
}

// open begins a run. The first writer holds the meeting until the result is called.
func (r *Run) open() (adjourn func(), err error) {
	r.report = Report{Plan: r.Plan, Machine: r.Me}
	if !r.hosts() {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", r.Me.at(meetingPort))
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler:           &meeting{plan: r.Plan, own: r.arrival(""), logger: r.Logger, epoch: time.Now(), barriers: map[string]*barrier{}},
		ReadHeaderTimeout: r.Timeout,
	}
	go server.Serve(listener) //nolint:errcheck // It ends with Shutdown.
	return func() {
		// The others' answers to the last step may still be on their way.
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			server.Close()
		}
	}, nil
}

var (
	direct     = &http.Client{Transport: &http.Transport{}}
	errRefused = errors.New("the first writer refused this machine")
)

// ask returns a time on the first writer's clock: when all had come to the step, or without one the present.
func (r *Run) ask(ctx context.Context, step string) (at time.Duration, err error) {
	body, _ := json.Marshal(r.arrival(step))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+r.Plan.machines(Writer)[0].at(meetingPort), bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	response, err := direct.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, err
	}
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("%w: %s", errRefused, strings.TrimSpace(string(body)))
	}
	return at, json.Unmarshal(body, &at)
}

// meet waits until every machine that must has come to the step. Before the first step the
// first writer may not have been started yet. Afterwards, if it is gone, so is the run.
func (r *Run) meet(ctx context.Context, step string) (time.Duration, error) {
	for began := time.Now(); ; {
		at, err := r.ask(ctx, step)
		if err == nil {
			return at, nil
		}
		if step != stepCreated || errors.Is(err, errRefused) || time.Since(began) > r.Timeout || !sleep.For(ctx, 100*time.Millisecond) {
			return 0, fmt.Errorf("wait for the other machines to be %s: %w", step, err)
		}
	}
}

// epoch returns when the first writer's clock began, by this machine's. Wall clocks may differ by
// more than the lag to be measured, so the two are compared over the quickest of some round trips.
func (r *Run) epoch(ctx context.Context) (epoch time.Time, err error) {
	quickest := time.Duration(1<<63 - 1)
	for range 40 {
		asked := time.Now()
		there, err := r.ask(ctx, "")
		if err != nil {
			return epoch, fmt.Errorf("read the first writer's clock: %w", err)
		}
		if took := time.Since(asked); took < quickest {
			quickest, epoch = took, asked.Add(took/2-there)
		}
	}
	return epoch, nil
}

// begin waits until all are ready, and returns the moment at which the run starts.
func (r *Run) begin(ctx context.Context) (time.Time, error) {
	epoch, err := r.epoch(ctx)
	if err != nil {
		return time.Time{}, err
	}
	at, err := r.meet(ctx, stepReady)
	r.start = epoch.Add(at + lead)
	r.report.Run = at
	return r.start, err
}

// until sleeps until some time after the start, and reports whether ctx lasted.
func (r *Run) until(ctx context.Context, at time.Duration) bool {
	return sleep.For(ctx, time.Until(r.start.Add(at)))
}
