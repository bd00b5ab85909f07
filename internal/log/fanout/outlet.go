package fanout

import (
	"errors"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// At most windowBytes are on their way to a child, and the rest waits in the cache. A commit point counts as
	// commitPointBytes. A child that has not taken a push within pushTimeout must subscribe again.
	windowBytes      = 8 << 20
	commitPointBytes = windowBytes / 64
	pushTimeout      = 5 * time.Second
)

var (
	errCancelled = errors.New("the subscription was cancelled")
	errUnknown   = errors.New("this node does not know of that segment")
)

// An outlet sends one segment to one child. To the rest of the node it is one more follower,
// so it has only what is committed, and gets that however this node's readers would.
type outlet struct {
	*feed
	*subscription
	child string

	out    int         // bytes
	opened loop.Signal // the window has
	// losses is that of the child's [trend].
	losses int

	task *loop.Task
	// end answers the subscription, and is called once.
	end func(error)
}

func (fs *Feeds) subscribe(child string, s *subscription, reply func(*ending, error)) {
	log := fs.logs.Get(s.Log)
	if log == nil {
		reply(nil, errUnknown)
		return
	}
	f := fs.open(log)
	if slices.ContainsFunc(f.outlets, func(o *outlet) bool { return o.ID == s.ID }) {
		return // The network repeated it, and the original will be answered.
	}
	o := &outlet{feed: f, subscription: s, child: child}
	f.outlets = append(f.outlets, o)
	stop := func() {}
	o.end = func(err error) {
		stop()
		o.task.Cancel()
		f.outlets = slices.DeleteFunc(f.outlets, func(other *outlet) bool { return other == o })
		f.left()
		reply(&ending{Complete: true}, err)
	}
	stop = fs.endpoint.After(lifetime+pushTimeout, func() { o.end(loop.ErrTimeout) })
	o.task = fs.endpoint.Go(func(t *loop.Task) { o.end(o.run(t)) })
}

func (o *outlet) run(t *loop.Task) error {
	// The child may have heard of a handover a moment before this node.
	for began := t.Now(); o.log.Chain.Open().Number < o.Number && t.Since(began) < stuckTimeout; {
		o.log.Changed.WaitFor(t, stuckTimeout-t.Since(began))
	}
	if s := o.log.Chain.Segment(o.Number); s == nil || s.ID != o.Segment {
		return errUnknown
	}
	if o.CommitPoints {
		o.sendCommitPoints(t)
	} else if err := o.sendBatches(t); err != nil {
		return err
	}
	for o.out > 0 {
		o.opened.Wait(t)
	}
	return nil
}

func (o *outlet) sendCommitPoints(t *loop.Task) {
	for sent := (batch.Edge{}); o.log.Chain.Open().ID == o.Segment && !o.log.Deleted; {
		if o.log.Mark().Offset == sent.Offset {
			o.log.AwaitChange(t)
			continue
		}
		sent = o.log.Mark()
		o.send(t, &push{Commit: new(sent)}, commitPointBytes)
	}
}

func (o *outlet) sendBatches(t *loop.Task) error {
	for page, err := range o.log.ReadForNode(t, virtuallog.Bookmark{Segment: o.Number, Offset: o.From}) {
		if err != nil {
			return err
		}
		p, bytes := &push{From: page.Batches[0].Start().Offset}, 0
		for _, b := range page.Batches {
			p.Blobs, bytes = append(p.Blobs, b), bytes+len(b)
		}
		o.send(t, p, bytes)
	}
	return nil
}

// send returns when there is room for another push.
func (o *outlet) send(t *loop.Task, p *push, bytes int) {
	p.Subscription, p.Log, p.Segment = o.ID, o.Log, o.Segment
	o.out += bytes
	pushMethod.Go(o.endpoint, o.child, p, pushTimeout, func(r *receipt, err error) {
		switch {
		case !o.task.Running():
		case err != nil:
			o.end(err)
		case r.Cancelled:
			o.end(errCancelled)
		default:
			o.out, o.losses = o.out-bytes, r.Losses
			o.opened.Broadcast()
		}
	})
	for o.out >= windowBytes {
		o.opened.Wait(t)
	}
}

func (o *outlet) takesBatches() bool { return !o.CommitPoints }
