package sequencer

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A node that may take a log over keeps its ledger close behind the sequencer's. It asks
// the sequencer for the heads of the batches that have committed, so it reads no entries
// and no disk, and need not hold a copy of the segment.

const (
	// standbyPace is how long a standby lets batches gather. That much, and what was
	// in flight, is what it reads from the loglet when it takes over from a dead sequencer.
	standbyPace = 2 * time.Millisecond
	// warmTimeout bounds the wait for a table, without which a handover is only slower.
	warmTimeout = time.Second
)

var (
	feedMethod  = rpc.Method[feedRequest, feed]{Name: "sequencer.feed"}
	tableMethod = rpc.Method[address, tableReply]{Name: "sequencer.table", Lane: rpc.Bulk}

	errFarBehind = errors.New("the ledger is too far behind the sequencer's")
)

type feedRequest struct {
	To    address
	After virtuallog.Bookmark
}

// A feed is a sequencer's commit point, and what takes a ledger there.
type feed struct {
	Mark batch.Edge
	// If Whole is set, the blobs are the heads of all the batches from From to To, and Ends the place after each.
	Whole    bool
	From, To virtuallog.Bookmark
	Ends     []virtuallog.Bookmark
	rpc.Payload
}

type tableReply struct {
	At virtuallog.Bookmark
	rpc.Payload
}

// feedAfter returns the feed for a ledger that is at a place.
func (s *Sequencer) feedAfter(place virtuallog.Bookmark) *feed {
	f := &feed{Mark: s.mark, From: place, To: virtuallog.Bookmark{Segment: s.Segment.Number, Offset: s.mark.Offset}}
	if s.Started.IsZero() || s.ledger.at != f.To {
		return f // The ledger is not, or no longer, this sequencer's.
	}
	var updates []update
	updates, f.Whole = s.ledger.since(place)
	for _, u := range updates {
		f.Ends, f.Blobs = append(f.Ends, u.end), append(f.Blobs, u.heads)
	}
	return f
}

// take moves the ledger as far as a feed goes. Part of the feed may be old news.
func (l *ledger) take(f *feed, now time.Time) error {
	if l.table == nil || !f.Whole || f.From.Compare(l.at) > 0 || len(f.Ends) != len(f.Blobs) {
		return errFarBehind
	}
	for i, end := range f.Ends {
		if err := batch.Heads(f.Blobs[i]).Check(); err != nil {
			return err
		} else if end.Compare(l.at) > 0 {
			l.advance(update{f.Blobs[i], end, now})
		}
	}
	if f.To.Compare(l.at) > 0 {
		l.at = f.To
	}
	return nil
}

// follow keeps a role's ledger close behind the sequencer of the open segment, until it is cancelled.
func (h *Host) follow(t *loop.Task, log *virtuallog.Log, r *role) {
	for {
		open, to := log.Chain.Open(), addressOf(log)
		request := &feedRequest{*to, r.ledger.at}
		f, err := feedMethod.Call(t, h.Endpoint, open.Sequencer, request, markHold+timeouts.Ask)
		if err == nil {
			log.Publish(open.ID, f.Mark)
			err = r.ledger.take(f, t.Now())
		}
		if errors.Is(err, errFarBehind) {
			err = h.fetchTable(t, open.Sequencer, to, r)
		}
		if r.warmed.Broadcast(); err != nil {
			t.Sleep(100 * time.Millisecond) // Whatever fails is the controller's to notice.
		} else {
			t.Sleep(standbyPace)
		}
	}
}

func (h *Host) fetchTable(t *loop.Task, from string, to *address, r *role) error {
	reply, err := tableMethod.Call(t, h.Endpoint, from, to, markHold)
	if err != nil {
		return err
	} else if len(reply.Blobs) != 1 {
		return batch.ErrMalformed
	}
	table, err := decode(t, reply.Blobs[0])
	if err == nil {
		r.ledger = newLedger(table, reply.At)
	}
	return err
}

// TakeOver notes that this node is taking a log over, until release is called. Meanwhile
// its successor is [Invited], and it follows the deduplication table as a standby does.
func (h *Host) TakeOver(log *virtuallog.Log) (release func()) {
	r := h.role(log)
	r.takeovers++
	h.arrange(log)
	return func() {
		r.takeovers--
		h.arrange(log)
	}
}

// Warm waits until a node that is keeping a log's table has one, or has failed to fetch it.
func (h *Host) Warm(t *loop.Task, log *virtuallog.Log) {
	if r := h.roles[log]; r != nil && r.ledger.table == nil && r.following.Running() {
		r.warmed.WaitFor(t, warmTimeout)
	}
}

func (h *Host) serveStandbys() {
	feedMethod.Handle(h.Endpoint, func(_ string, req *feedRequest, reply func(*feed, error)) {
		with(h, &req.To, reply, func(s *Sequencer) {
			after := req.After.Offset
			if req.After.Segment != s.Segment.Number {
				after = 0
			}
			s.follow(after, func(_ *batch.Edge, err error) {
				if err != nil {
					reply(nil, err)
				} else {
					reply(s.feedAfter(req.After), nil)
				}
			})
		})
	})
	tableMethod.Handle(h.Endpoint, func(_ string, req *address, reply func(*tableReply, error)) {
		with(h, req, reply, func(s *Sequencer) {
			if !s.is(Open, Draining) {
				reply(nil, errNotHere)
				return
			}
			s.ledger.encode(h.Loop, func(checkpoint []byte, at virtuallog.Bookmark) {
				reply(&tableReply{at, rpc.Payload{Blobs: [][]byte{checkpoint}}}, nil)
			})
		})
	})
}
