// Package background runs work on the loop when it is triggered, and retries it until it succeeds.
package background

import (
	"log/slog"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// A Job is work that is done some time after each trigger. Triggers that come close together share
// a run. At rest it has neither task nor timer, so a quiet cluster costs nothing however many logs it has.
type Job struct {
	loop   *loop.Loop
	logger *slog.Logger
	what   string
	delay  func() time.Duration
	do     func(*loop.Task) error

	due   bool
	task  *loop.Task
	timer Timer
}

// NewJob returns a job that waits for delay before each run. What it does is named in the log when it fails.
func NewJob(l *loop.Loop, logger *slog.Logger, what string, delay func() time.Duration, do func(*loop.Task) error) *Job {
	return &Job{loop: l, logger: logger, what: what, delay: delay, do: do}
}

// After is a delay that is always the same.
func After(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

// Trigger has the job run, once more if it is running now.
func (j *Job) Trigger() {
	j.due = true
	if !j.task.Running() {
		j.task = j.loop.Go(j.run)
	}
}

// TriggerIn triggers the job after a while, unless it is given another time first.
func (j *Job) TriggerIn(d time.Duration) { j.timer.Set(j.loop, d, j.Trigger) }

func (j *Job) run(t *loop.Task) {
	backoff := loop.Backoff{Min: 100 * time.Millisecond, Max: 30 * time.Second}
	for j.due {
		t.Sleep(j.delay())
		j.due = false
		if err := j.do(t); err != nil {
			j.logger.Debug(j.what+" must wait", "error", err)
			j.due = true
			backoff.Wait(t)
		}
	}
}

// A Timer is one of which only the last setting counts. The zero value is not set.
type Timer struct{ stop func() }

// Set has f called after d.
func (t *Timer) Set(l *loop.Loop, d time.Duration, f func()) {
	t.Stop()
	t.stop = l.After(d, f)
}

// Stop cancels the setting, if there is one. The timer may be nil.
func (t *Timer) Stop() {
	if t != nil && t.stop != nil {
		t.stop()
	}
}
