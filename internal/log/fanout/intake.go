package fanout

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A node hears the commit point from the sequencer too, so it knows when a batch is overdue. After
	// overdue it probes its parent, and goes around one that is that much slower to answer than the sequencer.
	overdue = 20 * time.Millisecond
	// A parent that answers may itself be going around its own. One that has sent nothing after stuckTimeout,
	// or that has failed the subscription, gets a penalty that starts at firstAvoidance.
	stuckTimeout   = 300 * time.Millisecond
	firstAvoidance = time.Second
	probeTimeout   = time.Second
	// A subscription is renewed after its lifetime, which bounds what a parent keeps for a child that has gone.
	lifetime = time.Minute
)

// An intake is how one segment's new batches reach this node.
//
// With a parent, they are pushed into the cache. Otherwise the sequencer pushes only its commit
// point, and each batch is read when it is wanted: by a replica, from its own memory.
type intake struct {
	*feed
	segment, number uint64

	// The subscription with that ID is to source, which is the parent or the sequencer. All are zero without one.
	subscription   uint64
	source, parent string
	// next is the offset that the parent is to send next, and position is about where that batch begins.
	next     loglet.Offset
	position batch.Position
	changed  loop.Signal
	// early has the pushes that have overtaken the one with the next offset.
	early []arrival

	ended   bool // by the source, which has sent everything
	probing *loop.Task
	// copyLags is set while this node's own copy is too far behind to wait for.
	copyLags bool
}

func (f *feed) intake(segment uint64) *intake {
	if i := slices.IndexFunc(f.intakes, func(in *intake) bool { return in.segment == segment }); i >= 0 {
		return f.intakes[i]
	}
	return nil
}

func (f *feed) startIntake(s *chain.Segment, from batch.Edge) {
	in := &intake{feed: f, segment: s.ID, number: s.Number, next: from.Offset, position: from.Position}
	f.intakes, f.started = append(f.intakes, in), s.Number+1
	in.attach()
}

// current returns the segment as the chain has it now, or nil.
func (in *intake) current() *chain.Segment {
	if s := in.log.Chain.Segment(in.number); s != nil && s.ID == in.segment && !in.log.Deleted {
		return s
	}
	return nil
}

func (in *intake) complete() bool {
	s := in.current()
	return s == nil || s.End != nil && (in.parent == "" || in.next >= s.End.Offset)
}

func (in *intake) stop() {
	in.subscribe("", "")
	in.intakes = slices.DeleteFunc(in.intakes, func(other *intake) bool { return other == in })
}

// attach subscribes to the node that the tree names, unless it has already.
func (in *intake) attach() {
	s := in.current()
	if s == nil || in.ended {
		in.subscribe("", "")
		return
	}
	parent := in.tree(s).source(in.endpoint.Name, in.avoided)
	source := parent
	if parent == "" && s.End == nil && s.Sequencer != in.endpoint.Name && in.avoided[s.Sequencer] == 0 {
		source = s.Sequencer
	}
	if source != in.source || parent != in.parent {
		if in.subscription != 0 {
			in.sample.intake.losses = 0 // They were another parent's.
		}
		in.subscribe(source, parent)
	}
}

// subscribe replaces the subscription. The old source learns of that from the receipt for its next push.
func (in *intake) subscribe(source, parent string) {
	in.subscription, in.source, in.parent = 0, source, parent
	in.takeEarly()
	in.probing.Cancel()
	in.changed.Broadcast()
	if source == "" {
		return
	}
	id := in.endpoint.NewID()
	in.subscription = id
	request := &subscription{ID: id, Log: in.log.Name(), Segment: in.segment, Number: in.number, From: in.next, CommitPoints: parent == ""}
	subscribeMethod.Go(in.endpoint, source, request, lifetime, func(end *ending, err error) {
		switch {
		case in.subscription != id:
		case err == nil && end.Complete:
			in.ended = true
			in.attach()
		case errors.Is(err, loop.ErrTimeout):
			in.subscribe(source, parent)
		default:
			in.penalize(source, err)
		}
	})
}

func (fs *Feeds) receive(_ string, p *push, reply func(*receipt, error)) {
	var in *intake
	if f := fs.find(fs.logs.Get(p.Log)); f != nil {
		in = f.intake(p.Segment)
	}
	if in == nil || in.current() == nil {
		reply(&receipt{Cancelled: true}, nil)
		return
	}
	in.early = append(in.early, arrival{p, reply})
	in.takeEarly()
	in.rouse()
	if in.complete() {
		in.stop()
	}
}

// An arrival is a push that has yet to be answered.
type arrival struct {
	*push
	reply func(*receipt, error)
}

// takeEarly takes the pushes whose turn has come, and turns away those of an earlier subscription
// whose turn has not. The others wait unanswered, so the parent's window bounds them.
func (in *intake) takeEarly() {
	slices.SortStableFunc(in.early, func(a, b arrival) int { return cmp.Compare(a.From, b.From) })
	waiting := in.early[:0]
	for _, a := range in.early {
		current := a.Subscription == in.subscription
		if a.From <= in.next && in.current() != nil { // What an earlier parent has sent is as good as what this one will.
			a.reply(&receipt{Cancelled: !current, Losses: in.sample.intake.losses}, in.take(a.push))
		} else if current {
			waiting = append(waiting, a)
		} else {
			a.reply(&receipt{Cancelled: true}, nil)
		}
	}
	clear(in.early[len(waiting):])
	in.early = waiting
}

func (in *intake) take(p *push) error {
	if p.Commit != nil {
		in.log.Publish(in.segment, *p.Commit)
		return nil
	}
	known := int(min(in.next-p.From, loglet.Offset(len(p.Blobs))))
	batches, err := virtuallog.CheckBatches(in.current(), in.next, p.Blobs[known:])
	if err != nil || len(batches) == 0 {
		return err
	}
	end := batches[len(batches)-1].End()
	in.next, in.position = end.Offset, end.Position
	in.log.Deliver(in.segment, batches)
	in.log.Poll() // Only the sequencer can tell how far behind this node is.
	in.changed.Broadcast()
	return nil
}

// read returns the first batches of a committed range, or none if they must be read from the loglet.
func (in *intake) read(t *loop.Task, s *chain.Segment, r loglet.Range) []batch.Batch {
	for in.parent != "" && in.next <= r.From {
		if !in.changed.WaitFor(t, overdue) && in.parent != "" && !in.probing.Running() {
			in.probing = in.endpoint.Go(in.probeParent)
		}
	}
	if batches := in.log.Cached(in.segment, r); len(batches) > 0 {
		return batches
	}
	if slices.Contains(replicas(s), in.endpoint.Name) {
		return in.readOwnCopy(t, s, r)
	}
	// When this node has a parent again, that need not send what has been read meanwhile.
	if in.parent == "" {
		in.next = max(in.next, r.To)
	}
	return nil
}

// readOwnCopy waits a little for a batch that a majority has committed without this replica. It is on its way,
// and to fetch it from another replica as well would double this node's traffic just when it is behind.
func (in *intake) readOwnCopy(t *loop.Task, s *chain.Segment, r loglet.Range) []batch.Batch {
	own := *s
	own.Placement = s.Placement.On(in.endpoint.Name)
	read := func(t *loop.Task) ([]batch.Batch, error) { return in.logs.ReadSegment(t, &own, r) }
	batches, err := loop.Within(t, 2*overdue, func(t *loop.Task) ([]batch.Batch, error) {
		for backoff := (loop.Backoff{Min: 500 * time.Microsecond, Max: overdue / 4}); ; backoff.Wait(t) {
			if batches, err := read(t); err == nil || in.copyLags || in.complete() {
				return batches, err
			}
		}
	})
	in.copyLags = err != nil
	return batches
}

// probeParent finds out whose fault it is that a batch is overdue. It is cancelled if the parent changes.
func (in *intake) probeParent(t *loop.Task) {
	parent, next, began := in.parent, in.next, t.Now()
	answered, release := false, func() {}
	probeMethod.Go(in.endpoint, parent, &rpc.Nothing{}, probeTimeout, func(_ *rpc.Nothing, err error) {
		if answered = true; err == nil { // One freeze must not teach a timeout of seconds.
			in.roundTrips[parent] = min(t.Since(began), 2*in.roundTrips[parent]+overdue/4)
		}
		release()
	})
	// If this node's own link has fallen silent, every other parent would seem as bad.
	// So the parent's time starts when the sequencer has answered, or has had its own.
	_, _ = probeMethod.Call(t, in.endpoint, in.log.Chain.Open().Sequencer, &rpc.Nothing{}, stuckTimeout)
	timeout := overdue + 2*in.roundTrips[parent]
	silentAt, stuckAt := t.Now().Add(timeout), t.Now().Add(timeout+stuckTimeout)
	for ; in.next == next; in.changed.WaitFor(t, overdue/4) {
		if !answered && !t.Now().Before(silentAt) {
			in.peers.Quicken()
			release = in.avoid(parent)
			return
		}
		if !t.Now().Before(stuckAt) {
			in.penalize(parent, loop.ErrTimeout)
			return
		}
	}
}
