package handover

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

var (
	// ErrRival means that another node is in the middle of a handover, or has finished one.
	ErrRival = errors.New("another node is taking over")
	// ErrUnended means that a successor could not be ended.
	ErrUnended = errors.New("nothing shows whether the successor has taken over")
)

// RecordSuccessor is step 1 alone, which a standby takes ahead of any handover.
//
// It replaces only the successor that the chain names now. One that appears meanwhile is that of a handover under way,
// whose node may not yet have heard that it was recorded. To end that one would fail the handover after appends have stopped.
func (d *Driver) RecordSuccessor(t *loop.Task, log *virtuallog.Log, next *chain.Successor, broken func() bool) error {
	found := log.Chain.SuccessorID()
	mayReplace := func() bool { return log.Chain.SuccessorID() == found }
	return d.record(t, log, next, broken, mayReplace, func(*loop.Task) error { return nil })
}

// record prepares a segment for this node, and has the chain name it as the successor.
// The compare-and-swap also waits for alongside, which runs while the last successor is being ended.
func (d *Driver) record(t *loop.Task, log *virtuallog.Log, next *chain.Successor, broken, mayReplace func() bool, alongside func(*loop.Task) error) error {
	protocol, err := d.logs.Protocols.Loglet(next.Placement.Protocol)
	if err != nil {
		return err
	}
	open := log.Chain.Open()
	var proposedTo *chain.Chain // by the last write that was sent
	defer func() {
		if log.Deleted || neverNamed(log.Chain, proposedTo, open, next) {
			d.Go(func(t *loop.Task) { _ = protocol.Delete(t, next.Placement) }) // It is empty, so a failure costs little.
		}
	}()
	if err := d.prepareSegment(t, log, protocol, next); err != nil {
		return fmt.Errorf("preparing a %s segment: %w", next.Layout.Protocol, err)
	}
	if !broken() && !d.peers.Lost(open.Sequencer, open.Incarnation, log.Opened) {
		d.sequencers.Warm(t, log)
	}
	if err := d.checkCanReplace(t, log, broken); err != nil {
		return err
	}
	other := loop.Spawn(t, func(t *loop.Task) (any, error) { return nil, alongside(t) })
	// A standby may record its own successor meanwhile, which is then replaced in turn.
	for log.Chain.Open().ID == open.ID && mayReplace() {
		replaced := log.Chain.Successor
		err := d.EndSuccessor(t, log)
		givenUp := errors.Is(err, ErrUnended) && replaced.AcceptedEnd != nil
		if err == nil || givenUp {
			_, err = other.Wait(t)
		}
		if err != nil {
			return err
		}
		err = log.Update(t, func(c *chain.Chain) (*chain.Change, error) {
			change := c.Propose(open.ID, replaced, givenUp, *next)
			if change != nil {
				proposedTo = c
			}
			return change, nil
		})
		now := log.Chain
		if err != nil || now.SuccessorID() == next.ID {
			return err
		} else if proposedTo != nil && (now.Successor == nil || now.Attempts != proposedTo.Attempts+1) {
			break // The write may have won, and been replaced already. A placement is never proposed again then.
		}
	}
	return ErrRival
}

// prepareSegment spares the standbys of thousands of quiet logs the making of files, which would only be removed again unused.
func (d *Driver) prepareSegment(t *loop.Task, log *virtuallog.Log, protocol loglet.Loglet, next *chain.Successor) error {
	lazy, ok := protocol.(interface {
		PrepareForLater(*loop.Task, loglet.Placement) error
	})
	if ok && d.logs.Store.Counts().Logs > d.FewLogs && next.Origin.Kind == "" && !log.Busy() {
		return lazy.PrepareForLater(t, next.Placement)
	}
	return protocol.Prepare(t, next.Placement)
}

// outOfTouch reports whether a successor's node cannot reach its quorum, while this node can.
//
// Suppose that a sequencer in the middle of a swap is cut off from all nodes but this one, through which it still reaches
// the metadata store. Each of its begins times out, and it records the next at once. So it is always
// in the middle of a handover, and a node that left the log to it would wait until it chanced to ask between two of them.
func (d *Driver) outOfTouch(s *chain.Successor) bool {
	quorum := health.Quorum{Replicas: s.Placement.Nodes(), Witnesses: d.witnesses}
	return !d.peers.CanServe(d.peers.Get(s.Sequencer), quorum) && d.peers.CanServe(d.peers.Get(d.Name), quorum)
}

// checkCanReplace fails if the store could not record a new successor. To end the standby's would then only cost a working log its failover.
func (d *Driver) checkCanReplace(t *loop.Task, log *virtuallog.Log, broken func() bool) error {
	if log.Chain.Successor == nil || broken() {
		return nil
	}
	return d.logs.Store.CheckWritable(t)
}

// neverNamed reports whether a successor to a segment is not in the chain, and can no longer get there, so that its
// placement is garbage. A compare-and-swap that timed out may still win, until the chain that it was proposed to has changed.
func neverNamed(now, proposedTo *chain.Chain, open *chain.Segment, next *chain.Successor) bool {
	return now.SuccessorID() != next.ID && (proposedTo == nil || now.Version != proposedTo.Version || now.Open().ID != open.ID)
}

// EndSuccessor makes sure that a log's successor, if it has one, can never take
// over. If it has taken over already, the chain is told so, and the error is ErrRival.
func (d *Driver) EndSuccessor(t *loop.Task, log *virtuallog.Log) error {
	before, s := log.Chain, log.Chain.Successor
	if s == nil {
		return nil
	}
	own := d.sequencers.Successor(log)
	standsIn := own != nil && own.State() == sequencer.Failed
	if s.Sequencer != d.Name && !d.peers.Lost(s.Sequencer, s.Incarnation, log.Opened) {
		if progress, err := sequencer.AskProgress(t, d.Endpoint, log, &s.Segment); err == nil {
			if progress.Decided != nil || progress.Working && !d.outOfTouch(s) {
				return ErrRival
			}
			standsIn = progress.Failed != nil
		}
	}
	// It answers the log's tail checks, which would be lost for nothing if the store could not record another.
	if standsIn {
		if err := d.logs.Store.CheckWritable(t); err != nil {
			return err
		}
	}
	end, err := d.end(t, log, &s.Segment, nil)
	if err != nil && len(s.Guards) > 0 && d.poll(t, log, s, false) == nil {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w on %s: %w", ErrUnended, s.Sequencer, err)
	} else if end.Offset == 0 {
		return nil
	}

	// It holds a begin, so it may have answered appends. Its boundary stands whatever a seal of the
	// open segment would find now. Another sealer may find no begin, and the compare-and-swap decides.
	first, err := d.logs.ReadSegment(t, &s.Segment, loglet.Range{To: 1, Limit: 1})
	if err != nil {
		return fmt.Errorf("%w on %s: reading its first batch: %w", ErrUnended, s.Sequencer, err)
	}
	description, err := chain.ReadDescription(first[0])
	if err == nil {
		err = log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.Promote(before.Handover(description)), nil })
	}
	return cmp.Or(err, ErrRival)
}
