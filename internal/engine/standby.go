package engine

import (
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/process/printable"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// MaxCopied bounds the positions, generations and epochs that a copier gives, so that no log can count far enough to wrap around.
const MaxCopied = 1 << 62

const maxClusterID, maxEndpointBytes = 128, 256 * api.MaxSourceEndpoints

// CreateStandby is [Engine.CreateLog] for a log that takes only imports from a source until it is promoted.
func (e *Engine) CreateStandby(t *loop.Task, name string, request chain.SwapRequest, source *chain.Source) error {
	if err := metastore.CheckName("source", source.Log); err != nil {
		return err
	} else if source.ID == 0 || source.Start > MaxCopied || len(source.Cluster) > maxClusterID {
		return api.Errorf(api.Error_INVALID, "a source needs the log_id, cluster_id and trim point that a tail check of it gives")
	} else if len(source.Endpoints) > maxEndpointBytes || strings.Count(source.Endpoints, ",") >= api.MaxSourceEndpoints {
		return api.Errorf(api.Error_INVALID, "a source has at most %d endpoints, in %d bytes", api.MaxSourceEndpoints, maxEndpointBytes)
	} else if text := source.Cluster + source.Endpoints; printable.Escape(text) != text {
		return api.Errorf(api.Error_INVALID, "a source's cluster_id and endpoints must be printable text")
	}
	if err := e.Store.Sync(t); err != nil {
		return err
	}
	if e.Store.ClusterVersion() < version.V4 {
		source.Endpoints = ""
	}
	request.Source, request.Marked = source, true
	return e.CreateLog(t, name, request)
}

// RequireCopy fails unless the log was made as a copy of another.
func (l Log) RequireCopy() error {
	if err := l.Chain().Refusal(); err != nil || l.Chain().Open().Source != nil {
		return err
	}
	return api.Errorf(api.Error_INVALID, "log %q is no standby: it was not made as a copy of another", l.Name())
}

// MayDescendFrom reports whether the log may have entries of the log with an ID. A copy knows only its own
// source, so the answer is no only if this cluster still has each log of the line, back to one that is no copy.
func (l Log) MayDescendFrom(id uint64) bool {
	seen := map[uint64]bool{id: true}
	for c := l.Chain(); c != nil && c.Refusal() == nil; {
		source := c.Open().Source
		if source == nil {
			return false
		} else if c = l.engine.Store.Chain(source.Log); seen[source.ID] || c != nil && c.ID != source.ID {
			break
		}
		seen[source.ID] = true
	}
	return true
}

// KeepSourceCounts must come before an import with a generation or an epoch that [dedup.Outgrows] the counts last returned.
func (l Log) KeepSourceCounts(t *loop.Task, now chain.SourceCounts) (chain.SourceCounts, error) {
	if c := l.Chain(); c.Left() != nil || !dedup.Outgrows(now.Report(), c.SourceCounts.Report()) {
		return c.SourceCounts, nil
	}
	err := l.log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.RaiseSourceCounts(now), c.Refusal() })
	return l.Chain().SourceCounts, err
}

// ImportGap makes a standby skip the positions that its source has lost, if its tail is at the first of them. The answer is as for an import.
func (l Log) ImportGap(t *loop.Task, from, to batch.Position) (dedup.Answer, error) {
	answer, err := l.decide(t, batch.GapRecord(from, to))
	if err != nil || answer.Code == api.Error_FENCED || answer.OverQuota() {
		return answer, err
	}
	tail, err := l.finishGap(t)
	return dedup.Answer{Value: uint64(tail)}, err
}

// finishGap has a handover make the gap that the sequencer has decided on, if there is one, and returns the tail.
// The node that asked for the gap may have died, so whoever finds one unfinished does this.
func (l Log) finishGap(t *loop.Task) (batch.Position, error) {
	for {
		tail, err := l.engine.Gateway.Tail(t, l.log)
		if err != nil {
			return 0, err
		} else if tail.Copy == nil || tail.Copy.GapTo == 0 || tail.Copy.Promoted {
			return tail.CommitPoint.Position, nil
		}
		gap := &chain.SourceGap{From: tail.CommitPoint.Position, To: tail.Copy.GapTo}
		_, err = l.engine.Controller.Swap(t, l.log, chain.SwapRequest{ID: t.NewID(), By: l.engine.Name, Reason: "the source has a gap", Gap: gap})
		if err != nil && api.AsError(err).Code != api.Error_SUPERSEDED {
			return 0, err
		}
	}
}

// CheckUnconfirmedPromotion refuses to promote a standby whose source may still take appends. No node can reach
// the source, so the caller must stop it, or take it for lost. A fork's source is meant to go on.
func (l Log) CheckUnconfirmedPromotion(t *loop.Task) error {
	if err := l.RequireCopy(); err != nil || !l.Chain().Open().Source.Follows {
		return err
	} else if err := l.engine.Store.Sync(t); err != nil || l.engine.Store.ClusterVersion() < version.V4 { // Clients of 0.2.1 work until then.
		return err
	}
	if tail, err := l.engine.Gateway.Tail(t, l.log); err != nil || tail.Copy != nil && tail.Copy.Promoted {
		return err
	}
	return api.Errorf(api.Error_UNCONFIRMED, "the source of log %q may still take appends, at the same positions: "+
		"use this release's 'switchyard log promote', or stop the source, wait for the rest of it, and confirm the call", l.Name())
}

// Promote lets a standby take appends, and returns the position of its first. It is no error if the log has been promoted already.
func (l Log) Promote(t *loop.Task, expectTail *batch.Position) (batch.Position, error) {
	if err := l.RequireCopy(); err != nil {
		return 0, err
	}
	record := batch.Record{Verdict: batch.Promotion}
	if expectTail != nil {
		record.Conditional, record.ExpectTail = true, *expectTail
	}
	for {
		if _, err := l.finishGap(t); err != nil {
			return 0, err
		}
		answer, err := l.decide(t, record)
		switch at := batch.Position(answer.Value); {
		case err != nil:
			return 0, err
		case expectTail != nil && at != *expectTail:
			return 0, l.copiedElsewhere(at, *expectTail)
		case answer.Code != api.Error_WRONG_TAIL: // Otherwise another gap has come in between.
			return at, nil
		}
	}
}

// CheckCopiedTo refuses a promotion at a position that a standby has yet to reach.
func (l Log) CheckCopiedTo(t *loop.Task, position batch.Position) error {
	if err := l.RequireCopy(); err != nil {
		return err
	}
	tail, err := l.engine.Gateway.Tail(t, l.log)
	if err != nil || tail.Copy == nil || tail.Copy.Promoted || position <= max(tail.CommitPoint.Position, tail.Copy.GapTo) {
		return err
	}
	return l.copiedElsewhere(max(tail.CommitPoint.Position, tail.Copy.GapTo), position)
}

func (l Log) copiedElsewhere(at, expected batch.Position) error {
	return api.Errorf(api.Error_WRONG_TAIL, "log %q has its source's entries up to position %d, not %d", l.Name(), at, expected).With(uint64(at))
}

func (l Log) decide(t *loop.Task, record batch.Record) (dedup.Answer, error) {
	return loop.Await(t, func(done func(dedup.Answer, error)) {
		l.Append([]batch.Record{record}, func(answers []dedup.Answer, err error) {
			if err != nil {
				done(dedup.Answer{}, err)
			} else {
				done(answers[0], nil)
			}
		})
	})
}
