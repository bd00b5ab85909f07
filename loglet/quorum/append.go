package quorum

import (
	"errors"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
)

// A member drops out when it is this far behind the majority. Waiting for it
// would let one slow disk pause the log, and queueing for it has no bound.
const (
	maxLagBytes = 48 << 20
	maxLagTime  = 500 * time.Millisecond
)

// Beyond this much unacknowledged, a member's batches wait here and not on the link.
// After a seal they are of no use, and the next segment's would queue behind them.
const maxOutBytes = 16 << 20

// The appender is choked while its own node's copy is this far ahead of the majority, or maxLagTime
// ahead: the gateways' windows stop opening on a slow link, and may keep the backlog below this.
// A load that is too much for every disk holds that copy back with the others.
const chokedBytes = 4 << 20

var errLagging = errors.New("a replica fell too far behind")

type appender struct {
	*Loglet
	placement loglet.Placement
	streams   []*stream

	// The appends from commit to next wait for a majority.
	commit, next loglet.Offset
	waiting      []func(error)
	// ahead has the times at which this node's own copy synced the batches from commit on.
	ahead  []time.Time
	sent   int64 // bytes
	err    error
	closed bool
}

// A stream is the batches on their way to one member, which takes them only in order.
type stream struct {
	member loglet.Member
	// synced is the offset below which the member has acknowledged everything.
	synced      loglet.Offset
	syncedBytes int64
	sentBytes   int64
	held        []*writeRequest
	// progress is when it last acknowledged anything, or the majority left it behind.
	// Time that the majority took too is not held against it.
	progress time.Time
	err      error // why it dropped out; it never comes back
}

// Open implements [loglet.Loglet].
func (q *Loglet) Open(p loglet.Placement) loglet.Appender {
	a := &appender{Loglet: q, placement: p}
	for _, m := range p.Members {
		if m.Run != 0 {
			a.streams = append(a.streams, &stream{member: m})
		}
	}
	return a
}

func (a *appender) Append(batch []byte, done func(error)) {
	a.waiting = append(a.waiting, done)
	if a.err != nil {
		a.endpoint.Soon(a.settle)
		return
	}
	a.sent += int64(len(batch))
	for _, s := range a.streams {
		if s.err == nil && s.synced < a.commit && a.sent-s.syncedBytes > maxLagBytes {
			s.err, s.held = errLagging, nil
		}
		if s.err != nil {
			continue
		}
		a.peers.Watch(s.member.Node)
		request := &writeRequest{Member: s.member, From: a.next, Commit: a.commit}
		request.Blobs = [][]byte{batch}
		s.held = append(s.held, request)
		a.send(s)
	}
	a.next++
}

// send sends as much of what is held for a member as may be out.
func (a *appender) send(s *stream) {
	for len(s.held) > 0 && s.err == nil && !a.closed && s.sentBytes-s.syncedBytes < maxOutBytes {
		request := s.held[0]
		s.held = slices.Delete(s.held, 0, 1)
		s.sentBytes += int64(len(request.Blobs[0]))
		offset, sent := request.From, s.sentBytes
		appendMethod.Go(a.endpoint, s.member.Node, request, callTimeout, func(reply *openReply, err error) {
			switch err = reply.failure(err); {
			case offset < s.synced:
			case err == nil:
				for s.member.Node == a.endpoint.Name && a.commit+loglet.Offset(len(a.ahead)) <= offset {
					a.ahead = append(a.ahead, a.endpoint.Now())
				}
				s.synced, s.syncedBytes, s.progress = offset+1, sent, a.endpoint.Now()
				a.send(s)
			case s.err == nil:
				s.err, s.held = err, nil
			}
			a.settle()
		})
	}
}

// settle reports what a majority has synced, and fails the rest if no majority is left.
func (a *appender) settle() {
	for a.err == nil && !a.closed && len(a.waiting) > 0 {
		synced, possible := 0, 0
		for _, s := range a.streams {
			if s.synced > a.commit {
				synced++
			} else if s.err == nil {
				possible++
			}
		}
		if need := majority(a.placement); synced >= need {
			for _, s := range a.streams {
				if s.synced == a.commit {
					s.progress = a.endpoint.Now()
				}
			}
			a.commit++
			a.ahead = a.ahead[min(1, len(a.ahead)):]
			a.pop()(nil)
		} else if synced+possible >= need {
			return
		} else {
			for _, s := range a.streams {
				a.err = errors.Join(a.err, s.err)
			}
		}
	}
	for a.err != nil && !a.closed && len(a.waiting) > 0 {
		a.pop()(a.err)
	}
}

func (a *appender) pop() func(error) {
	done := a.waiting[0]
	a.waiting = slices.Delete(a.waiting, 0, 1)
	return done
}

func (a *appender) Failing() []string {
	var nodes []string
	for _, s := range a.streams {
		stalled := s.synced < a.commit && a.endpoint.Since(s.progress) > maxLagTime
		// A member that was sealed is given time for the handover to finish.
		if s.err != nil && !errors.Is(s.err, loglet.ErrSealed) || stalled {
			nodes = append(nodes, s.member.Node)
		}
	}
	return nodes
}

// Choked serves [loglet.Choked].
func (a *appender) Choked() bool {
	own := slices.IndexFunc(a.streams, func(s *stream) bool { return s.member.Node == a.endpoint.Name })
	if own < 0 {
		return false
	}
	near := 0
	for _, s := range a.streams {
		if a.streams[own].syncedBytes-s.syncedBytes < chokedBytes {
			near++
		}
	}
	return near < majority(a.placement) || len(a.ahead) > 0 && a.endpoint.Since(a.ahead[0]) > maxLagTime
}

func (a *appender) Close() { a.closed = true }
