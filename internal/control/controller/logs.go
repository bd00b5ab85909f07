package controller

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/handover"
	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

var defaultLayout = chain.Layout{Protocol: "quorum", Replicas: 3, SegmentBytes: chain.DefaultSegmentBytes}

// CheckName rejects what cannot name a log, a cursor or a node.
func CheckName(kind, name string) error { return metastore.CheckName(kind, name) }

// Create makes a log. Repeating a request is not an error.
func (c *Controller) Create(t *loop.Task, name string, request chain.SwapRequest) (*virtuallog.Log, error) {
	log, err := c.logs.Latest(t, name)
	if errors.Is(err, metastore.NoSuchLog(name)) {
		log, err = c.create(t, name, request)
	}
	if err == nil && log.Chain.Request != request.ID {
		return nil, api.Errorf(api.Error_LOG_EXISTS, "log %q exists already", name)
	}
	return log, err
}

func (c *Controller) create(t *loop.Task, name string, request chain.SwapRequest) (*virtuallog.Log, error) {
	// In a cluster that is just starting, this node may not have heard of the others.
	if err := c.logs.Store.Sync(t); err != nil {
		return nil, err
	}
	var candidates []placement.Candidate
	anywhere := len(request.Nodes) == 0 && (request.Pin == nil || !*request.Pin)
	err := c.awaitNodes(t, func() (err error) {
		if anywhere {
			request.Nodes = c.leastLoaded()
		}
		base := defaultLayout
		base.Replicas = cmp.Or(request.Layout.Replicas, base.Replicas) // A new log may have any number.
		candidates, err = c.completeRequest(&request, base)
		return err
	})
	if err != nil {
		return nil, err
	}
	first, protocol, err := c.placer.Plan(request.Layout, candidates, chain.Origin{Time: t.Now(), Reason: "created", By: request.By})
	if err == nil {
		first.Standby = c.placer.ChooseStandby(&first)
		err = protocol.Prepare(t, first.Placement)
	}
	if err != nil {
		return nil, err
	}
	created, err := c.logs.Store.Create(t, name, chain.Create(request, first))
	if err != nil {
		return nil, err
	}
	if created == nil || created.ID != first.ID {
		c.Go(func(t *loop.Task) { _ = protocol.Delete(t, first.Placement) })
	}
	if created == nil {
		return nil, fmt.Errorf("log %q was deleted while it was being made", name)
	}
	return c.logs.Get(name), nil
}

// leastLoaded names an eligible node that sequences the fewest logs, if there is one.
// It counts in the chains, since the nodes' own reports lag behind a burst of new logs.
func (c *Controller) leastLoaded() []string {
	var best []string
	for _, candidate := range c.placer.Candidates() {
		if candidate.Health == placement.Healthy && (best == nil || c.load[candidate.Node] < c.load[best[0]]) {
			best = []string{candidate.Node}
		}
	}
	return best
}

// Delete deletes a log. It seals first, so that a node which has not heard cannot
// acknowledge appends to a log that is gone.
func (c *Controller) Delete(t *loop.Task, log *virtuallog.Log, request uint64) error {
	for hasLost := false; !log.Deleted; {
		if err := c.logs.Store.CheckWritable(t); err != nil {
			return err
		}
		// This waits for disks, so it comes before the seal, after which the sequencer soon opens another segment.
		announced := log.Chain.Open().Number
		if err := c.BeforeDelete(t, log.Chain.ID, announced); err != nil {
			return err
		}
		if hasLost {
			c.holdHandovers(t, log)
		}
		open, successor := log.Chain.Open(), log.Chain.Successor
		var end *batch.Boundary
		err := c.logs.Store.Prepare(t, func() error { return c.Handovers.EndSuccessor(t, log) })
		if errors.Is(err, handover.ErrRival) {
			log.Changed.WaitFor(t, pollEvery)
			continue
		} else if err == nil || successor.AcceptedEnd != nil {
			// A silent standby takes a timeout to end, and the store may have stopped taking writes meanwhile.
			if err := c.logs.Store.CheckWritable(t); err != nil {
				return err
			}
			var found batch.Boundary
			if found, err = c.Handovers.EndOpen(t, log, open, nil); err == nil {
				end = &found
			}
		}
		if err != nil && open.Restored == nil {
			return fmt.Errorf("the log must be sealed before it is deleted (if its nodes are gone for good, see 'switchyard log accept-loss'): %w", err)
		}
		fence := c.fenceLeftBy(t, log.Chain, open, end)
		if open.Number != announced {
			if err := c.BeforeDelete(t, log.Chain.ID, open.Number); err != nil {
				return err
			}
		}
		if err := c.logs.Store.Keep(t, c.logs.Store.Unheard(log.Chain, open.Number+1)...); err != nil {
			return err
		}
		if _, err := c.logs.Store.Delete(t, log.Name(), open.ID, successor.Identity(), request, fence); err != nil {
			return err
		}
		hasLost = true // Or else the loop ends.
	}
	return nil
}
