package quorum

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
)

// A node with followers subscribes at one member, which passes each batch on as it arrives, before it is synced. So the
// batch is usually at that node before the commit point is. Nothing in this file bears on safety: the node shows
// a batch only once the sequencer has published it, and it reads a batch that has not come as it would without a feed.

var (
	subscribeMethod = rpc.Method[subscribeRequest, rpc.Nothing]{Name: "quorum.subscribe"}
	feedMethod      = rpc.Method[feedRequest, rpc.Nothing]{Name: "quorum.feed", Lane: rpc.Spread}
)

// A subscribeRequest replaces the sender's subscription. One without slots ends it.
type subscribeRequest struct {
	Member    loglet.Member
	Placement uint64
	Slots     loglet.Slots
}

// A feedRequest has one batch.
type feedRequest struct {
	Placement uint64
	Offset    loglet.Offset
	rpc.Payload
}

// A feed is this node's subscription to one placement.
type feed struct {
	source  loglet.Member
	deliver func(loglet.Offset, []byte)
	stop    func() // its expiry
	// due has, for each slot, the offset after the last that the source has brought in it, or zero.
	due   *[loglet.SlotCount]loglet.Offset
	slots loglet.Slots
}

// Feed implements [loglet.Feeder]. The source is the member that a follower's read would ask first, so a slow one is left at the next call.
func (q *Loglet) Feed(p loglet.Placement, slots loglet.Slots, deliver func(loglet.Offset, []byte)) {
	writers := p.Filter(func(m loglet.Member) bool { return m.Incarnation != 0 }).Members
	if len(writers) == 0 {
		return
	}
	source := q.byPreference(writers, lastFirst, 0)[0]
	var due *[loglet.SlotCount]loglet.Offset
	if old := q.feeds[p.ID]; old != nil {
		if old.stop(); old.source != source {
			subscribeMethod.Tell(q.endpoint, old.source.Node, &subscribeRequest{Member: old.source, Placement: p.ID})
		}
		// What a slow source still owes is no fault of the next.
		if old.source == source || q.delay(old.source.Node).expected(q.endpoint.Now()) <= slowBy {
			due = old.due
		}
	}
	if due == nil {
		due = new([loglet.SlotCount]loglet.Offset)
	}
	q.feeds[p.ID] = &feed{source, deliver, q.endpoint.After(loglet.FeedLease, func() { delete(q.feeds, p.ID) }), due, slots}
	subscribeMethod.Tell(q.endpoint, source.Node, &subscribeRequest{source, p.ID, slots})
	if p.Holder != nil && p.Holder.Node == q.endpoint.Name { // The source leaves out what this node is sent to hold.
		subscribeMethod.Tell(q.endpoint, p.Holder.Node, &subscribeRequest{*p.Holder, p.ID, slots})
	}
}

func (q *Loglet) fed(from string, req *feedRequest, _ func(*rpc.Nothing, error)) {
	defer req.Refs.Release()
	if f := q.feeds[req.Placement]; f != nil && len(req.Blobs) == 1 {
		if from == f.source.Node || from == q.endpoint.Name {
			f.due[req.Offset%loglet.SlotCount] = req.Offset + loglet.SlotCount
		}
		f.deliver(req.Offset, req.Blobs[0])
	}
}

// noteMissed is called before a follower's read. If the feed was due to bring the batch, the follower has waited for it in vain. The
// source then counts as slow, or the read would queue on its link behind the very batches that are late.
func (q *Loglet) noteMissed(p loglet.Placement, offset loglet.Offset) {
	if f := q.feeds[p.ID]; f != nil && offset > 0 && f.slots.Has(offset) && f.due[offset%loglet.SlotCount] == offset {
		d, now := q.delay(f.source.Node), q.endpoint.Now()
		d.last, d.answered = max(d.expected(now), 2*slowBy), now
	}
}

// A subscriber is a node that a copy's batches are passed on to.
type subscriber struct {
	*subscribeRequest
	node   string
	credit int
	until  time.Time
}

func (r *Replica) subscribe(from string, req *subscribeRequest, _ func(*rpc.Nothing, error)) {
	c, now := r.state(req.Member), r.endpoint.Now()
	c.subscribers = slices.DeleteFunc(c.subscribers, func(s subscriber) bool { return s.node == from || now.After(s.until) })
	if req.Slots != 0 && !c.sealed {
		c.subscribers = append(c.subscribers, subscriber{req, from, loglet.FeedCredit, now.Add(loglet.FeedLease)})
	}
}

// feed passes an append's batches on to the subscribers, as far as the link has room for them.
func (r *Replica) feed(c *copyState, req *writeRequest) {
	for i := range c.subscribers {
		s := &c.subscribers[i]
		if req.Bare && c.company != nil && c.company.Holder == s.node {
			continue
		}
		for j, batch := range req.Blobs {
			offset := req.From + loglet.Offset(j)
			if !s.Slots.Has(offset) || s.credit <= 0 || r.endpoint.Now().After(s.until) {
				continue
			}
			if s.node == r.endpoint.Name || r.Headroom.Allow(loglet.Follow, len(batch)) {
				s.credit -= len(batch)
				feedMethod.Tell(r.endpoint, s.node, &feedRequest{s.Placement, offset, rpc.Payload{Blobs: req.Blobs[j : j+1], Refs: req.Refs}})
			}
		}
	}
}
