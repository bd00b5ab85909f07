package engine

import (
	"cmp"
	"fmt"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// AddMargin adds a check that something other than the segments would survive the loss of any one machine.
func (e *Engine) AddMargin(check func(*loop.Task) error) { e.margins = append(e.margins, check) }

func (e *Engine) checkMargins(t *loop.Task) (failures []string) {
	for _, check := range e.margins {
		if err := check(t); err != nil {
			failures = append(failures, err.Error())
		}
	}
	return failures
}

// Redundancy is done when the cluster could lose any one machine. A node that is down may yet return.
func (e *Engine) Redundancy(t *loop.Task) repair.Progress {
	if err := e.Store.Sync(t); err != nil {
		return repair.Progress{Stuck: []string{cmp.Or(e.Store.Refusal(), metastore.ErrUnreachable).Error()}}
	}
	p := e.Repairer.Repair(t)
	if failures := e.checkMargins(t); len(failures) > 0 {
		p.Done, p.Stuck = false, append(p.Stuck, failures...)
	}
	if why, forGood := e.Repairer.TooFewCopies(t); forGood {
		p.Impossible = why
	} else if why != "" {
		p.Done, p.Stuck = false, append(p.Stuck, why)
	}
	p.Impossible = cmp.Or(e.Repairer.TooFewNodes(false), p.Impossible)
	if p.Impossible != "" {
		p.Done = false
	}
	return p
}

// Retirement is done when a node has retired, and the cluster could lose any one of the others.
// An operator who removes the next machine as soon as this one is "safe to remove" loses nothing.
func (e *Engine) Retirement(t *loop.Task, name string) (repair.Progress, error) {
	p, err := e.Repairer.Retirement(t, name)
	if err != nil {
		return p, err
	}
	state := name + " goes on retiring"
	if p.Done {
		p, state = e.Redundancy(t), name+" has retired"
	}
	// A log with one copy does not hold up the retirement, so that is said only at its end.
	if why := cmp.Or(e.Repairer.TooFewNodes(true), p.Impossible); why != "" {
		p.Done, p.Impossible = false, fmt.Sprintf("%s, but %s", state, why)
	}
	return p, nil
}
