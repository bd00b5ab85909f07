package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// fullnessEvery is how often a node asks an operator's own etcd how full it is.
	fullnessEvery = 2 * time.Second
	// From these percentages of its quota, the size of that etcd is a warning, and a problem.
	fullnessWarning, fullnessProblem = 50, 80

	seeOwnEtcd = `as "Your own etcd" in docs/production.md shows`
)

// checkOwnEtcd waits until an operator's own etcd answers, and fails if its settings do not suit.
func (r *incarnation) checkOwnEtcd() error {
	for complained := time.Now(); ; {
		ctx, cancel := context.WithTimeout(r.ctx, 2*complainEvery)
		err := r.kv.CheckSettings(ctx)
		cancel()
		if err == nil || errors.Is(err, etcd.ErrUnsuitable) {
			return err
		} else if !sleep.For(r.ctx, 10*meetPause) {
			return context.Cause(r.ctx)
		} else if time.Since(complained) > complainEvery {
			r.config.Logger.Warn("waiting for the etcd at --metadata; if it hangs up, compare its TLS settings with --metadata-certs", "reason", err)
			complained = time.Now()
		}
	}
}

// watchOwnEtcd reports an operator's own etcd that is filling up. By default etcd keeps every revision for ever.
func (r *incarnation) watchOwnEtcd(t *loop.Task) {
	var problems, warnings []string
	r.engine.AddProblems(engine.Cause, func() []string { return problems })
	r.engine.AddWarnings(func() []string { return warnings })
	for ; ; t.Sleep(t.UntilBeat(fullnessEvery)) {
		members, _ := loop.Block(t, time.Minute, func(ctx context.Context) ([]etcd.Fullness, error) { return r.kv.Client().Fullness(ctx), nil })
		known := slices.Concat(problems, warnings)
		problems, warnings = judgeFullness(members)
		for _, finding := range slices.Concat(problems, warnings) {
			if !slices.Contains(known, finding) {
				r.config.Logger.Warn(finding)
			}
		}
	}
}

// judgeFullness gives no exact sizes, so that every node's lines are the same and a status shows them once.
func judgeFullness(members []etcd.Fullness) (problems, warnings []string) {
	if slices.ContainsFunc(members, func(f etcd.Fullness) bool { return f.Full }) {
		return []string{"the metadata store is full: etcd has reached its quota, so no log can be changed or survive a second failover; " +
			"compact it, defragment it and disarm its alarm, " + seeOwnEtcd}, nil
	}
	for _, f := range members {
		over := func(percent int) string {
			return fmt.Sprintf("etcd at %s has used over %d%% of its quota of %s, and takes no writes once it is full: compact and defragment it, %s",
				f.Endpoint, percent, humanize.IBytes(f.Quota), seeOwnEtcd)
		}
		switch {
		case f.Err != nil:
			warnings = append(warnings, fmt.Sprintf("etcd at %s does not say how full it is (%v): watch its size yourself, %s", f.Endpoint, f.Err, seeOwnEtcd))
		case f.Quota == 0:
		case 100*f.Bytes > fullnessProblem*f.Quota:
			problems = append(problems, over(fullnessProblem))
		case 100*f.Bytes > fullnessWarning*f.Quota:
			warnings = append(warnings, over(fullnessWarning))
		}
	}
	return problems, warnings
}
