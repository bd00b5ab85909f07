package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
)

// stormReaders is how many cursors a storm moves at once, each as fast as it is answered.
const stormReaders = 64

// cursorStorm has many readers move their cursors, and now and then check that no trim has passed one.
// It is a fault that a cluster must work through, so the logs must go on swapping and serving meanwhile.
func (n *nemesis) cursorStorm(rng *rand.Rand) (string, func()) {
	w := n.workload
	t := w.anyTarget(rng)
	stopSwapping := repeat(rng, 1, func(ctx context.Context, rng *rand.Rand) { w.swapAtRandom(ctx, rng) })
	stop := repeat(rng, stormReaders, func(ctx context.Context, rng *rand.Rand) { w.holdCursor(ctx, t, rng) })
	return fmt.Sprintf("%d readers of %s", stormReaders, t.name), func() {
		stop()
		stopSwapping()
	}
}

// holdCursor takes one cursor through its life. It starts at the trim point, in the way of the next trim.
func (w *workload) holdCursor(ctx context.Context, t *target, rng *rand.Rand) {
	name, g := fmt.Sprintf("storm.%x", rng.Uint64()), oneOf(rng, w.gateways)
	// The deletion outlasts the storm, since the cluster may not be working when that ends.
	defer w.clients.Go(func() {
		err := w.acrossRestores(func() error { return g.client.Log(t.name).DeleteCursor(w.waiting, name) })
		w.insist(err, "deleting a cursor of %s", t.name)
	})
	for position, moves := t.trimmed.Load(), rng.IntN(100); moves >= 0 && ctx.Err() == nil; moves-- {
		call, cancel := context.WithTimeout(ctx, time.Second)
		_, err := g.SetCursor(call, &api.SetCursorRequest{Log: t.name, Name: name, Position: position})
		var bounds *api.TailResponse
		if err == nil && oneIn(rng, 8) {
			bounds, _ = oneOf(rng, w.gateways).Tail(call, &api.TailRequest{Log: t.name})
		}
		cancel()
		if bounds.GetTrimPoint() > position {
			w.violate(checker.StaysReadable, "%s was trimmed to %d, past the cursor %s at %d", t.name, bounds.GetTrimPoint(), name, position)
		}
		if e := api.AsError(err); err != nil && !e.Retryable() && e.Code != api.Error_TRIMMED {
			w.insist(err, "moving a cursor of %s", t.name)
		}
		if position++; err != nil {
			return
		}
	}
}
