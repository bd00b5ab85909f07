package quorum

import (
	"errors"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Seal seals the members, takes the highest tail that they report, and copies
// the window that was in flight to a majority. It waits for no member that it
// can do without.
func (q *Loglet) Seal(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	return q.SealAndTell(t, p, func(loglet.Offset) {})
}

// SealAndTell is [Loglet.Seal] that tells of the tail before it copies the window. The tail counts only if the seal then succeeds.
func (q *Loglet) SealAndTell(t *loop.Task, p loglet.Placement, tell func(tail loglet.Offset)) (loglet.Offset, error) {
	reports, err := loop.Await(t, func(done func(tally, error)) {
		reports, out := make(tally, len(p.Members)), len(p.Members)
		for i, m := range p.Members {
			sealMethod.Go(q.endpoint, m.Node, &memberRequest{Member: m, Members: p.Members}, askTimeout, func(r *report, _ error) {
				reports[i] = r
				out--
				if _, _, ok := reports.decide(); ok || out == 0 {
					done(slices.Clone(reports), nil)
				}
			})
		}
	})
	if err != nil {
		return 0, err
	}
	reports = reports.excusing()
	if final, ok := reports.conclude(p.Members); !ok {
		return 0, final.explain(p.Members)
	}
	floor, tail, _ := reports.decide()
	if needsSecondRound(p, reports, tail) {
		if reports, tail, err = q.secondRound(t, p, reports, tail); err != nil {
			return 0, err
		}
	}
	tell(tail)
	if err := q.repair(t, p, reports, floor, tail); err != nil {
		return 0, fmt.Errorf("repairing offsets %d to %d: %w", floor, tail, err)
	}
	return tail, nil
}

// Committed implements [loglet.Prover]. It seals the members that it asks.
func (q *Loglet) Committed(t *loop.Task, p loglet.Placement) (commit loglet.Offset, _ error) {
	err := loop.Each(t, p.Members, func(t *loop.Task, _ int, m loglet.Member) error {
		r, err := sealMethod.Call(t, q.endpoint, m.Node, &memberRequest{Member: m}, askTimeout)
		if err == nil {
			commit = max(commit, r.Commit)
		}
		if err = q.onlySlow(m.Node, err); err == nil {
			return nil
		}
		// A commit point is proof even if the member cannot be sealed, so it is asked once more, with more patience.
		held, again := storedMethod.Call(t, q.endpoint, m.Node, &memberRequest{Member: loglet.Member{Node: m.Node, Copy: m.Copy}}, q.writeTimeout())
		if again != nil || held.Commit == nil {
			return err
		}
		commit = max(commit, *held.Commit)
		return nil
	})
	held, silent := q.askHolder(t, p)
	if held != nil && held.Commit != nil {
		commit = max(commit, *held.Commit)
	}
	return commit, errors.Join(err, silent)
}

// repair makes sure that a majority has synced everything from floor to tail.
func (q *Loglet) repair(t *loop.Task, p loglet.Placement, reports tally, floor, tail loglet.Offset) error {
	var (
		sources, others []loglet.Member
		starts          []loglet.Offset // what each of the others lacks begins here
	)
	need := majority(p)
	_, onMembers, _ := reports.decide() // Only the holder has the rest.
	for i, r := range reports {
		if r != nil && r.Tail == onMembers {
			sources = append(sources, p.Members[i])
		}
		if r != nil && r.Tail == tail && r.Assurance != Damaged {
			need--
			continue
		}
		start := floor
		if r != nil && r.Assurance != Damaged {
			start = max(floor, r.Tail)
		}
		others, starts = append(others, p.Members[i]), append(starts, start)
	}
	if need <= 0 || floor == tail {
		return nil
	}

	var window [][]byte
	for at := floor; at < tail; at = floor + loglet.Offset(len(window)) {
		var (
			batches [][]byte
			err     error
		)
		if at < onMembers {
			batches, _, err = q.readAny(t, readMethod, sources, loglet.Range{From: at, To: onMembers, Limit: 4 << 20})
		} else {
			batches, _, err = q.readAny(t, readHeldMethod, []loglet.Member{*p.Holder}, loglet.Range{From: at, To: tail, Limit: 4 << 20})
		}
		if err != nil {
			return err
		}
		window = append(window, batches...)
	}
	return t.Wait(func(done func(error)) {
		var failures []error
		spare := len(others) - need
		for i, m := range others {
			request := &writeRequest{Member: m, From: starts[i], Commit: floor}
			request.Blobs = window[starts[i]-floor:]
			repairMethod.Go(q.endpoint, m.Node, request, q.writeTimeout(), func(_ *rpc.Nothing, err error) {
				if err == nil {
					need--
				} else {
					failures = append(failures, err)
				}
				if need == 0 {
					done(nil)
				} else if len(failures) > spare {
					done(errors.Join(failures...))
				}
			})
		}
	})
}
