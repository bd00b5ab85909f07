package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// clockSteps is how far the machine's wall clock, which the nodes share, may be set forward during a run.
const clockSteps = time.Second

// longAge is an age that no entry reaches in the run, unless it is judged by a wrong clock.
func (r *run) longAge() time.Duration { return r.Duration + 24*time.Hour }

// longRetention is a policy under which nothing is due. The history shows any trim by age as one that nobody asked for.
func (r *run) longRetention() *api.Policy {
	return &api.Policy{RetainAge: durationpb.New(r.longAge()), CursorAge: durationpb.New(r.longAge())}
}

// wrongClock restarts one node with a date that is far ahead or behind. It then hands the logs
// to that node and back, so that the node both seals segments and applies their policies.
func (n *nemesis) wrongClock(rng *rand.Rand) (string, func()) {
	p, _ := n.victim(rng)
	if n.skewed || n.killed[p] {
		return "", nil
	}
	clockError := oneOf(rng, []time.Duration{-30, 30}) * n.longAge()
	flag := fmt.Sprint("--clock-error=", clockError)
	restartWith := func(command []string) {
		if p.Command = command; !n.killed[p] {
			n.kill([]*localcluster.Process{p})()
		}
	}
	n.skewed = true
	restartWith(append(slices.Clone(p.Command), flag))
	w := n.workload
	stop := repeat(rng, 1, func(ctx context.Context, rng *rand.Rand) {
		call, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		t, to := w.anyTarget(rng), p.Name
		if t.sequencer() == p.Name {
			to = oneOf(rng, w.gateways).name
		}
		_, _ = oneOf(rng, w.gateways).Swap(call, &api.SwapRequest{Log: t.name, Layout: &api.Layout{Nodes: []string{to}}}) // It may still be starting.
		sleep.For(ctx, between(rng, 50*time.Millisecond, 500*time.Millisecond))
	})
	return fmt.Sprintf("%s, by %v", p.Name, clockError), func() {
		stop()
		restartWith(slices.DeleteFunc(slices.Clone(p.Command), func(arg string) bool { return arg == flag }))
		n.skewed = false
	}
}
