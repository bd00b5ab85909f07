package repair

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/control/handover"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A batch is taken for lost after this many attempts to read it, this far apart.
const (
	salvageAttempts = 3
	salvagePause    = 100 * time.Millisecond
)

// A Loss is what cannot be read of one segment.
type Loss struct {
	From, To batch.Position
	// Batches counts those of a sealed segment. A batch without entries holds no position, so there may
	// be some although From equals To. Replay, repair and readers wait for those like for any others.
	Batches uint64
	// Kept counts the entries from From on that are intact, and stay in the log.
	Kept uint64
	// Saved counts those that are intact, but cannot be proven final. Once they are given up, File says on which node and where they are.
	Saved uint64
	File  string
	// OutOfReach says why each of the segment's archives that cannot be reached fails. The entries may be intact there.
	OutOfReach string
	// Pending is set if the loss of an open segment has been accepted, and the log has yet to go on.
	// EndFound is set if it has gone on from the segment's true end, and so has made no gap.
	Pending, EndFound bool
}

// Any reports whether there is something to give up.
func (l Loss) Any() bool { return l.From < l.To || l.Batches > 0 }

// AcceptLoss returns what is lost if a segment keeps only the batches that
// can be read. Given a position from which all may be given up, it makes
// that so, if at least keep entries stay behind lost ones or are saved. Only an operator calls it: no node can tell a machine that is gone from
// one that is cut off.
func (k *Repairer) AcceptLoss(t *loop.Task, log *virtuallog.Log, s *chain.Segment, giveUp *batch.Position, keep uint64) (lost Loss, err error) {
	rebuild, began, stillAbsent := log.Chain.Rebuild, t.Now(), k.StillAbsent(log.Chain, s)
	if err := k.inventoried(log.Chain); err != nil {
		return Loss{}, err
	} else if k.beingSalvaged(s) {
		return Loss{}, api.Errorf(api.Error_REFUSED, "%s is still copying what is left of segment %d: ask again", s.Salvager.Node, s.Number)
	}
	var (
		successor = log.Chain.Successor
		ended     = true
	)
	if s.End == nil {
		if ended, err = k.EndSuccessor(t, log); err != nil {
			return Loss{}, err
		}
	}
	// An earlier accepted loss has allowed for a successor that it gave up, and for any that came after one.
	end, limit, err := k.salvage(t, log, s, !ended && successor.AcceptedEnd == nil && !s.Contested)
	if err != nil {
		return Loss{}, err
	}
	// A restored log that is no longer recovering needs no seal to end its last segment.
	decided := s.End == nil && s.AcceptedEnd == nil && s.Restored != nil && log.Chain.Recovery == nil && ended && !s.Contested
	if s.End != nil && end == *s.End || decided && end == *s.Restored {
		return Loss{From: end.Position, To: end.Position}, nil
	}
	if err := k.sureOfLoss(s.Remains()); err != nil {
		return Loss{}, err
	}
	left, err := k.survey(t, log.Chain, s, end, limit)
	if err == nil && len(left.unread) > 0 && s.Remains().Placement.Protocol == metastore.EtcdProtocol {
		err = k.EtcdOpened(t)
	}
	if err == nil && len(left.unread) > 0 {
		err = k.othersCannotRead(t, s.Remains(), left.probes(s.Remains().Placement))
	}
	if err == nil && len(left.unread) > 0 {
		err = k.accountedFor(t, s, began)
	}
	if err == nil && len(left.unread) > 0 {
		err = k.notArchived(t, log.Chain, s)
	}
	if err == nil && ended {
		err = k.endUnknown(t, log, s, left.end)
	}
	if err == nil && giveUp != nil && s.End != nil {
		err = endSettled(log.Chain, s)
	}
	if err != nil {
		return Loss{}, err
	}
	lost = left.loss(s, log.Chain.Resumption(left.end, ended))
	if giveUp != nil && lost.From < min(lost.To, *giveUp) {
		return Loss{}, api.Errorf(api.Error_INVALID, "positions %d to %d cannot be read either, so nothing of segment %d was given up", lost.From, min(lost.To, *giveUp), s.Number)
	}
	saved, path, err := k.saveIntact(t, log.Chain, leftOut(s, left), giveUp != nil)
	if err == nil && lost.Any() {
		err = k.accountedFor(t, s, began)
	}
	if err != nil {
		return Loss{}, err
	}
	accepted := s.End == nil && s.AcceptedEnd != nil && *s.AcceptedEnd == left.end && left.notedIn(s)
	if lost.Saved = saved; giveUp == nil {
		lost.OutOfReach = k.archivesOutOfReach(t, s.Remains().Placement)
		return lost, nil
	} else if lost.From < lost.To && lost.Kept+saved < keep && !accepted {
		return Loss{}, api.Errorf(api.Error_INVALID, "only %d entries from position %d on can be read now, and not %d, so nothing of segment %d was given up", lost.Kept+saved, lost.From, keep, s.Number)
	} else if saved > 0 {
		lost.File = k.Name + ":" + path
	}
	var abandoned *chain.Successor
	if !ended {
		abandoned = successor
	}
	if err := k.keep(t, log.Name(), s, abandoned); err != nil {
		return Loss{}, err
	}
	if s.End != nil && len(left.holes) > 0 {
		err = k.fillHoles(t, log, s, left.holes, lost, stillAbsent)
	} else {
		err = log.Update(t, func(c *chain.Chain) (*chain.Change, error) {
			change, err := lossChange(c, s, left, successor, ended, rebuild)
			if change != nil {
				err = cmp.Or(stillAbsent(), k.inventoried(c))
			}
			return change, err
		})
	}
	if err == nil {
		k.logger.Warn("an operator has accepted a loss", "log", log.Name(), "segment", s.Number, "from", lost.From, "to", lost.To, "kept", lost.Kept, "saved", saved, "file", path)
	}
	return lost, err
}

// notArchived fails if all of a sealed segment can be read in an archive that it has left, or was moving to. It then begins
// a repair from there, since no caretaker tries one while the segment's nodes are away, or before a scrub has found the damage.
func (k *Repairer) notArchived(t *loop.Task, c *chain.Chain, s *chain.Segment) error {
	if s.End == nil {
		return nil
	}
	copies, err := k.archivedCopies(t, c, s)
	for _, p := range copies {
		there := *s
		there.Placement = p
		var read loglet.Offset
		for batches := range k.readable(t, &there, 0, s.End.Offset) {
			read += loglet.Offset(len(batches))
		}
		if read >= s.End.Offset {
			k.Go(func(t *loop.Task) { k.mend(t, c, s, p) })
			return api.Errorf(api.Error_INVALID, "segment %d is not lost, since %s has all of it, and repair copies it from there: "+
				"if 'switchyard status' shows that it cannot, name an archive and a mirror that take writes with 'switchyard archive', and ask again", s.Number, p.Location)
		}
	}
	return err
}

// endUnknown fails if an open segment's sequencer still runs, and has committed more than can be read. A handover
// would take the sequencer's end, whatever an operator had accepted, so the log would make no gap and still lack those batches.
func (k *Repairer) endUnknown(t *loop.Task, log *virtuallog.Log, s *chain.Segment, readable batch.Boundary) error {
	sequencer := k.peers.Get(s.Sequencer)
	if s.End != nil || s.AcceptedEnd != nil || s.Restored != nil || !sequencer.Up || sequencer.Incarnation != s.Incarnation {
		return nil
	}
	if end, err := k.handovers.CloseSequencer(t, log, s); err != nil || end.Offset <= readable.Offset {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "%s is up, and knows where segment %d ends, so the log's end is not lost: let the log go on first, "+
		"with more nodes or with 'switchyard swap %s --to quorum', and then ask again", s.Sequencer, s.Number, log.Name())
}

// lossChange ends a segment where its remains do. It is nil if the chain has that already, and fails if the segment, the
// successor or the rebuild is no longer the one that the loss was worked out from. If ended is set, the successor could be ended.
func lossChange(c *chain.Chain, s *chain.Segment, left remains, successor *chain.Successor, ended bool, rebuild uint64) (*chain.Change, error) {
	end := left.end
	switch now := c.Segment(s.Number); {
	case now == nil && c.Rebuild == rebuild, now != nil && now.End != nil && *now.End == end:
		return nil, nil
	case now != nil && now.End == nil && now.AcceptedEnd != nil && *now.AcceptedEnd == end && left.notedIn(now) && (ended || c.Successor == nil || c.Successor.AcceptedEnd != nil):
		return nil, nil
	case c.Rebuild != rebuild || now.Version != s.Version || (now.End == nil) != (s.End == nil),
		now.End == nil && (now.AcceptedEnd != nil && now.AcceptedEnd.Offset < end.Offset || c.SuccessorID() != successor.Identity()):
		return nil, api.Errorf(api.Error_UNKNOWN, "segment %d has changed meanwhile", s.Number)
	case s.End == nil:
		change := c.AcceptLoss(end, ended)
		left.noteIn(change.Segments[0])
		return change, nil
	}
	return c.Cut(s, end), nil
}

// inventoried fails if a restored log is disabled, or may be about to gain what a node has not yet listed.
func (k *Repairer) inventoried(c *chain.Chain) error {
	if err := c.Readable(); err != nil || !c.Recovering() {
		return err
	}
	if i := slices.IndexFunc(c.Recovery.Unanswered, func(name string) bool { return k.peers.Get(name).Up }); i >= 0 {
		return api.Errorf(api.Error_REFUSED, "%s is up, and has not yet listed its copies: wait for it, or stop it", c.Recovery.Unanswered[i])
	}
	return nil
}

// sureOfLoss fails if what this node could not read may only be out of its own reach.
func (k *Repairer) sureOfLoss(s *chain.Segment) error {
	maybeCutOff := func(format string, args ...any) error {
		return api.Errorf(api.Error_REFUSED, "%s may be cut off, so ask another node: %s", k.Name, fmt.Sprintf(format, args...))
	}
	if members, heard := k.membersHeard(); 2*heard < members {
		return maybeCutOff("it hears only %d of the metadata store's %d members", heard, members)
	}
	for _, holder := range s.Nodes() {
		for _, p := range k.peers.All() {
			if !k.peers.Get(holder).Up && p.Up && p.Name != k.Name && k.stillHears(p, holder) {
				return maybeCutOff("%s still hears %s", p.Name, holder)
			}
		}
	}
	return nil
}

// EtcdOpened fails while a node that is up has a member of the etcd protocol that is held back, and so shows none of its entries.
func (k *Repairer) EtcdOpened(t *loop.Task) error {
	return loop.Each(t, append(k.others(), k.Name), func(t *loop.Task, _ int, name string) error {
		switch why, err := unopenedMethod.Call(t, k.Endpoint, name, &rpc.Nothing{}, askTimeout); {
		case err != nil && k.peers.Get(name).Up:
			return api.Errorf(api.Error_REFUSED, "%s is up, and does not say whether it has entries of the etcd protocol: wait for it, or stop it (%v)", name, err)
		case err == nil && *why != "":
			return api.Errorf(api.Error_REFUSED, "nothing is given up while %s may still have it, unless that node is stopped: %s", name, *why)
		}
		return nil
	})
}

var unopenedMethod = rpc.Method[rpc.Nothing, string]{Name: "repair.unopened"}

func (k *Repairer) serveUnopened(_ string, _ *rpc.Nothing, reply func(*string, error)) {
	var why string
	if k.UnopenedEtcd != nil {
		why = k.UnopenedEtcd()
	}
	reply(&why, nil)
}

// othersCannotRead fails unless some batches are lost to every node that is up. This one may only have lost
// the mount of an archive or of its mirror, its credentials, or its way to the etcd protocol's members.
func (k *Repairer) othersCannotRead(t *loop.Task, s *chain.Segment, offsets []loglet.Offset) error {
	asked := &someBatches{*s, offsets}
	return loop.Each(t, k.others(), func(t *loop.Task, _ int, name string) error {
		switch reads, err := readsMethod.Call(t, k.Endpoint, name, asked, 2*readsTimeout); {
		case err != nil && k.peers.Get(name).Up:
			return api.Errorf(api.Error_REFUSED, "%s is up, and does not say whether it can read segment %d: wait for it, or stop it (%v)", name, s.Number, err)
		case err == nil && *reads:
			return api.Errorf(api.Error_INVALID, "%s can read what %s cannot of segment %d, so that is not lost: mend the way from %[2]s to its copies, or ask %[1]s", name, k.Name, s.Number)
		}
		return nil
	})
}

// readsTimeout allows for an archive that hangs, and then for its mirror.
const readsTimeout = 8 * time.Second

// A node is asked for about maxProbes batches of a segment, and reads probesAtOnce together.
const maxProbes, probesAtOnce = 1024, 32

type someBatches struct {
	Segment chain.Segment
	Offsets []loglet.Offset
}

var readsMethod = rpc.Method[someBatches, bool]{Name: "repair.reads"}

func (k *Repairer) readsAny(t *loop.Task, some *someBatches) (reads bool) {
	_ = t.Within(readsTimeout, func(t *loop.Task) error {
		for offsets := range slices.Chunk(some.Offsets, probesAtOnce) {
			_ = loop.Each(t, offsets, func(t *loop.Task, _ int, at loglet.Offset) error {
				_, err := k.read(t, &some.Segment, loglet.Range{From: at, To: at + 1, Limit: 1}, 0)
				reads = reads || err == nil
				return nil
			})
			if reads {
				break
			}
		}
		return nil
	})
	return reads
}

func (k *Repairer) stillHears(p *health.Peer, name string) bool {
	node, known := k.logs.Store.Node(name)
	return known && node.State != metastore.Retired && p.Reaches(name)
}

// salvage returns the boundary up to which a segment can be read, and the offset at which it would have stopped anyway.
// It fails if that offset would leave out intact batches which something may yet prove committed.
func (k *Repairer) salvage(t *loop.Task, log *virtuallog.Log, s *chain.Segment, contested bool) (batch.Boundary, loglet.Offset, error) {
	var unsure error
	read, limit := s.Beginning(), batch.Boundary{Offset: math.MaxInt64}
	if s.End != nil {
		limit = *s.End
	} else if s.Restored != nil {
		limit = *s.Restored
	} else if contested {
		// The successor may have given the positions beyond the commit point to other entries.
		limit.Offset, unsure = k.committed(t, log.Name(), s)
	}
	if s.End == nil && s.AcceptedEnd != nil && s.AcceptedEnd.Offset <= limit.Offset {
		limit.Offset, unsure = s.AcceptedEnd.Offset, nil // What has been given up does not come back.
	}
	if unsure != nil {
		for range k.intact(t, s, limit.Offset, math.MaxInt64) {
			return read, 0, api.Errorf(api.Error_REFUSED, "more of segment %d may be committed than %s can prove now, so nothing was given up: %v", s.Number, k.Name, unsure)
		}
	}
	for batches := range k.readable(t, s, 0, limit.Offset) {
		read = batches[len(batches)-1].End()
	}
	return read, limit.Offset, nil
}

// readable yields a range of a segment's batches in order, up to the first that cannot be read.
func (k *Repairer) readable(t *loop.Task, s *chain.Segment, from, to loglet.Offset) iter.Seq[[]batch.Batch] {
	return func(yield func([]batch.Batch) bool) {
		for failures, limit := 0, chunkBytes; from < to && failures < salvageAttempts; {
			batches, err := k.read(t, s, loglet.Range{From: from, To: to, Limit: limit}, 0)
			if err != nil {
				failures, limit = failures+1, 1 // One damaged batch may have failed the intact ones before it.
				t.Sleep(salvagePause)
				continue
			}
			if !yield(batches) {
				return
			}
			from, failures = batches[len(batches)-1].End().Offset, 0
			limit = min(2*max(limit, len(batches[0])), chunkBytes)
		}
	}
}

// EndSuccessor tries to make sure that a log's successor can never take over,
// before an operator gives up the open segment. It reports whether that could be done.
func (k *Repairer) EndSuccessor(t *loop.Task, log *virtuallog.Log) (ended bool, err error) {
	if err = k.handovers.EndSuccessor(t, log); err != nil && !errors.Is(err, handover.ErrUnended) {
		return false, api.Errorf(api.Error_UNKNOWN, "log %q is being handed over meanwhile", log.Name())
	}
	return err == nil, nil
}
