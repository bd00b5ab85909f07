package quorum

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A fill has one write out, so that an append waits for no more. But if that takes
// slowFill, the queue is long anyway, and it may have up to maxFills.
const (
	slowFill = 20 * time.Millisecond
	maxFills = 3
)

// Fill asks each member what it holds, and sends it the rest.
func (q *Loglet) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	return q.FillUncommitted(t, p, length, length, source)
}

// FillUncommitted serves [loglet.FillUncommitted].
func (q *Loglet) FillUncommitted(t *loop.Task, p loglet.Placement, commit, length loglet.Offset, source loglet.Source) error {
	return loop.Each(t, p.Members, func(t *loop.Task, _ int, m loglet.Member) error { return q.fill(t, m, commit, length, source) })
}

func (q *Loglet) fill(t *loop.Task, m loglet.Member, commit, length loglet.Offset, source loglet.Source) (err error) {
	reply, err := storedMethod.Call(t, q.endpoint, m.Node, &memberRequest{Member: m}, q.writeTimeout())
	if err != nil {
		return err
	}
	var (
		at     loglet.Offset
		writes []*loop.Future[*rpc.Nothing] // oldest first
	)
	awaitAllBut := func(n int) {
		for ; len(writes) > n; writes = writes[1:] {
			_, failure := writes[0].Wait(t)
			err = cmp.Or(err, failure)
		}
	}
	for _, held := range append(reply.Stored, disk.Range{From: length, To: length}) {
		for gapEnd := min(held.From, length); at < gapEnd && err == nil; {
			request := &writeRequest{Member: m, From: at, Commit: commit}
			if request.Blobs, err = source(t, at, gapEnd); err != nil {
				break
			}
			at += loglet.Offset(len(request.Blobs))
			write := loop.Spawn(t, func(t *loop.Task) (*rpc.Nothing, error) {
				return fillMethod.Call(t, q.endpoint, m.Node, request, q.writeTimeout())
			})
			writes = append(writes, write)
			if write.DoneWithin(t, slowFill) {
				awaitAllBut(0)
			} else {
				awaitAllBut(maxFills - 1)
			}
		}
		at = max(at, held.To)
	}
	awaitAllBut(0) // even after a failure, for the caller deals with writes that came too late
	return err
}

// Held serves [loglet.Held]. It asks for the copy on whichever disk a node has now, since "I have it" is always good.
func (q *Loglet) Held(t *loop.Task, p loglet.Placement, _ loglet.Offset) (held []loglet.Span, _ error) {
	err := loop.Each(t, p.Members, func(t *loop.Task, _ int, m loglet.Member) error {
		if q.peers.Get(m.Node).Down {
			return nil
		}
		reply, err := storedMethod.Call(t, q.endpoint, m.Node, &memberRequest{Member: loglet.Member{Node: m.Node, Copy: m.Copy}}, q.writeTimeout())
		if err == nil {
			for _, r := range reply.Stored {
				held = append(held, loglet.Span(r))
			}
		}
		return q.onlySlow(m.Node, err)
	})
	reply, silent := q.askHolder(t, p)
	if reply != nil {
		for _, r := range reply.Stored {
			held = append(held, loglet.Span(r))
		}
	}
	return held, errors.Join(err, silent)
}

// askHolder returns what a placement's holder has, or nil. It fails if the holder is only slow to answer.
func (q *Loglet) askHolder(t *loop.Task, p loglet.Placement) (*storedReply, error) {
	if p.Holder == nil || q.peers.Get(p.Holder.Node).Down {
		return nil, nil
	}
	reply, err := heldMethod.Call(t, q.endpoint, p.Holder.Node, &memberRequest{Member: *p.Holder}, q.writeTimeout())
	if err != nil {
		return nil, q.onlySlow(p.Holder.Node, err)
	}
	return reply, nil
}

// onlySlow returns an error if a question to a node has failed, and the node may answer the next.
func (q *Loglet) onlySlow(node string, err error) error {
	if (errors.Is(err, loop.ErrTimeout) || errors.Is(err, rpc.ErrBroken)) && q.peers.Get(node).Up {
		return fmt.Errorf("%s is up, and does not say what it holds: wait for it, or stop it (%w)", node, err)
	}
	return nil
}
