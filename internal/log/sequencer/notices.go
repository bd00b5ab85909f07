package sequencer

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A standby, or a node with followers, has a long poll out for each log that is awake. For the dormant logs it has one in all
// at each sequencer's node. That poll returns notices, each of which names a segment whose sequencer has woken or closed.
//
// The notices for a node are numbered, and kept until it asks for later ones, so a lost reply loses none. A notice
// only says to ask again: no entry and no commit point comes with it, and a needless one costs a round trip.

var (
	noticesMethod = rpc.Method[noticesRequest, noticesReply]{Name: "sequencer.notices"}

	errRestarted = errors.New("the node has restarted")
)

// A parking is a dormant sequencer's word that it will post a notice when it wakes or closes, with the number Next or a later one.
type parking struct{ Next uint64 }

type noticesRequest struct{ Incarnation, From uint64 }

// A noticesReply has the IDs of the segments that the notices name, from the notice with the number From on.
type noticesReply struct {
	From     uint64
	Segments []uint64
}

// A mailbox has the notices that one node may not have heard yet. There is at most one for each time that it has parked a log.
type mailbox struct {
	noticesReply
	posted loop.Signal
}

func (m *mailbox) next() uint64 { return m.From + uint64(len(m.Segments)) }

func (h *Host) mailbox(node string) *mailbox {
	if h.mailboxes[node] == nil {
		h.mailboxes[node] = new(mailbox)
	}
	return h.mailboxes[node]
}

func (h *Host) postNotice(node string, segment uint64) {
	m := h.mailbox(node)
	m.Segments = append(m.Segments, segment)
	m.posted.Broadcast()
}

func (h *Host) serveNotices(t *loop.Task, from string, req *noticesRequest) (*noticesReply, error) {
	if req.Incarnation != h.incarnation {
		return nil, errRestarted
	}
	m := h.mailbox(from)
	if req.From > m.From && req.From <= m.next() {
		m.From, m.Segments = req.From, m.Segments[req.From-m.From:]
	}
	if req.From == m.next() {
		m.posted.WaitFor(t, longPoll)
	}
	return &noticesReply{m.From, slices.Clone(m.Segments)}, nil
}

// Listeners are a node's long polls for notices.
type Listeners struct {
	endpoint *rpc.Endpoint
	// byIncarnation has a listener for each process on which a log is parked.
	byIncarnation map[uint64]*listener
}

// NewListeners returns those of a node, which its [Host] and its [Source] share.
func NewListeners(e *rpc.Endpoint) *Listeners { return &Listeners{e, map[uint64]*listener{}} }

type listener struct {
	// next is the number of the first notice that it has not heard.
	next    uint64
	waiters map[uint64][]*waiter // by the segment's ID
}

// A waiter has parked a log. At most one of its functions is called, once.
type waiter struct {
	notified func()
	// failed, if set, is called when the sequencer's node does not answer. Readers must then look for a successor.
	// A standby leaves that to the controller, so thousands of them do not keep asking a dead node.
	failed func(error)
	ended  bool
}

// end tells the waiter of a notice, or else of an error.
func (w *waiter) end(err error) {
	if w.ended || err != nil && w.failed == nil {
		return
	}
	if w.ended = true; err != nil {
		w.failed(err)
	} else {
		w.notified()
	}
}

// await tells a waiter of the next notice for a segment, unless stop is called first.
func (ls *Listeners) await(s *chain.Segment, p *parking, w *waiter) (stop func()) {
	l := ls.byIncarnation[s.Incarnation]
	if l == nil {
		l = &listener{next: p.Next, waiters: map[uint64][]*waiter{}}
		ls.byIncarnation[s.Incarnation] = l
		ls.endpoint.Go(func(t *loop.Task) { ls.listen(t, s.Sequencer, s.Incarnation, l) })
	}
	if l.next > p.Next { // The notice may have overtaken the answer that said to park.
		ls.endpoint.Soon(func() { w.end(nil) })
	}
	id := s.ID
	l.waiters[id] = append(l.waiters[id], w)
	return func() {
		w.ended = true
		if l.waiters[id] = slices.DeleteFunc(l.waiters[id], func(other *waiter) bool { return other == w }); len(l.waiters[id]) == 0 {
			delete(l.waiters, id)
		}
	}
}

// wait is [Listeners.await] for a node with readers.
func (ls *Listeners) wait(t *loop.Task, s *chain.Segment, p *parking) error {
	var stop func()
	defer func() { stop() }()
	return t.Wait(func(done func(error)) {
		stop = ls.await(s, p, &waiter{notified: func() { done(nil) }, failed: done})
	})
}

// listen polls one process for as long as a log is parked on it.
func (ls *Listeners) listen(t *loop.Task, node string, incarnation uint64, l *listener) {
	defer delete(ls.byIncarnation, incarnation)
	for len(l.waiters) > 0 {
		var named []uint64
		reply, err := noticesMethod.Call(t, ls.endpoint, node, &noticesRequest{incarnation, l.next}, longPoll+timeouts.Ask)
		if err == nil && reply.From == l.next {
			named = reply.Segments
		} else { // Any of the logs may have woken.
			named = slices.Sorted(maps.Keys(l.waiters))
		}
		if err == nil {
			l.next = reply.From + uint64(len(reply.Segments))
		}
		for i, segment := range named {
			t.Breathe(i)
			for _, w := range slices.Clone(l.waiters[segment]) {
				w.end(err)
			}
		}
		if err != nil {
			t.Sleep(100 * time.Millisecond)
		}
	}
}
