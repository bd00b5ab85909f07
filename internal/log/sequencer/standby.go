package sequencer

import (
	"errors"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A node that may take a log over keeps its deduplication state close behind the sequencer's. It asks
// the sequencer for the heads of the batches that have committed, so it reads no entries
// and no disk, and need not hold a copy of the segment.

const (
	// standbyPace is how long a standby lets batches gather. That much, and what was
	// in flight, is what it reads from the loglet when it takes over from a dead sequencer.
	standbyPace = 2 * time.Millisecond
	// deltaPartBytes are the heads of about 1,500 records.
	deltaPartBytes = 64 << 10
	// warmTimeout bounds the wait for a table, without which a handover is only slower.
	warmTimeout = time.Second
)

var (
	deltaMethod = rpc.Method[deltaRequest, delta]{Name: "sequencer.delta"}
	tableMethod = rpc.Method[address, tableReply]{Name: "sequencer.table", Lane: rpc.Bulk}

	errFarBehind = errors.New("the deduplication state is too far behind the sequencer's")
)

type deltaRequest struct {
	To    address
	After virtuallog.ReadPosition
}

// A delta is a sequencer's commit point, and what takes a deduplication state there.
type delta struct {
	CommitPoint batch.Boundary
	// If Whole is set, the blobs are the heads of all the batches from From to To, and Ends the place after each.
	Whole    bool
	From, To virtuallog.ReadPosition
	Ends     []virtuallog.ReadPosition
	// Window is the size of the sequencer's, if its commits are slow.
	Window int `cbor:",omitempty"`
	// Parking is set by a dormant sequencer.
	Parking *parking `cbor:",omitempty"`
	rpc.Payload
}

type tableReply struct {
	At virtuallog.ReadPosition
	rpc.Payload
}

// deltaAfter returns the delta for a deduplication state that is at a place. It borrows the heads, so it must be sent at once.
func (s *Sequencer) deltaAfter(place virtuallog.ReadPosition) *delta {
	f := &delta{CommitPoint: s.commitPoint, From: place, To: virtuallog.ReadPosition{Segment: s.Segment.Number, Offset: s.commitPoint.Offset}}
	if max(s.lastCommit, s.window.Age(s.host.Now())) > timeouts.Queueing/2 {
		f.Window = s.window.Size()
	}
	if s.Started.IsZero() || s.dedupState.at != f.To {
		return f // The deduplication state is not, or no longer, this sequencer's.
	}
	updates, whole := s.dedupState.since(place)
	f.Whole, f.Ends, f.Blobs, f.Refs = whole, slices.Grow(f.Ends, len(updates)), slices.Grow(f.Blobs, len(updates)), slices.Grow(f.Refs, len(updates))
	for _, u := range updates {
		f.Ends, f.Blobs, f.Refs = append(f.Ends, u.end), append(f.Blobs, u.heads.B), append(f.Refs, u.heads)
	}
	return f
}

// take moves the deduplication state as far as a delta goes. Part of the delta may be old news.
func (l *dedupState) take(f *delta, now time.Time) error {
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

// takeInParts is [dedupState.take] between the loop's other work. The first delta after a table was fetched has
// all that committed meanwhile, which at peak is milliseconds of work. Each part is checked as a delta of its own.
func (r *role) takeInParts(t *loop.Task, f *delta) error {
	rest := *f
	for n, bytes := 0, 0; n < min(len(rest.Ends), len(rest.Blobs)); n++ {
		if bytes >= deltaPartBytes {
			part := rest
			part.To, part.Ends, part.Blobs = rest.Ends[n-1], rest.Ends[:n], rest.Blobs[:n]
			if err := r.dedupState.take(&part, t.Now()); err != nil {
				return err
			}
			rest.From, rest.Ends, rest.Blobs, n, bytes = part.To, rest.Ends[n:], rest.Blobs[n:], 0, 0
			t.Sleep(0)
		}
		bytes += len(rest.Blobs[n])
	}
	return r.dedupState.take(&rest, t.Now())
}

// follow keeps a role's deduplication state close behind the sequencer of the open segment, until it is cancelled or the log is parked.
func (h *Host) follow(t *loop.Task, log *virtuallog.Log, r *role) {
	if r.dedupState.awaitTable(t, h); r.dedupState.table != nil {
		r.warmed.Broadcast()
	}
	for {
		open, to := log.Chain.Open(), addressOf(log)
		request := &deltaRequest{*to, r.dedupState.at}
		f, err := deltaMethod.Call(t, h.Endpoint, open.Sequencer, request, longPoll+timeouts.Ask)
		if err == nil {
			log.Publish(open.ID, f.CommitPoint)
			err = r.takeInParts(t, f)
			f.Refs.Release()
		}
		var parking *parking
		if err == nil {
			parking = f.Parking
		} else if errors.Is(err, errFarBehind) {
			err = h.fetchTable(t, open.Sequencer, to, r)
		}
		r.warmed.Broadcast()
		if parking != nil {
			h.park(log, r, parking)
			return
		} else if err != nil {
			t.Sleep(log.Pace(100 * time.Millisecond)) // Whatever fails is the controller's to notice.
		} else {
			t.Sleep(standbyPace)
		}
	}
}

func (h *Host) fetchTable(t *loop.Task, from string, to *address, r *role) error {
	reply, err := tableMethod.Call(t, h.Endpoint, from, to, longPoll)
	if err != nil {
		return err
	} else if len(reply.Blobs) != 1 {
		return batch.ErrMalformed
	}
	table, err := decode(t, reply.Blobs[0])
	if err == nil {
		h.setDedupState(r, newDedupState(table, reply.At))
	}
	return err
}

// TakeOver notes that this node is taking a log over, until release is called. Meanwhile
// its successor is [Invited], and it follows the deduplication table as a standby does.
func (h *Host) TakeOver(log *virtuallog.Log) (release func()) {
	r := h.role(log)
	r.takeovers++
	r.unpark()
	h.arrange(log)
	return func() {
		r.takeovers--
		r.unpark()
		h.arrange(log)
	}
}

// Warm waits until a node that is keeping a log's table has one, or has failed to fetch it.
func (h *Host) Warm(t *loop.Task, log *virtuallog.Log) {
	if r := h.roles[log]; r != nil && r.dedupState.table == nil && r.following.Running() {
		r.warmed.WaitFor(t, warmTimeout)
	}
}

func (h *Host) serveStandbys() {
	deltaMethod.Handle(h.Endpoint, func(from string, req *deltaRequest, reply func(*delta, error)) {
		withSequencer(h, &req.To, reply, func(s *Sequencer) {
			h.sleepIfIdle(s.log) // The log may have become idle when it could not sleep, as before an upgrade.
			after := req.After.Offset
			if req.After.Segment != s.Segment.Number {
				after = 0
			}
			s.awaitCommit(after, func(_ *batch.Boundary, err error) {
				if err != nil {
					reply(nil, err)
				} else {
					f := s.deltaAfter(req.After)
					f.Parking = s.parkingFor(from)
					reply(f, nil)
				}
			})
		})
	})
	tableMethod.Handle(h.Endpoint, func(_ string, req *address, reply func(*tableReply, error)) {
		withSequencer(h, req, reply, func(s *Sequencer) {
			if !s.is(Open, Draining) {
				reply(nil, errNotHere)
				return
			}
			if stowed, at := s.dedupState.stowed, s.dedupState.at; stowed != nil { // A new standby does not wake the log.
				h.Go(func(t *loop.Task) {
					checkpoint, err := h.checkpointOf(t, stowed)
					if err != nil {
						s.wake() // If the spill is lost, the log hands over. The standby would otherwise ask for ever.
					}
					reply(&tableReply{at, rpc.Payload{Blobs: [][]byte{checkpoint}}}, err)
				})
				return
			}
			s.dedupState.encode(h.Loop, func(checkpoint []byte, at virtuallog.ReadPosition) {
				reply(&tableReply{at, rpc.Payload{Blobs: [][]byte{checkpoint}}}, nil)
			})
		})
	})
}
