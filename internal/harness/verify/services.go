package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// Services are programs that use package client from far away. They start and die, give up on
// calls, and sit idle, and in any run that has faults their links to the nodes are bad.

// idleWindow is the deduplication window of the log that the idle services use.
const idleWindow = 2 * time.Second

func (w *workload) startServices() error {
	distant, err := w.badLinks(150, 3*time.Second)
	if err != nil {
		return err
	}
	// An idle service sends little, so its links must fail often, and quickly, to leave its appends unresolved.
	shaky, err := w.badLinks(8, 50*time.Millisecond)
	if err != nil {
		return err
	}
	for range 4 {
		w.every(10*time.Millisecond, func(rng *rand.Rand) { w.liveBriefly(distant, rng) })
	}
	for range 2 {
		w.spawn(func(rng *rand.Rand) { w.readFromAfar(distant, rng) })
	}
	for range 24 {
		w.spawn(func(rng *rand.Rand) { w.appendRarely(shaky, rng) })
	}
	w.startRemaking(distant, shaky)
	return nil
}

// badLinks returns an endpoint for each node.
func (w *workload) badLinks(odds int, longest time.Duration) (endpoints []string, _ error) {
	if len(w.Faults) == 0 {
		return w.cluster.Endpoints(), nil
	}
	for _, endpoint := range w.cluster.Endpoints() {
		link, err := partition.NewFlaky(w.loading, endpoint, odds, longest)
		if err != nil {
			return nil, err
		}
		w.links, endpoints = append(w.links, link), append(endpoints, link.Endpoint())
	}
	return endpoints, nil
}

// withClient runs a service, which speaks only gRPC half of the time.
func (w *workload) withClient(endpoints []string, rng *rand.Rand, service func(*client.Client)) {
	options := slices.Clone(w.cluster.ClientOptions())
	if oneIn(rng, 2) {
		options = append(options, client.WithDialOptions())
	}
	c, err := client.Dial(endpoints, options...)
	if w.insist(err, "dialling %v", endpoints) {
		defer c.Close()
		service(c)
	}
}

// liveBriefly is a service that lives for a moment, and dies with appends in flight.
func (w *workload) liveBriefly(endpoints []string, rng *rand.Rand) {
	w.withClient(endpoints, rng, func(c *client.Client) {
		t, number, abandoning := w.orders, w.writers.Add(1), oneIn(rng, 3)
		var options []client.WriterOption
		if oneIn(rng, 3) {
			options = append(options, client.Named(fmt.Sprint("service-", number), 0))
		}
		writer := c.Log(t.name).NewWriter(options...)
		life, die := context.WithTimeout(w.loading, between(rng, 50*time.Millisecond, 4*time.Second))
		defer die()
		for sleep.For(life, between(rng, time.Millisecond, 30*time.Millisecond)) {
			entries, size := w.draw(rng)
			id := t.BeginAppend(w.now(), checker.Batch{Writer: number, Entries: entries, Pipelined: true})
			batch := t.batch(id, entries, size)
			done := func(position uint64, err error) { t.EndAppend(id, w.now(), position, err) }
			if abandoning {
				ctx, cancel := context.WithTimeout(life, between(rng, time.Millisecond, 20*time.Millisecond))
				position, err := writer.Append(ctx, batch)
				cancel()
				if done(position, err); errors.Is(err, client.ErrRefused) {
					return // It was not even queued, and the history has no room for a gap in a writer's appends.
				}
			} else if err := writer.Send(life, batch, done); err != nil {
				done(0, err)
				return
			}
		}
	})
}

// readFromAfar checks the tail and reads up to it, or follows for a while.
func (w *workload) readFromAfar(endpoints []string, rng *rand.Rand) {
	w.withClient(endpoints, rng, func(c *client.Client) {
		t, afar := w.orders, &gateway{client: c}
		for sleep.For(w.loading, between(rng, 10*time.Millisecond, 300*time.Millisecond)) {
			check := t.BeginTail(w.now())
			bounds, err := c.Log(t.name).Bounds(w.waiting)
			if t.EndTail(check, w.now(), bounds, err); err != nil {
				continue
			}
			ctx, cancel := context.WithTimeout(w.waiting, between(rng, 100*time.Millisecond, 5*time.Second))
			from := bounds.Tail - min(bounds.Tail, rng.Uint64N(1000))
			_ = w.read(ctx, t, afar.readAnywhere, &api.ReadRequest{From: &from, Follow: oneIn(rng, 4)}, new(atomic.Uint64))
			cancel()
		}
	})
}

// appendRarely is a service that the log forgets between its appends.
func (w *workload) appendRarely(endpoints []string, rng *rand.Rand) {
	w.withClient(endpoints, rng, func(c *client.Client) {
		for pause := between(rng, time.Millisecond, idleWindow); sleep.For(w.loading, pause); pause = between(rng, idleWindow/2, 2*idleWindow) {
			t, began := w.idle, w.now()
			id := t.BeginAppend(began, checker.Batch{Entries: 1})
			position, err := c.Log(t.name).AppendBatch(w.waiting, t.batch(id, 1, 0))
			if t.mayHaveExpired(err, w.now()-began) {
				t.EndAppend(id, w.now(), position, err)
			} else {
				w.endUnboundedAppend(t, id, position, err)
			}
		}
	})
}
