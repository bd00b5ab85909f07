package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// fullnessEvery is how often a node asks an operator's own etcd how full it is.
	fullnessEvery = 2 * time.Second
	// From these percentages of its quota, the size of that etcd is a warning, and a problem.
	fullnessWarning, fullnessProblem = 50, 80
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
	var found []finding.Finding
	r.engine.AddFindings(func() []finding.Finding { return found })
	for ; ; t.Sleep(t.UntilBeat(fullnessEvery)) {
		members, _ := loop.Block(t, time.Minute, func(ctx context.Context) ([]etcd.Fullness, error) { return r.kv.Client().Fullness(ctx), nil })
		known := finding.Lines(found)
		found = judgeFullness(members)
		for _, line := range finding.Lines(found) {
			if !slices.Contains(known, line) {
				r.config.Logger.Warn(line)
			}
		}
	}
}

// judgeFullness gives no exact sizes, so that every node's lines are the same and a status shows them once.
func judgeFullness(members []etcd.Fullness) (found []finding.Finding) {
	if slices.ContainsFunc(members, func(f etcd.Fullness) bool { return f.Full }) {
		return finding.OwnEtcdFull.Only()
	}
	for _, f := range members {
		switch {
		case f.Err != nil:
			found = append(found, finding.OwnEtcdUnmeasured.With(f.Endpoint, f.Err))
		case f.Quota == 0:
		case 100*f.Bytes > fullnessProblem*f.Quota:
			found = append(found, finding.OwnEtcdNearlyFull.With(f.Endpoint, fullnessProblem, humanize.IBytes(f.Quota)))
		case 100*f.Bytes > fullnessWarning*f.Quota:
			found = append(found, finding.OwnEtcdFilling.With(f.Endpoint, fullnessWarning, humanize.IBytes(f.Quota)))
		}
	}
	return found
}
