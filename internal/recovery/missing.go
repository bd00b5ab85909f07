package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A metadata store is seldom lost without a machine. Suppose that machine M is absent, wiped or damaged, and that a
// log's last segment, as far as the others show, is L. Could M be hiding a later segment that acknowledged something?
//
// The first batch of such a segment was on two machines, because a log that has had three replicas never has fewer. Both are
// in the roster, because a node takes no copy until a majority's manifests name it (admit.go). One of the two is not M, and has answered
// from a disk that is vouched for, and that has every file which its record names. It has not deleted that batch,
// because a segment goes only after a later one has committed, or with its log, whose deletion two nodes have recorded.
// A batch that committed without witnesses may be gone from a disk that is vouched for, but no segment's first batch commits so.
// So some node would have shown the batch, and there is no such segment. A log with one replica has two manifests in the place of two copies (lone.go).
//
// The log is then as the lost store had it, with L open, and an ordinary seal and handover end L. Unlike a rebuild that
// has heard from everyone, this one decides no end for L itself, and shows nothing beyond L's commit point.
//
// That is because M may still hold a begin that never committed, and that ends L elsewhere. If the store is lost again and M is back, that
// begin must lose to the one that really followed L. So the log's attempts go on in an epoch above any that M can have seen.

const (
	// lateNodeTimeout is how long after the latest node's answer a rebuild waits for the last one. Nodes are started in turn,
	// and the copies that repair had put on a node are of no use once the logs have gone on without it.
	lateNodeTimeout = 5 * time.Second
	// epochShift puts the epoch in the upper half of [chain.Segment.Attempt].
	epochShift = 32
)

var epochMethod = rpc.Method[epochRequest, epochReply]{Name: "rebuild.epoch"}

// An epochRequest asks a node to record an epoch, if its disk is vouched for.
type epochRequest struct {
	// Incarnation is the process that gave the inventory.
	Incarnation uint64
	Epoch       uint64
	Roster      []string
}

type epochReply struct{ Unvouched bool }

// missing names the machines that may have a copy which no inventory shows.
func (e *evidence) missing() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.silent, e.diskLost, e.uncompared, e.blind))))
}

// oneMissing names the missing machine, if there is exactly one and the rest are a majority.
func (e *evidence) oneMissing() (name string, ok bool) {
	missing := e.missing()
	if len(missing) != 1 || len(e.roster) < 3 || !e.remembers {
		return "", false
	}
	return missing[0], true
}

// awaitsLateNode reports whether the only missing machine may just be the last to start.
func (r *Rebuilder) awaitsLateNode(e *evidence) bool {
	_, one := e.oneMissing()
	return one && len(e.silent)+len(e.uncompared) > 0 && r.Since(r.lastAnswer) < lateNodeTimeout
}

// recordedEpoch is the highest epoch in which a restore may have let a log go on. Each was recorded by all the
// nodes but one, so any two restores that miss one machine each have a node in common.
func (e *evidence) recordedEpoch() (epoch uint64) {
	for _, found := range e.answered {
		epoch = max(epoch, found.manifest.Epoch)
	}
	return epoch
}

// openEpoch sets [evidence.epoch] if one machine is missing, and each of the others is vouched for and has recorded that epoch.
func (r *Rebuilder) openEpoch(t *loop.Task, e *evidence) {
	missing, one := e.oneMissing()
	if !one {
		return
	}
	request := epochRequest{Epoch: e.recordedEpoch() + 1}
	for _, s := range e.segments {
		if s.description != nil { // The nodes that recorded its epoch may all have been replaced since.
			request.Epoch = max(request.Epoch, s.description.Segment.Attempt>>epochShift+1)
		}
	}
	for _, n := range e.roster {
		request.Roster = append(request.Roster, n.Name)
	}
	others := slices.DeleteFunc(slices.Clone(request.Roster), func(name string) bool { return name == missing })
	err := loop.Each(t, others, func(t *loop.Task, _ int, name string) error {
		own := request
		own.Incarnation = r.nodes[name].incarnation
		reply, err := epochMethod.Call(t, r.Endpoint, name, &own, 2*compareTimeout)
		if err == nil && reply.Unvouched {
			e.unvouched = append(e.unvouched, name)
		}
		return err
	})
	slices.Sort(e.unvouched)
	if err == nil && len(e.unvouched) == 0 {
		e.epoch = request.Epoch
	}
}

func (r *Rebuilder) serveEpoch(t *loop.Task, _ string, req *epochRequest) (*epochReply, error) {
	if req.Incarnation != r.peers.Get(r.Name).Incarnation {
		return nil, errors.New("the node has restarted")
	}
	if !r.witness.Intact(req.Roster) && !r.witness.ProvenUpToRestore() {
		return &epochReply{Unvouched: true}, nil
	}
	r.manifest.EarlierEpoch = r.manifest.unrecordedEpoch()
	r.manifest.Epoch = max(r.manifest.Epoch, req.Epoch)
	r.manifest.ChoosingEpoch, r.openedEpoch = r.manifest.Epoch, true
	r.Flush(t)
	return &epochReply{}, r.err
}

// replicated reports whether the log is known to have had more than one replica, so that each later segment has too.
// A later segment's description would not show that: it may be that of a swap to three replicas which never took effect.
// The first segment's does, and it is the only evidence for a log so new that no node had saved its manifest since.
func (w *walk) replicated(last *chain.Description) bool {
	recorded := func(record LogRecord) bool { return record.Layout.Replicas > 1 }
	madeSo := func(s *traces) bool { return s.description.Segment.Number == 0 && s.description.Layout.Replicas > 1 }
	return last.Layout.Replicas > 1 && (slices.ContainsFunc(w.records, recorded) || slices.ContainsFunc(w.described, madeSo))
}

// canReopen reports whether the argument above holds of a log, and an ordinary seal can end its last segment.
func (w *walk) canReopen(last *traces) bool {
	if w.e.epoch == 0 || last.description == nil || !w.replicated(last.description) && w.mayHaveGoneOnAlone(&last.description.Segment) {
		return false
	}
	return len(w.silentPlaces()) == 0 && !w.deletedBeyond(&last.description.Segment) && w.e.sound(last.description.Segment.Placement, 0)
}

// neverWritten reports whether all that is known of a log is that it was made. If its first begin had
// committed, then by the argument above some node would have shown that begin, or a later one.
//
// A protocol without members may have come back empty, and nothing would show it.
func (w *walk) neverWritten(last *chain.Segment) bool {
	written := func(record LogRecord) bool {
		return record.Open.Number > 0 || record.Open.End.Offset > 0 || record.Resumes > 0 || record.Layout.Protocol != replicated && record.Layout.Protocol != striped
	}
	return len(w.described) == 0 && len(w.records) > 0 && !slices.ContainsFunc(w.records, written) &&
		last.Number == 0 && last.Restored.Offset == 0 && w.head.LostTo == 0 && !w.deleted()
}

// endUnwritten lets a log that was never written go on from its start, if no more than one machine is missing and that cannot hide an entry.
func (w *walk) endUnwritten() {
	missing, _ := w.e.oneMissing()
	alone := func(record LogRecord) bool {
		return record.Layout.Replicas == 1 && (!record.Announced || len(record.FirstOn) == 0 || slices.Contains(record.FirstOn, missing))
	}
	if w.e.epoch == 0 || len(w.silentPlaces()) > 0 || slices.ContainsFunc(w.records, alone) || w.announcedOn(missing) {
		w.ruleOutSuccessor()
		return
	}
	w.enterEpoch()
}

// readyForSeal copies what this restore or an earlier one may show of the last segment to a majority of its first placement, as the seal would.
//
// An earlier restore may have shown all of it, from copies that it made elsewhere. And this one shows the segment before it up to the
// boundary in its begin, which the next restore must therefore find, whichever machine that one misses.
func (w *walk) readyForSeal(last *chain.Segment, a assembly, commit, tail loglet.Offset) error {
	found := w.e.segment(last.ID)
	original := found.description.Segment.Placement
	switch moved := w.e.moved(found, original); {
	case moved && (len(found.stored) > 0 || !a.resembles(original)):
		return errors.New("it has been moved to another protocol")
	case moved:
		return w.replicate(last, original, a, commit, tail)
	case !w.tookOver(last):
		return w.replicate(last, original, a, commit, min(1, tail))
	}
	return nil
}

// reopen leaves the last segment as it was opened, with the incarnations that wrote it, for a seal to end.
func (w *walk) reopen() {
	last := w.segments[0]
	if w.e.epoch <= last.Attempt>>epochShift {
		panic(fmt.Sprintf("recovery: log %q would go on in epoch %d, which is not above that of its attempt %#x", w.name, w.e.epoch, last.Attempt))
	}
	last.Placement, last.Whole, last.Restored = w.e.segment(last.ID).description.Segment.Placement, false, nil
	w.enterEpoch()
}

// enterEpoch puts the log's next attempts above any that the missing machine can have seen.
func (w *walk) enterEpoch() {
	w.head.Successor, w.head.Attempts = nil, max(w.head.Attempts, w.e.epoch<<epochShift)
}

// mayHaveBeenPassedOver reports whether a restore by version 0.1.0, which recorded no choice, may have gone on from a rival of the last segment. It missed
// the only machine with this segment's begin, showed the boundary that the rival's begin names, and was lost before its first handover.
//
// It had put the rival's begin on a majority, so that has been found. It matters only if it showed more entries than the last segment's begin does.
func (w *walk) mayHaveBeenPassedOver(last *chain.Segment) bool {
	var earlier uint64
	for _, found := range w.e.answered {
		earlier = max(earlier, found.manifest.unrecordedEpoch())
	}
	if last.Attempt>>epochShift >= earlier || w.tookOver(last) {
		return false
	}
	rival := func(s *traces) bool {
		other := &s.description.Segment
		return other.ID != last.ID && other.Number == last.Number && other.Era() == last.Era() && other.Start > last.Start
	}
	return slices.ContainsFunc(w.described, rival)
}
