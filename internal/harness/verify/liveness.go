package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// promptly is mustFinish for something that a client waits for. If that takes longer than
// MaxOutage it is a violation, and the run goes on to find out how long it does take.
func (w *workload) promptly(p checker.Promise, what string, do func(context.Context) error) bool {
	began := w.now()
	finished := w.mustFinish(p, what, do)
	if took := w.now() - began; finished && took > w.MaxOutage {
		w.violate(p, "%s, for %v", what, took.Round(time.Millisecond))
	}
	return finished
}

// mustFinish runs something that must finish. If it does not, that is a violation.
// If it takes long, what the nodes have to say for themselves is shown.
func (w *workload) mustFinish(p checker.Promise, what string, do func(context.Context) error) bool {
	w.history.Probe(p)
	ctx, cancel := context.WithTimeout(context.Background(), w.Timeout)
	defer cancel()
	defer time.AfterFunc(min(w.MaxOutage, w.Timeout/4), func() {
		w.sayf("  this is taking long, and may end in %q", what)
		w.sayProblems()
	}).Stop()
	err := do(ctx)
	if err != nil {
		w.violate(p, "%s: %v", what, err)
		w.sayProblems()
	}
	return err == nil
}

func (w *workload) sayProblems() {
	for name, status := range w.status(5 * time.Second) {
		w.sayf("  %s reports %q", name, status.GetProblems())
	}
}

// retry calls f until it succeeds, fails for good, or ctx ends.
func retry(ctx context.Context, f func() error) error {
	for {
		if err := f(); !api.AsError(err).Retryable() || !sleep.For(ctx, 10*time.Millisecond) {
			return err
		}
	}
}

// probe reports whether an ordinary client can append to each log, check its tail, and read the entry back.
func (w *workload) probe(promise checker.Promise, when string) bool {
	what := "no service " + when
	served := w.promptly(promise, what, func(ctx context.Context) error {
		waiting, served := context.WithCancel(ctx)
		defer served()
		go w.challenge(waiting, when)
		for _, t := range w.targets() {
			if t == w.churn {
				continue
			}
			if err := w.probeLog(ctx, t); err != nil {
				return err
			}
		}
		return nil
	})
	// This log's deduplication table is full on purpose, so a new writer may have to wait for its turn.
	return served && w.mustFinish(promise, what, func(ctx context.Context) error { return w.probeLog(ctx, w.churn) })
}

func (w *workload) probeLog(ctx context.Context, t *target) error {
	position, err := w.probeAppend(ctx, t)
	landed := err == nil
	if !landed && !failedCondition(err) {
		return fmt.Errorf("appending to %s: %w", t.name, err)
	}
	check := t.BeginTail(w.now())
	bounds, err := w.gateways[0].client.Log(t.name).Bounds(ctx)
	t.EndTail(check, w.now(), bounds, err)
	if err != nil {
		return fmt.Errorf("checking the tail of %s: %w", t.name, err)
	}
	if !landed { // An earlier entry may be in a sealed segment, whose majority a fault may have taken.
		return nil
	}
	own := &api.ReadRequest{From: &position, To: new(position + 1)}
	if err := w.read(ctx, t, w.gateways[0].readAnywhere, own, new(atomic.Uint64)); api.AsError(err).Retryable() { // It may have been trimmed by now.
		return fmt.Errorf("reading %s: %w", t.name, err)
	}
	return nil
}

// probeAppend tries again if it went unanswered for so long that it may expire, and did.
func (w *workload) probeAppend(ctx context.Context, t *target) (uint64, error) {
	for {
		began := w.now()
		id := t.BeginAppend(began, checker.Batch{Entries: 1})
		position, err := w.gateways[0].client.Log(t.name).AppendBatch(ctx, t.batch(id, 1, 0))
		t.EndAppend(id, w.now(), position, err)
		if !t.mayHaveExpired(err, w.now()-began) {
			return position, err
		}
	}
}

// settle brings a healed cluster to where it can lose any one node: all are up,
// the metadata store has all its voters, and each log has a new segment. Repairs
// may still be under way. Half the time the metadata leader is made the sequencer,
// which is the worst machine to lose.
func (w *workload) settle(rng *rand.Rand) bool {
	return w.mustFinish(checker.ServiceResumes, "the healed cluster did not settle", func(ctx context.Context) error {
		if err := errors.Join(w.cluster.WaitReady(ctx), retry(ctx, w.allUp)); err != nil {
			return err
		}
		for _, t := range w.targets() {
			layout, began := w.randomLayout(t, rng), w.now()
			if leader := w.metadataLeader(); oneIn(rng, 2) && leader != "" {
				layout.Nodes = []string{leader}
			}
			opened, err := oneOf(rng, w.gateways).client.Log(t.name).Swap(ctx, layout, client.Confirmed)
			if err != nil {
				return fmt.Errorf("swapping %s: %w", t.name, err)
			}
			w.noteSwap(t, began, opened)
		}
		return nil
	})
}

func (w *workload) allUp() error {
	all := w.status(statusTime)
	for _, g := range w.gateways {
		if all[g.name] == nil {
			return fmt.Errorf("%s does not answer", g.name)
		}
		for _, node := range all[g.name].GetNodes() {
			if node.GetState() != "up" {
				return fmt.Errorf("%s takes %s to be %s", g.name, node.GetName(), node.GetState())
			}
		}
		for _, problem := range all[g.name].GetProblems() {
			if strings.Contains(problem, " vote, not ") {
				return fmt.Errorf("%s reports that %s", g.name, problem)
			}
		}
	}
	return nil
}

// finish ends the load on a healed cluster, and reports whether every call
// ended, every follower caught up and every node could read everything.
func (w *workload) finish() bool {
	w.stopLoading()
	timer := time.AfterFunc(w.Timeout, w.stopWaiting)
	w.clients.Wait()
	finished := timer.Stop() && w.mustFinish(checker.ReadsFinish, "a follower fell behind for good", w.awaitFollowers)
	w.stopFollowing()
	w.followers.Wait()
	w.lives.Check(w.history)
	// A hang has been recorded by now, and what can still be read is evidence.
	w.waiting, w.stopWaiting = context.WithCancel(context.Background())
	return w.readBack() && finished && w.awaitRepair()
}

func (w *workload) awaitFollowers(ctx context.Context) error {
	for _, t := range w.targets() {
		var tail uint64
		err := retry(ctx, func() (err error) {
			tail, err = w.checkTail(ctx, w.gateways[0], t)
			return err
		})
		if err != nil {
			return fmt.Errorf("checking the tail of %s: %w", t.name, err)
		}
		for name, reached := range t.followed {
			for reached.Load() < tail {
				if !sleep.For(ctx, 10*time.Millisecond) {
					return fmt.Errorf("that of %s at %s is at position %d of %d", t.name, name, reached.Load(), tail)
				}
			}
		}
	}
	return nil
}

// readBack reads all that has not been trimmed, through each node.
func (w *workload) readBack() bool {
	return w.readBackFrom(w.targets(), func(t *target) uint64 { return t.trimmed.Load() })
}

// readBackFrom is readBack for some logs, each from a position that is not being trimmed.
func (w *workload) readBackFrom(targets []*target, from func(*target) uint64) bool {
	return w.mustFinish(checker.StaysReadable, "the logs could not be read back", func(ctx context.Context) error {
		var group errgroup.Group
		for _, t := range targets {
			for _, g := range w.gateways {
				group.Go(func() error {
					var reached atomic.Uint64
					reached.Store(from(t))
					err := retry(ctx, func() error {
						return w.read(ctx, t, g.readHere, &api.ReadRequest{From: new(reached.Load())}, &reached)
					})
					if err != nil {
						return fmt.Errorf("%s at %s stopped at position %d: %w", t.name, g.name, reached.Load(), err)
					}
					return nil
				})
			}
		}
		return group.Wait()
	})
}
