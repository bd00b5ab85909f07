package controller

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/handover"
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

var (
	defaultLayout = chain.Layout{Protocol: "quorum", Replicas: 3, SegmentBytes: chain.DefaultSegmentBytes}
	validName     = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]{0,127}$`)
)

// CheckName rejects what cannot name a log, a cursor or a node.
func CheckName(kind, name string) error {
	if !validName.MatchString(name) {
		return api.Errorf(api.Error_INVALID,
			"%.200q cannot name a %s: use up to 128 letters, digits, dots, dashes and underscores", name, kind)
	}
	return nil
}

// settle fills the blanks of a swap request from a layout, checks that it can be met, and
// returns the nodes to meet it with.
func (c *Controller) settle(request *chain.SwapRequest, base chain.Layout) ([]placement.Candidate, error) {
	l := &request.Layout
	l.Protocol, l.Replicas = cmp.Or(l.Protocol, base.Protocol), cmp.Or(l.Replicas, base.Replicas)
	l.Stripes, l.SegmentBytes = cmp.Or(l.Stripes, base.Stripes), cmp.Or(l.SegmentBytes, base.SegmentBytes)
	switch {
	case l.Replicas != 1 && l.Replicas != 3 && l.Replicas != 5:
		return nil, api.Errorf(api.Error_INVALID, "a log has 3 or 5 replicas, or 1 if it need not survive; not %d", l.Replicas)
	case l.Replicas == 1 && base.Replicas > 1:
		return nil, api.Errorf(api.Error_INVALID, "a log that has %d replicas cannot go down to one: a restore relies on every later segment being on two machines", base.Replicas)
	case l.SegmentBytes < minSegmentBytes || l.SegmentBytes > maxSegmentBytes:
		return nil, api.Errorf(api.Error_INVALID, "a segment holds between 4 KiB and 16 GiB, not %d bytes", l.SegmentBytes)
	case len(request.Nodes) > maxRequestedNodes:
		return nil, api.Errorf(api.Error_INVALID, "a layout names at most %d nodes, not %d", maxRequestedNodes, len(request.Nodes))
	case l.Stripes < 0 || l.Stripes > maxStripes:
		return nil, api.Errorf(api.Error_INVALID, "a log has at most %d stripes, not %d", maxStripes, l.Stripes)
	}
	for _, name := range request.Nodes {
		if n, ok := c.logs.Store.Node(name); !ok || n.State != metastore.Serving {
			return nil, api.Errorf(api.Error_NO_SUCH_NODE, "there is no node %q that takes segments", name)
		} else if n.Joining {
			return nil, fmt.Errorf("%s is still joining, and takes no copies yet", name)
		}
	}
	if err := placement.SettlePin(request, base.Pin); err != nil {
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

// Create makes a log. Repeating a request is not an error.
func (c *Controller) Create(t *loop.Task, name string, request chain.SwapRequest) (*virtuallog.Log, error) {
	if err := CheckName("log", name); err != nil {
		return nil, err
	}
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
		candidates, err = c.settle(&request, base)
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
	load := map[string]int{}
	for _, s := range c.logStates {
		load[s.log.Chain.Open().Sequencer]++
	}
	var best []string
	for _, candidate := range c.placer.Candidates() {
		if candidate.Health == placement.Healthy && (best == nil || load[candidate.Node] < load[best[0]]) {
			best = []string{candidate.Node}
		}
	}
	return best
}

// Swap stores a swap request, and returns the segment with which some node fulfils it.
func (c *Controller) Swap(t *loop.Task, log *virtuallog.Log, request chain.SwapRequest) (*chain.Segment, error) {
	var (
		ahead uint64 // the swap request that this one waits for
		began time.Time
	)
	if c.logs.Store.OverShare(log.Chain) && !log.Chain.Heard(request.ID) {
		return nil, c.logs.Store.OverShareError()
	}
	// A refusal is final, so it must not rest on a list of nodes that is behind.
	if _, err := c.settle(new(request), log.Chain.Layout); err != nil {
		if err := c.logs.Store.Sync(t); err != nil {
			return nil, err
		}
	}
	for !log.Chain.Heard(request.ID) {
		settled, asked := request, false
		err := c.awaitNodes(t, func() error {
			settled = request
			_, err := c.settle(&settled, log.Chain.Layout)
			return err
		})
		if log.Chain.Heard(request.ID) {
			break // An earlier try got through meanwhile.
		} else if err != nil {
			return nil, err
		}
		err = log.Update(t, func(c *chain.Chain) (*chain.Change, error) {
			if c.Swap != nil && c.Swap.ID != ahead {
				ahead, began = c.Swap.ID, t.Now()
			}
			if asked = c.Swap == nil || t.Since(began) >= swapTimeout; !asked {
				return nil, nil
			}
			return c.Ask(settled), nil
		})
		if err != nil {
			return nil, err
		}
		if asked {
			break
		}
		if log.Chain.Swap.ID != request.ID {
			log.Changed.WaitFor(t, pollEvery)
		}
	}
	for {
		switch segment := log.Chain.Fulfilment(request.ID); {
		case log.Deleted:
			return nil, log.Gone()
		case segment != nil:
			return segment, c.logs.Store.Record(t, log.Name()) // So that every node shows it.
		case slices.Contains(log.Chain.Superseded, request.ID):
			return nil, api.Errorf(api.Error_SUPERSEDED, "a later swap of log %q has taken the place of this one", log.Name())
		case log.Chain.Swap == nil || log.Chain.Swap.ID != request.ID:
			return log.Chain.Open(), nil // Its segment has been trimmed away already.
		}
		log.Changed.Wait(t)
	}
}

// Delete deletes a log. It seals first, so that a node which has not heard cannot
// acknowledge appends to a log that is gone.
func (c *Controller) Delete(t *loop.Task, log *virtuallog.Log, request uint64) error {
	for !log.Deleted {
		if err := c.logs.Store.CheckWritable(t); err != nil {
			return err
		}
		open, successor := log.Chain.Open(), log.Chain.Successor
		err := c.Handovers.EndSuccessor(t, log)
		if errors.Is(err, handover.ErrRival) {
			log.Changed.WaitFor(t, pollEvery)
			continue
		} else if err == nil || successor.AcceptedEnd != nil {
			// A silent standby takes a timeout to end, and the store may have stopped taking writes meanwhile.
			if err := c.logs.Store.CheckWritable(t); err != nil {
				return err
			}
			_, err = c.Handovers.EndOpen(t, log, open, nil)
		}
		if err != nil && open.Restored == nil {
			return fmt.Errorf("the log must be sealed before it is deleted (if its nodes are gone for good, see 'switchyard log accept-loss'): %w", err)
		}
		if err := c.BeforeDelete(t, log.Chain.ID, open.Number); err != nil {
			return err
		}
		if _, err := c.logs.Store.Delete(t, log.Name(), open.ID, successor.Identity(), request); err != nil {
			return err
		}
	}
	return nil
}
