package sequencer

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A node with readers has one call out for the commit point. If the call names slots, the sequencer holds it for
// [virtuallog.WatchLease], and meanwhile pushes the commit point whenever a batch in those slots commits. The call is the
// subscription: it fails if the segment closes or the connection breaks, so a node never waits for pushes that cannot come.

var (
	commitPointMethod = rpc.Method[commitPointRequest, commitPointReply]{Name: "sequencer.commitpoint"}
	committedMethod   = rpc.Method[committedRequest, rpc.Nothing]{Name: "sequencer.committed"}
)

type commitPointRequest struct {
	To    address
	After loglet.Offset
	Slots loglet.Slots `cbor:",omitempty"`
}

// A commitPointReply has the commit point. Its blobs, if any, are committed batches from the request's offset on.
// The reply to a request with slots has none.
type commitPointReply struct {
	CommitPoint batch.Boundary
	// Parking is set by a dormant sequencer.
	Parking *parking `cbor:",omitempty"`
	rpc.Payload
}

// A committedRequest pushes the commit point. Its blobs, if any, are the batches just before it.
type committedRequest struct {
	From        address
	CommitPoint batch.Boundary
	rpc.Payload
}

const (
	// Batches of up to inlineBytes go with the commit point, so a light log needs no feed from a replica.
	inlineBytes = 8 << 10
	// A follower is pushed at most inlineRate bytes of them a second, after a burst of inlineBurst at that rate.
	inlineRate  = 2 << 20
	inlineBurst = 16 * time.Millisecond
)

// followers is what a sequencer keeps for the nodes with readers.
type followers struct {
	// followed is set once any node has asked for the commit point.
	followed bool
	// latest has copies of the batches that end at the commit point, up to inlineBytes of them.
	latest  [][]byte
	watches []*watch
}

// A watch is a node's call that names slots.
type watch struct {
	node  string
	slots loglet.Slots
	// until ends the lease, and paid is when the batches that were pushed will have been paid for at inlineRate.
	until, paid time.Time
	reply       func(*commitPointReply, error)
	stop        func()
}

// serveCommitPoint answers a node with readers.
func (s *Sequencer) serveCommitPoint(from string, req *commitPointRequest, reply func(*commitPointReply, error)) {
	s.followed = true
	if req.Slots == 0 || s.is(Closed) || s.dormant {
		s.awaitCommit(req.After, func(commitPoint *batch.Boundary, err error) {
			if err != nil {
				reply(nil, err)
			} else {
				reply(&commitPointReply{*commitPoint, s.parkingFor(from), rpc.Payload{Blobs: s.batchesFrom(req.After)}}, nil)
			}
		})
		return
	}
	w := &watch{node: from, slots: req.Slots, until: s.host.Now().Add(virtuallog.WatchLease), reply: reply}
	if s.commitPoint.Offset > req.After {
		s.push(w, s.batchesFrom(req.After))
	}
	s.endWatches(func(old *watch) bool { return old.node == from })
	w.stop = s.host.After(longPoll-time.Second+s.host.UntilBeat(time.Second), func() {
		s.endWatches(func(other *watch) bool { return other == w })
	})
	s.watches = append(s.watches, w)
}

// batchesFrom returns the committed batches from an offset on, or none unless all of them are at hand.
func (s *Sequencer) batchesFrom(offset loglet.Offset) [][]byte {
	if n := s.commitPoint.Offset - offset; offset < s.commitPoint.Offset && n <= loglet.Offset(len(s.latest)) {
		return slices.Clone(s.latest[len(s.latest)-int(n):])
	}
	return nil
}

// keepForFollowers is given each batch as it commits. It copies what it keeps.
func (s *Sequencer) keepForFollowers(b batch.Batch) {
	if !s.followed || len(b) > inlineBytes {
		s.latest = nil
		return
	}
	s.log.Keep(s.Segment.ID, b)
	s.latest = append(s.latest, slices.Clone(b))
	for s.commitPoint.Bytes-batch.Batch(s.latest[0]).Start().Bytes > inlineBytes {
		s.latest = s.latest[1:]
	}
}

// tellWatches pushes the commit point to the nodes that want the batch before it. It ends the watches if the sequencer has closed.
func (s *Sequencer) tellWatches() {
	last, now := s.commitPoint.Offset-1, s.host.Now()
	for _, w := range s.watches {
		if w.slots.Has(last) && s.closeErr == nil {
			s.push(w, s.batchesFrom(last))
		}
	}
	s.endWatches(func(w *watch) bool { return s.closeErr != nil || now.After(w.until) })
}

func (s *Sequencer) push(w *watch, batches [][]byte) {
	if w.node == s.host.Name {
		return // Its log has the commit point and the batches already.
	}
	now, bytes := s.host.Now(), rpc.Frame{Blobs: batches}.Size()
	if owed := max(w.paid.Sub(now), 0); owed > inlineBurst {
		batches = nil
	} else {
		w.paid = now.Add(owed + time.Duration(bytes)*time.Second/inlineRate)
	}
	committedMethod.Send(s.host.Endpoint, w.node, &committedRequest{address{s.log.Name(), s.Segment.ID}, s.commitPoint, rpc.Payload{Blobs: batches}})
}

func (s *Sequencer) endWatches(ends func(*watch) bool) {
	s.watches = slices.DeleteFunc(s.watches, func(w *watch) bool {
		if !ends(w) {
			return false
		}
		w.stop()
		w.reply(&commitPointReply{CommitPoint: s.commitPoint}, s.closeErr)
		return true
	})
}

// CommitPoint implements [virtuallog.Source].
func (s Source) CommitPoint(t *loop.Task, log *virtuallog.Log, after loglet.Offset, slots loglet.Slots) (batch.Boundary, error) {
	open := log.Chain.Open()
	reply, err := commitPointMethod.Call(t, s.Endpoint, open.Sequencer, &commitPointRequest{*addressOf(log), after, slots}, longPoll+timeouts.Ask)
	if err != nil {
		return batch.Boundary{}, err
	}
	defer reply.Refs.Release()
	if reply.CommitPoint.Offset > after {
		s.Peers.Quicken()
	} else if reply.Parking != nil {
		log.Progress()
		return reply.CommitPoint, s.Listeners.wait(t, open, reply.Parking)
	}
	if batches, err := virtuallog.CheckBatches(open, after, reply.Blobs); err == nil {
		log.Keep(open.ID, batches...)
	}
	return reply.CommitPoint, nil
}

// takeCommitted takes a commit point that a sequencer has pushed to this node.
func (h *Host) takeCommitted(from string, req *committedRequest, _ func(*rpc.Nothing, error)) {
	defer req.Refs.Release()
	log := h.logs.Get(req.From.Log)
	if log == nil || log.Chain.Open().ID != req.From.Segment || log.Chain.Open().Sequencer != from {
		return
	}
	h.peers.Quicken()
	if batches, err := virtuallog.CheckBatches(log.Chain.Open(), req.CommitPoint.Offset-loglet.Offset(len(req.Blobs)), req.Blobs); err == nil {
		log.Keep(req.From.Segment, batches...)
	}
	log.Publish(req.From.Segment, req.CommitPoint)
}
