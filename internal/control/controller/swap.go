package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	minSegmentBytes = 4 << 10
	maxSegmentBytes = 16 << 30
	maxStripes      = 16
	// A swap request is stored in the chain, so its size must be bounded.
	maxRequestedNodes = 128
	// A swap waits this long for each earlier one, before it takes its place.
	swapTimeout = 3 * time.Second
	// A swap request waits this long for enough nodes to answer, before it is refused.
	nodeTimeout = 500 * time.Millisecond
)

// Swap stores a swap request, and returns the segment with which some node fulfils it.
//
// It makes no handover itself, so the swap goes on if this node dies. The sequencer's node finds the request in the
// chain ([logState.assessOwn]), and hands over or asks the next sequencer to ([logState.attempt]).
func (c *Controller) Swap(t *loop.Task, log *virtuallog.Log, request chain.SwapRequest) (*chain.Segment, error) {
	if c.logs.Store.OverShare(log.Chain) && !log.Chain.KnowsRequest(request.ID) {
		return nil, c.logs.Store.OverShareError()
	}
	// A refusal is final, so it must not rest on a list of nodes that is behind.
	if _, err := c.completeRequest(new(request), log.Chain.Layout); err != nil {
		if err := c.logs.Store.Sync(t); err != nil {
			return nil, err
		}
	}
	if err := c.storeRequest(t, log, request); err != nil {
		return nil, err
	}
	return c.awaitSwap(t, log, request.ID)
}

// storeRequest puts a request in the chain, which has room for one. It gives each earlier one some time to be fulfilled.
// A node's requests for a log take turns. Otherwise each change to the chain would send them all to the metadata store.
func (c *Controller) storeRequest(t *loop.Task, log *virtuallog.Log, request chain.SwapRequest) error {
	if log.Chain.KnowsRequest(request.ID) {
		return nil
	}
	turn := new(loop.Signal)
	c.swapQueues[log] = append(c.swapQueues[log], turn)
	defer c.leaveSwapQueue(log, turn)
	for c.swapQueues[log][0] != turn {
		turn.Wait(t)
	}
	var (
		ahead uint64 // the request that this one waits for
		began time.Time
	)
	for !log.Chain.KnowsRequest(request.ID) {
		var (
			settled chain.SwapRequest
			base    chain.Layout // what its blanks were filled from
			asked   bool
			waited  = ahead
		)
		settle := func(layout chain.Layout) error {
			settled, base = request, layout
			_, err := c.completeRequest(&settled, base)
			return err
		}
		err := c.awaitNodes(t, func() error { return settle(log.Chain.Layout) })
		if log.Chain.KnowsRequest(request.ID) {
			return nil // An earlier try got through meanwhile.
		} else if err != nil {
			return err
		}
		err = log.Update(t, func(c *chain.Chain) (*chain.Change, error) {
			if c.Swap != nil && c.Swap.ID != ahead {
				ahead, began = c.Swap.ID, t.Now()
			}
			asked = c.Swap == nil || t.Since(began) >= swapTimeout
			if !asked {
				return nil, nil
			}
			// Another swap has been made since, which this one's blanks must not undo.
			if c.Layout != base && !c.KnowsRequest(request.ID) {
				if err := settle(c.Layout); err != nil {
					return nil, err
				}
			}
			return c.RequestSwap(settled), nil
		})
		if err == nil && !asked && waited != 0 && ahead != waited && ahead != request.ID {
			// Another request has taken the turn. One that can no longer be stored says so now, while its client still listens.
			err = c.logs.Store.CheckAttempt(t)
		}
		if err != nil || asked {
			return err
		}
		if swap := log.Chain.Swap; swap != nil && swap.ID != request.ID { // The one ahead may have been fulfilled meanwhile.
			log.Changed.WaitFor(t, pollEvery)
		}
	}
	return nil
}

func (c *Controller) leaveSwapQueue(log *virtuallog.Log, turn *loop.Signal) {
	queue := slices.DeleteFunc(c.swapQueues[log], func(s *loop.Signal) bool { return s == turn })
	if len(queue) == 0 {
		delete(c.swapQueues, log)
		return
	}
	c.swapQueues[log] = queue
	queue[0].Broadcast()
}

// awaitSwap returns the segment that fulfils the stored request with an ID.
func (c *Controller) awaitSwap(t *loop.Task, log *virtuallog.Log, id uint64) (*chain.Segment, error) {
	for {
		switch segment := log.Chain.Fulfilment(id); {
		case log.Deleted:
			return nil, log.Gone()
		case segment != nil:
			return segment, c.logs.Store.Record(t, log.Name()) // So that every node shows it.
		case slices.Contains(log.Chain.Superseded, id):
			return nil, api.Errorf(api.Error_SUPERSEDED, "a later swap of log %q has taken the place of this one", log.Name())
		case log.Chain.KnowsRequest(id): // It still waits.
		case log.Chain.KnowsAllSuperseded():
			return log.Chain.Open(), nil // Its segment has been trimmed away already.
		default:
			return nil, api.Errorf(api.Error_UNKNOWN, "log %q has had so many swaps since that it cannot tell whether this one was made: look at its chain", log.Name())
		}
		log.Changed.Wait(t)
	}
}

// completeRequest fills the blanks of a swap request from a layout, checks that it can be met, and
// returns the nodes to meet it with.
func (c *Controller) completeRequest(request *chain.SwapRequest, base chain.Layout) ([]placement.Candidate, error) {
	l := &request.Layout
	l.Protocol, l.Replicas = cmp.Or(l.Protocol, base.Protocol), cmp.Or(l.Replicas, base.Replicas)
	l.Stripes, l.SegmentBytes = cmp.Or(l.Stripes, base.Stripes), cmp.Or(l.SegmentBytes, base.SegmentBytes)
	l.Witnessed = request.Commit == api.CommitWitnessed || request.Commit == "" && base.Witnessed
	l.Compress = cmp.Or(request.Compress, base.Codec()) == api.CompressZstd
	l.FastCommit = base.FastCommit && !l.Witnessed
	l.Thin = l.Thin || base.Thin && l.Replicas == base.Replicas
	switch {
	case request.Commit != "" && request.Commit != api.CommitFast && request.Commit != api.CommitWitnessed:
		return nil, api.Errorf(api.Error_INVALID, "the commit rule is %s or %s, not %.40q", api.CommitFast, api.CommitWitnessed, request.Commit)
	case request.Compress != "" && request.Compress != l.Codec():
		return nil, api.Errorf(api.Error_INVALID, "compression is %s or %s, not %.40q", api.CompressZstd, api.CompressNone, request.Compress)
	case l.Compress && c.logs.Store.ClusterVersion() < version.V5:
		return nil, api.Errorf(api.Error_INVALID, "compression needs cluster version 5: upgrade every node, and run 'switchyard upgrade confirm'")
	case l.Replicas != 1 && l.Replicas != 3 && l.Replicas != 5:
		return nil, api.Errorf(api.Error_INVALID, "a log has 3 or 5 replicas, or 1 if it need not survive; not %d", l.Replicas)
	case l.Replicas == 1 && base.Replicas > 1:
		return nil, api.Errorf(api.Error_INVALID, "a log that has %d replicas cannot go down to one: a restore relies on every later segment being on two machines", base.Replicas)
	case l.Protocol == "etcd" && l.Replicas > max(base.Replicas, len(c.logs.Store.StorageNodes())): // It places no copies, but sealed segments follow the number.
		return nil, api.Errorf(api.Error_INVALID, "%d replicas need as many nodes, and there are %d", l.Replicas, len(c.logs.Store.StorageNodes()))
	case l.SegmentBytes < minSegmentBytes || l.SegmentBytes > maxSegmentBytes:
		return nil, api.Errorf(api.Error_INVALID, "a segment holds between 4 KiB and 16 GiB, not %d bytes", l.SegmentBytes)
	case len(request.Nodes) > maxRequestedNodes:
		return nil, api.Errorf(api.Error_INVALID, "a layout names at most %d nodes, not %d", maxRequestedNodes, len(request.Nodes))
	case l.Stripes < 0 || l.Stripes > maxStripes:
		return nil, api.Errorf(api.Error_INVALID, "a log has at most %d stripes, not %d", maxStripes, l.Stripes)
	}
	for _, name := range request.Nodes {
		if n, ok := c.logs.Store.Node(name); !ok || n.State != metastore.Serving || n.Witness {
			return nil, api.Errorf(api.Error_NO_SUCH_NODE, "there is no node %q that takes segments", name)
		} else if p := c.peers.Get(name); n.Joining || p.Up && !n.AdmittedWith(p.Disk) {
			return nil, fmt.Errorf("%s is still joining, and takes no copies yet", name)
		}
	}
	if err := placement.CompletePin(request, base.Pin); err != nil {
		return nil, err
	}
	candidates := c.placer.CandidatesFor(l.Pin, request.Nodes...)
	if len(candidates) == 0 || candidates[0].Health == placement.Down {
		return nil, errors.New("no node is ready")
	}
	_, _, err := c.placer.Plan(*l, candidates, chain.Origin{})
	return candidates, err
}

// awaitNodes returns judge's verdict on a swap request, once it does not rest on an opinion that is about
// to change. Just after a start some nodes have yet to answer, and others were tried before they
// listened. A handover never waits here: it makes do with the nodes that it has, or tries again.
func (c *Controller) awaitNodes(t *loop.Task, judge func() error) error {
	for began := t.Now(); ; t.Sleep(pollEvery / 10) {
		if err := judge(); c.peers.Acquainted() && !api.AsError(err).Retryable() || t.Since(began) >= nodeTimeout {
			return err
		}
	}
}
