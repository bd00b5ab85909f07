package controller

import (
	"errors"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// An operator swaps a log to a protocol that is down. Finding that out takes a timeout of seconds,
// and a log has only one handover at a time, so a failover or a roll would wait behind it. So a swap
// to another protocol is first tried beside the handovers, on a placement that is thrown away. Until
// that has worked, every handover goes on as if the swap had not been asked for.
type preflight struct {
	// task tries the swap request with this ID again and again, and err is how it last failed.
	task *loop.Task
	swap uint64
	err  error
	// passed is the ID of the last swap request whose protocol answered.
	passed uint64
}

// A swap can also fail after it has stopped the log, as when its begin never commits. It is then set aside for as long as it has been
// failing, and until a preflight has tried an append on its nodes. So it neither stops the log over and over nor holds up other handovers.
type setback struct {
	swap uint64
	// err is its last failure, and first and last are the times of its failures.
	err         error
	first, last time.Time
	// cleared is set once it has passed a preflight since.
	cleared bool
}

// maxSetback is the longest that a swap is set aside.
const maxSetback = 30 * time.Second

// noteSetback takes note of a handover that has failed to make a swap.
func (s *logState) noteSetback(request *chain.SwapRequest, err error) {
	if s.setback.swap != request.ID {
		s.setback = setback{swap: request.ID, first: s.Now()}
	}
	s.setback.err, s.setback.last, s.setback.cleared = err, s.Now(), false
}

// hasFailed reports whether this node has tried in vain to make a swap.
func (s *logState) hasFailed(request *chain.SwapRequest) bool {
	return request != nil && request.ID == s.setback.swap
}

func (s *logState) isSetAside(request *chain.SwapRequest) bool {
	b := s.setback
	return s.hasFailed(request) && s.Since(b.last) < min(b.last.Sub(b.first), maxSetback)
}

// pendingSwap returns the swap that the next handover should make, or nil.
func (s *logState) pendingSwap() *chain.SwapRequest {
	if request := s.log.Chain.Swap; !s.untried() && !s.isSetAside(request) {
		return request
	}
	return nil
}

// untried reports whether a swap to another protocol, or one that has failed, has yet to pass its preflight.
func (s *logState) untried() bool {
	c := s.log.Chain
	if s.hasFailed(c.Swap) && !s.setback.cleared {
		return true
	}
	return c.Swap != nil && c.Swap.Layout.Protocol != c.Open().Placement.Protocol && c.Swap.ID != s.preflight.passed
}

// usable returns the nodes of a swap request that could take a segment. The rest are passed over, like those that are down.
func (s *logState) usable(request *chain.SwapRequest) []string {
	return slices.DeleteFunc(slices.Clone(request.Nodes), func(name string) bool { return s.placer.Health(name) >= placement.Degraded })
}

// needsPreflight reports whether it is for this node to try a pending swap: it is the
// sequencer, or it has failed to take over on the protocol that the log has now.
func (s *logState) needsPreflight() bool {
	return !s.log.Deleted && s.untried() && (s.sequencers.Sequencer(s.log) != nil || s.stuck != nil)
}

// reviewPreflight starts one if it is needed. A later swap does not wait for the preflight of an earlier.
func (s *logState) reviewPreflight() {
	if request := s.log.Chain.Swap; request == nil || request.ID != s.preflight.swap {
		s.preflight.task.Cancel()
	}
	if s.preflight.task.Running() || !s.needsPreflight() {
		return
	}
	request := s.log.Chain.Swap
	s.preflight.swap, s.preflight.err = request.ID, nil
	s.preflight.task = s.Go(func(t *loop.Task) {
		for backoff := (loop.Backoff{Min: 10 * time.Millisecond, Max: time.Second}); s.needsPreflight(); backoff.Wait(t) {
			failed := s.hasFailed(request)
			s.preflight.err = s.try(t, request, failed)
			if s.preflight.err == nil {
				s.preflight.passed, s.setback.cleared = request.ID, failed
				s.Soon(s.review)
				return
			}
		}
	})
}

func (s *logState) try(t *loop.Task, request *chain.SwapRequest, withAppend bool) error {
	candidates := s.placer.CandidatesFor(request.Layout.Pin, append([]string{s.Name}, s.usable(request)...)...)
	if len(candidates) == 0 {
		return errors.New("this node is not in the cluster")
	}
	scratch, protocol, err := s.placer.Plan(request.Layout, candidates, chain.Origin{})
	if err != nil {
		return err
	}
	defer s.Go(func(t *loop.Task) { _ = protocol.Delete(t, scratch.Placement) }) // It is empty, so a failure costs little.
	if err := protocol.Prepare(t, scratch.Placement); err != nil || !withAppend {
		return err
	}
	return loglet.TryAppend(t, protocol, scratch.Placement)
}

// preflightProblems says why a swap is not being made, if it is not.
func (s *logState) preflightProblems() []finding.Finding {
	c, err := s.log.Chain, s.preflight.err
	if s.hasFailed(c.Swap) {
		err = s.setback.err
	} else if !s.needsPreflight() || !s.preflight.task.Running() || err == nil {
		return nil
	}
	return finding.SwapFailing.Only(c.Name, c.Swap.Layout.Protocol, c.Open().Placement.Protocol, err)
}
