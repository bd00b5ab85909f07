package engine

import (
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// commitPointsMethod returns the commit points that a node knows, by the ID of their segments.
var commitPointsMethod = rpc.Method[rpc.Nothing, map[uint64]batch.Boundary]{Name: "engine.commitpoints"}

func (e *Engine) serveCommitPoints(_ string, _ *rpc.Nothing, reply func(*map[uint64]batch.Boundary, error)) {
	commitPoints := map[uint64]batch.Boundary{}
	for _, c := range e.Store.Chains() {
		commitPoints[c.Open().ID] = e.Logs.Get(c.Name).CommitPoint()
	}
	reply(&commitPoints, nil)
}

// Backup copies the metadata. It covers every append that was acknowledged before
// it began, by a sequencer that answers.
//
// With storeLost it needs no majority, and also finds out which chains are whole:
// a tail check succeeds only if the open segment has no successor.
func (e *Engine) Backup(t *loop.Task, storeLost bool) (*metastore.Backup, error) {
	commitPoints := e.gatherCommitPoints(t)
	switch err := e.Store.Sync(t); {
	case err != nil && !storeLost && e.Store.Refusal() != nil:
		return nil, e.Store.Refusal()
	case err != nil && !storeLost:
		return nil, api.Errorf(api.Error_UNKNOWN, "%v; if a majority of its members is gone for good, see --store-lost", metastore.ErrUnreachable)
	case err == nil && storeLost:
		return nil, api.Errorf(api.Error_INVALID, "the metadata store is not lost: a majority of its members answers")
	case storeLost:
		if err := e.Store.Salvage(t); err != nil {
			return nil, err
		}
	}
	if !storeLost { // The backup takes the records that were read last.
		if _, err := e.Store.Kept(t); err != nil {
			return nil, err
		}
	}
	backup := e.Store.Backup()
	if err := e.Store.AddCursorsAndAccessTokens(t, backup, storeLost); err != nil {
		return nil, err
	}
	if !storeLost {
		_ = e.Recorder.Record(t) // A restore prefers the manifests' cursors, so those should be no older.
	}
	return backup, loop.Each(t, backup.Logs, func(t *loop.Task, i int, backedUp metastore.BackedUpLog) error {
		c := backedUp.Chain
		if commitPoint := commitPoints[c.Open().ID]; commitPoint.Offset > 0 {
			backup.Logs[i].CommitPoint = commitPoint
		}
		if log := e.Logs.Get(c.Name); storeLost && log != nil {
			backup.Logs[i].Last = e.works(t, log) && log.Chain.Open().ID == c.Open().ID
			backup.Logs[i].Whole = backup.Logs[i].Last && e.Repairer.HistoryInReach(t, c)
		}
		return nil
	})
}

func (e *Engine) gatherCommitPoints(t *loop.Task) map[uint64]batch.Boundary {
	highest := map[uint64]batch.Boundary{}
	_ = loop.Each(t, slices.Clone(e.Peers.All()), func(t *loop.Task, _ int, p *health.Peer) error {
		commitPoints, err := commitPointsMethod.Call(t, e.Endpoint, p.Name, &rpc.Nothing{}, lossTimeout)
		if err != nil {
			return err // A lower commit point is as true.
		}
		for id, commitPoint := range *commitPoints {
			if commitPoint.Offset > highest[id].Offset {
				highest[id] = commitPoint
			}
		}
		return nil
	})
	return highest
}
