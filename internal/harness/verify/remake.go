package verify

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// remade is the name of a log that is deleted and made again all the time, under clients that outlive it.
const remade = "remade"

func (w *workload) startRemaking(links ...[]string) {
	w.every(time.Millisecond, w.liveOneLife)
	for _, endpoints := range links {
		for _, pipeline := range []bool{false, false, true} {
			w.spawn(func(rng *rand.Rand) { w.appendToAnyLife(endpoints, pipeline, rng) })
		}
	}
}

// liveOneLife makes the log, reads all of it, and deletes it with a follower still reading.
func (w *workload) liveOneLife(rng *rand.Rand) {
	w.betweenLives.Lock()
	defer w.betweenLives.Unlock()
	c := oneOf(rng, w.gateways).client
	life := w.lives.Creating(w.now())
	if !w.insist(c.CreateLog(w.waiting, remade, &api.Layout{Protocol: oneOf(rng, w.Protocols)}), "creating log %s", remade) {
		return
	}
	w.lives.Created(w.now())
	bounds, err := c.Log(remade).Bounds(w.waiting)
	if !w.insist(err, "checking the tail of %s", remade) {
		return
	}
	got := func(d delivery) {
		for i, data := range d.entries {
			entry, err := strconv.ParseUint(string(data), 10, 64)
			if err != nil {
				entry = math.MaxUint64
			}
			w.lives.Got(life, d.position+uint64(i), entry)
		}
	}

	var follower sync.WaitGroup
	defer follower.Wait()
	following, stopFollowing := context.WithCancel(w.waiting)
	defer stopFollowing()
	g := oneOf(rng, w.gateways)
	follower.Go(func() {
		_ = g.readHere(following, &api.ReadRequest{Log: remade, LogId: bounds.LogId, Follow: true}, got) // It ends with the log, or the node.
	})

	sleep.For(w.loading, between(rng, 100*time.Millisecond, 3*time.Second))
	lastRead := w.now()
	w.insist(oneOf(rng, w.gateways).readAnywhere(w.waiting, &api.ReadRequest{Log: remade}, got), "reading %s", remade)
	w.lives.Deleting(w.now(), lastRead)
	if w.insist(c.DeleteLog(w.waiting, remade), "deleting log %s", remade) {
		w.lives.Deleted(w.now())
		w.deletions.Add(1)
	}
	sleep.For(w.loading, between(rng, time.Millisecond, 100*time.Millisecond))
}

// awaitDeletion requires one more of the log's lives to end while a fault lasts.
func (w *workload) awaitDeletion(fault string) bool {
	before := w.deletions.Load()
	return w.mustFinish(checker.NoOutage, "no log was deleted during "+fault, func(ctx context.Context) error {
		for w.deletions.Load() == before {
			if !sleep.For(ctx, 10*time.Millisecond) {
				return ctx.Err()
			}
		}
		return nil
	})
}

// deleteRevived returns once the log, which was deleted before a restore, is known to be absent. If some copy of it had not
// been collected, the restore brings it back disabled, and the operator deletes it. In any other state it is left to be noticed.
func (w *workload) deleteRevived(ctx context.Context) error {
	for c := w.gateways[0].client; ; {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		_, err := c.Log(remade).Bounds(attempt)
		if cancel(); api.AsError(err).GetCode() == api.Error_NO_SUCH_LOG {
			return nil
		}
		status, _ := c.Status(ctx)
		// Among many disabled logs this one may have no line of its own. An older build gives only lines.
		disabled := func(f *api.Finding) bool {
			return f.Code == "LOG_DISABLED" && f.Severity == "problem" && slices.Contains(f.Subjects, remade)
		}
		if slices.ContainsFunc(status.GetFindings(), disabled) || strings.Contains(strings.Join(status.GetProblems(), "\n"), fmt.Sprintf("log %q is disabled", remade)) {
			w.sayf("  the restore has brought back log %s, disabled", remade)
			return c.DeleteLog(ctx, remade)
		}
		if !sleep.For(ctx, 10*time.Millisecond) {
			return fmt.Errorf("log %s had been deleted, and is neither absent nor disabled", remade)
		}
	}
}

// appendToAnyLife appends in bursts, so that some deletions find it busy and others idle.
func (w *workload) appendToAnyLife(endpoints []string, pipeline bool, rng *rand.Rand) {
	w.withClient(endpoints, rng, func(c *client.Client) {
		caller, log := w.writers.Add(1), c.Log(remade)
		send := func(data []byte) (uint64, error) { return log.Append(w.waiting, data) }
		if pipeline {
			writer, failures := log.NewWriter(), 0
			send = func(data []byte) (uint64, error) {
				position, err := writer.Append(w.waiting, client.Batch{Entries: [][]byte{data}})
				if writer = writer.Resume(); err != nil {
					failures++
				}
				if failures == 3 { // It has had its chances to enter the next log. Only another writer may.
					writer.Close()
					caller, writer, failures = w.writers.Add(1), log.NewWriter(), 0
				}
				return position, err
			}
		}
		for sleep.For(w.loading, between(rng, time.Millisecond, 2*time.Second)) {
			for burst := rng.IntN(30); burst >= 0 && sleep.For(w.loading, time.Millisecond); burst-- {
				entry := w.lives.BeginAppend(w.now(), caller, pipeline)
				if position, err := send(fmt.Append(nil, entry)); !w.gaveUp() {
					w.lives.EndAppend(entry, w.now(), position, err)
				}
			}
		}
	})
}
