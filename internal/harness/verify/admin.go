package verify

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// swapEvent is the kind of event for a swap that was asked for and confirmed.
const swapEvent = "swap"

// atOnce is how soon a node of a sound cluster gives its status.
const atOnce = 200 * time.Millisecond

// cursor holds back each trim until its range has been read.
const cursor = "verify"

// trim keeps the last few seconds of a log, and now and then nothing at all.
//
// A trim destroys evidence, so each range is read once more before it goes. That
// read comes after the trim has been asked for, while a cursor holds it back.
func (w *workload) trim(t *target, rng *rand.Rand) {
	hold := func(g *gateway, position uint64) error {
		return w.acrossRestores(func() error { return g.client.Log(t.name).SetCursor(w.waiting, cursor, position) })
	}
	if !w.insist(hold(w.gateways[0], 0), "setting a cursor on %s", t.name) {
		return
	}
	var tails []uint64
	for sleep.For(w.loading, between(rng, 200*time.Millisecond, 2*time.Second)) {
		tails = append(tails, t.tail.Load())
		from, before := t.trimmed.Load(), tails[max(0, len(tails)-8)]
		if oneIn(rng, 12) {
			before = tails[len(tails)-1]
		}
		if before <= from {
			continue
		}
		g := oneOf(rng, w.gateways)
		var point uint64
		err := w.acrossRestores(func() (err error) {
			point, err = g.client.Log(t.name).Trim(w.waiting, before)
			return err
		})
		if !w.insist(err, "trimming %s", t.name) {
			return
		}
		if point > from {
			w.violate(checker.StaysReadable, "%s was trimmed to %d, past a cursor at %d", t.name, point, from)
		}
		if w.read(w.waiting, t, g.readAnywhere, &api.ReadRequest{From: &from, To: &before}, new(atomic.Uint64)) != nil {
			continue
		}
		t.BeginTrim(w.now(), before)
		t.trimmed.Store(before)
		if !w.insist(hold(g, before), "moving a cursor on %s", t.name) {
			return
		}
	}
}

func (w *workload) watchChain(t *target, rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(w.waiting, 200*time.Millisecond)
	defer cancel()
	began := w.now()
	chain, err := oneOf(rng, w.gateways).GetChain(ctx, &api.GetChainRequest{Log: t.name})
	if segments := chain.GetSegments(); len(segments) > 0 {
		t.SawChain(began, w.now(), segments)
		t.open.Store(segments[len(segments)-1])
	} else if !api.AsError(err).Retryable() {
		w.history.Violate(checker.HonestErrors, w.now(), "the chain of %s was empty or missing: %v", t.name, err)
	}
}

// anyCommitRule draws a commit rule, so that each run has both.
func anyCommitRule(rng *rand.Rand) string {
	return oneOf(rng, []string{api.CommitWitnessed, api.CommitFast})
}

func (w *workload) randomLayout(t *target, rng *rand.Rand) *api.Layout {
	layout := &api.Layout{Protocol: oneOf(rng, w.Protocols), Replicas: 3, Stripes: 2 + rng.Uint32N(3), SegmentBytes: t.segmentBytes, Commit: anyCommitRule(rng)}
	// The entries shrink to a fraction of their size, so compression takes most of the load off the links and disks.
	if layout.Compress = api.CompressNone; oneIn(rng, 4) {
		layout.Compress = api.CompressZstd
	}
	if len(w.gateways) >= 5 && oneIn(rng, 4) {
		layout.Replicas = 5
	}
	if !oneIn(rng, 4) {
		for _, g := range shuffled(rng, w.gateways)[:layout.Replicas] {
			layout.Nodes = append(layout.Nodes, g.name)
		}
	}
	return layout
}

// swapAtRandom asks any node for any swap, onto machines that may be down.
func (w *workload) swapAtRandom(ctx context.Context, rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	t, began := w.anyTarget(rng), w.now()
	answer, err := oneOf(rng, w.gateways).Swap(ctx, &api.SwapRequest{Log: t.name, Layout: w.randomLayout(t, rng), Confirmed: true})
	if err == nil {
		w.noteSwap(t, began, answer.GetSegment())
	} else if !api.AsError(err).Retryable() {
		w.insist(err, "swapping %s", t.name)
	}
}

func (w *workload) noteSwap(t *target, began time.Duration, opened *api.Segment) {
	t.open.Store(opened)
	w.history.Note(checker.Event{Kind: swapEvent, Text: t.name + " to " + opened.GetProtocol() + " at " + opened.GetSequencer(), Began: began, Ended: w.now()})
}

// status asks every node, and returns the answers that come in time.
func (w *workload) status(within time.Duration) map[string]*api.StatusResponse {
	ctx, cancel := context.WithTimeout(context.Background(), within)
	defer cancel()
	answers := make([]chan *api.StatusResponse, len(w.gateways))
	for i, g := range w.gateways {
		answers[i] = make(chan *api.StatusResponse, 1)
		go func() {
			answer, _ := g.Status(ctx, &api.StatusRequest{})
			answers[i] <- answer
		}()
	}
	all := map[string]*api.StatusResponse{}
	for i, g := range w.gateways {
		if answer := <-answers[i]; answer != nil {
			all[g.name] = answer
		}
	}
	return all
}

// healthyButForChurn reports whether a status has no problem but the full table that the workload causes on purpose.
// That problem would otherwise hide a status that misses a fault.
func (w *workload) healthyButForChurn(status *api.StatusResponse) bool {
	return status.GetHealthy() || slices.Equal(status.GetProblems(), []string{finding.TableFull.With(w.churn.name).String()})
}

// metadataLeader returns a node that takes itself for the leader, or nothing.
func (w *workload) metadataLeader() string {
	for name, status := range w.status(atOnce) {
		if status.GetMetadataLeader() == name {
			return name
		}
	}
	return ""
}
