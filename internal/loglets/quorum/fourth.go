package quorum

import (
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// The members' tally finds every batch that committed on firm acknowledgements. A batch that
// committed on bare ones was synced by every copy, so any one member that is sure has it too.
//
// If every member has restarted, each may have lost such a batch without its witnesses knowing. The
// seal then has a second round, which asks the holder and the listeners. It must follow the first,
// or a notice could arrive after its listener had answered.

// copiesToSeal is how many copies must answer if none is sure, so that two older disks hide nothing.
// Any one copy may stay away, the holder too.
const copiesToSeal = 3

// needsSecondRound reports whether a batch that committed without witnesses could lie beyond the
// tail of some reports. None can if the tail is zero, since the first batch always has witnesses.
func needsSecondRound(p loglet.Placement, reports tally, tail loglet.Offset) bool {
	for i, r := range reports {
		if r != nil && r.Assurance == Sure && p.Members[i].Incarnation != 0 {
			return false
		}
	}
	return p.CommitsFast() && tail > 0
}

// secondRound returns the tail, which the holder's batches may extend, and the members' reports as
// the listeners have corrected them.
func (q *Loglet) secondRound(t *loop.Task, p loglet.Placement, reports tally, tail loglet.Offset) (tally, loglet.Offset, error) {
	holder, heard := q.askAround(t, p, reports)
	if holder != nil {
		tail = holder.extend(tail)
	}
	reports = slices.Clone(reports)
	var exposed noticeRequest
	copies, settled := 0, holder != nil && holder.Sure
	if holder != nil && !holder.Blank {
		copies++
	}
	for i, r := range reports {
		if r == nil {
			continue // Nothing shows that it has lost what it gave notice of.
		}
		if heard[i] > tail && r.Assurance != Damaged {
			reports[i] = &report{Assurance: Damaged, WentBack: true, Commit: r.Commit, Tail: r.Tail}
			exposed.Notices = append(exposed.Notices, notice{Copy: p.Members[i].Copy, Tail: heard[i]})
		}
		if !r.blank() {
			copies++
		}
		settled = settled || reports[i].Complete
	}
	final, ok := reports.conclude(p.Members)
	switch {
	case !ok:
		q.handOn(t, p, reports, &exposed)
		if holder == nil && p.Holder != nil { // It may have all that the members have lost.
			return nil, 0, fmt.Errorf("the tail cannot be decided: some replicas have lost their last writes, and %s has the fourth copies and does not answer", p.Holder.Node)
		}
		return nil, 0, final.explain(p.Members)
	case holder != nil && holder.Commit > tail:
		err := fmt.Errorf("the tail cannot be decided: %s knows of %d committed batches, and only %d have been found", p.Holder.Node, holder.Commit, tail)
		if !slices.Contains(reports, nil) {
			err = fmt.Errorf("%w, though %w", err, loglet.ErrUndecidable)
		}
		return nil, 0, err
	case !settled && copies < copiesToSeal:
		return nil, 0, reports.explainTooFewCopies(p, holder)
	}
	return reports, tail, nil
}

// handOn gives the notices that have exposed some members to all that have answered, for later seals to find.
func (q *Loglet) handOn(t *loop.Task, p loglet.Placement, reports tally, exposed *noticeRequest) {
	_ = loop.Each(t, p.Members, func(t *loop.Task, i int, m loglet.Member) error {
		if reports[i] != nil && len(exposed.Notices) > 0 {
			_, _ = exposedMethod.Call(t, q.endpoint, m.Node, exposed, askTimeout) // The next attempt hands them on again.
		}
		return nil
	})
}

// askAround seals the holder, and returns the highest tail of each member that any node has
// had notice of. It waits until each has answered or timed out. The holder's report may be nil.
func (q *Loglet) askAround(t *loop.Task, p loglet.Placement, reports tally) (holder *holderReport, heard []loglet.Offset) {
	var others []string
	for _, peer := range q.peers.All() {
		member := slices.IndexFunc(p.Members, func(m loglet.Member) bool { return m.Node == peer.Name })
		if p.HeldBy(peer.Name) || member < 0 && !peer.Down || member >= 0 && reports[member] != nil {
			others = append(others, peer.Name)
		}
	}
	heard = make([]loglet.Offset, len(p.Members))
	_ = loop.Each(t, others, func(t *loop.Task, _ int, name string) error {
		if p.Holder != nil && name == p.Holder.Node {
			if r, err := sealHolderMethod.Call(t, q.endpoint, name, &memberRequest{Member: *p.Holder}, askTimeout); err == nil {
				holder = r
			}
		} else if tails, err := heardMethod.Call(t, q.endpoint, name, &memberRequest{Members: p.Members}, askTimeout); err == nil {
			for i := range min(len(*tails), len(heard)) {
				heard[i] = max(heard[i], (*tails)[i])
			}
		}
		return nil
	})
	return holder, heard
}

// explainTooFewCopies is for a tally that has decided, and so has a member for which an operator can vouch.
func (reports tally) explainTooFewCopies(p loglet.Placement, holder *holderReport) error {
	var missing, intact string
	for i, r := range reports {
		switch node := p.Members[i].Node; {
		case r == nil:
			missing += node + " does not answer, "
		case r.blank():
			missing += node + " has lost data, "
		case r.Assurance != Damaged:
			intact = node
		}
	}
	if holder != nil {
		missing += p.Holder.Node + " has lost its fourth copies, "
	} else if p.Holder != nil {
		missing += p.Holder.Node + " has the fourth copies and does not answer, "
	}
	return fmt.Errorf("the tail cannot be decided: %s%s", missing, unvouched(intact))
}
