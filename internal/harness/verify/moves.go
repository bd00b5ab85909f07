package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// These faults move sealed segments under the readers and the trims. They only ask:
// the cluster does the work, through whatever other faults come.

func (n *nemesis) migrate(rng *rand.Rand) (string, func()) {
	t, protocol := n.workload.anyTarget(rng), oneOf(rng, n.Protocols)
	return t.name + " to " + protocol, n.move(rng, &api.MoveSegmentsRequest{Log: t.name, Protocol: protocol, Confirmed: true})
}

// move asks for a move now and then, and sometimes cancels it half way.
func (n *nemesis) move(rng *rand.Rand, request *api.MoveSegmentsRequest) (stop func()) {
	return repeat(rng, 1, func(ctx context.Context, rng *rand.Rand) {
		request := request
		if oneIn(rng, 4) {
			request = &api.MoveSegmentsRequest{Log: request.Log}
		}
		call, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		// It is refused if too few nodes are up, and that is all that could be wrong with it.
		_, _ = oneOf(rng, n.workload.gateways).MoveSegments(call, request)
		sleep.For(ctx, between(rng, 100*time.Millisecond, time.Second))
	})
}

// retire adds a node and puts segments on it. Undoing that begins its retirement,
// perhaps amid other faults, and dismissGuest sees it through.
func (n *nemesis) retire(rng *rand.Rand) (string, func()) {
	if n.guest != nil {
		return "", nil
	}
	n.guests++
	guest, err := n.cluster.StartGuest(fmt.Sprint("guest", n.guests))
	if err != nil {
		n.violate(checker.ServiceResumes, "%v", err)
	}
	if err != nil || guest == nil {
		return "", nil
	}
	n.guest = guest
	w := n.workload
	stop := repeat(rng, 1, func(ctx context.Context, rng *rand.Rand) {
		call, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		t := w.anyTarget(rng)
		layout := w.randomLayout(t, rng)
		layout.Nodes = shuffled(rng, []string{guest.Name, oneOf(rng, w.gateways).name})
		_, _ = oneOf(rng, w.gateways).Swap(call, &api.SwapRequest{Log: t.name, Layout: layout, Confirmed: true}) // It may not have joined yet.
		sleep.For(ctx, between(rng, 50*time.Millisecond, 300*time.Millisecond))
	})
	return guest.Name, func() {
		stop()
		if oneIn(rng, 2) {
			ctx, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
			defer cancel()
			_, _ = oneOf(rng, w.gateways).RetireNode(ctx, &api.RetireNodeRequest{Node: guest.Name})
		}
	}
}

// dismissGuest retires the guest from a healed cluster, dead or alive, and destroys
// its disk the moment that is said to be safe. It reports whether that came to pass.
func (n *nemesis) dismissGuest(rng *rand.Rand) bool {
	guest, w := n.guest, n.workload
	if guest == nil {
		return true
	}
	n.guest = nil
	defer os.RemoveAll(guest.Dir)
	defer guest.Kill()
	c := oneOf(rng, w.gateways).client
	return w.mustFinish(checker.ServiceResumes, guest.Name+" did not retire", func(ctx context.Context) error {
		return retry(ctx, func() error {
			if err := c.RetireNode(ctx, guest.Name); err != nil {
				return errors.New(err.Error()) // It may be yet to join.
			}
			p, err := c.Retirement(ctx, guest.Name)
			if err != nil || p.Done {
				return err
			}
			if status, err := c.Status(ctx); err == nil && w.healthyButForChurn(status) && oneIn(rng, 4) {
				guest.Kill()
			}
			return fmt.Errorf("%d segments are left: %q", p.SegmentsLeft, p.Stuck)
		})
	})
}

// awaitRepair reports whether every segment of a healed cluster came to have all its copies.
func (w *workload) awaitRepair() bool {
	return w.mustFinish(checker.StaysReadable, "redundancy was not restored", func(ctx context.Context) error {
		return retry(ctx, func() error {
			status, err := w.gateways[0].client.Status(ctx)
			if n := status.GetUnderReplicatedSegments(); n > 0 {
				return fmt.Errorf("%d segments are under-replicated", n)
			}
			return err
		})
	})
}
