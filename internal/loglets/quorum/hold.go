package quorum

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
)

// A segment of three members has a holder, which is its fourth copy. This file is the appender's
// dealings with it, and holder.go is the other side. spec/fourth.pml is a model of both.
//
// The holder may forget a batch only once it is covered: a majority of the members has synced it,
// and three witnesses of each would notice its loss (cover.go).
//
// The holder is no stream. It takes batches in any order, and each answer is for one batch alone.
// So a batch that it has refused or missed commits on the witnesses, and nothing is kept for it.

// coverAfter is how long the appender leaves it to later batches to tell the holder what is
// covered. It is two of the witnesses' ticks.
const coverAfter = 500 * time.Millisecond

var (
	holdMethod   = rpc.Method[writeRequest, openReply]{Name: "quorum.hold", Lane: rpc.Spread}
	coverMethod  = rpc.Method[firmRequest, openReply]{Name: "quorum.cover"}
	forgetMethod = rpc.Method[firmRequest, rpc.Nothing]{Name: "quorum.forget"}
)

// A holding is what an appender knows of its holder.
type holding struct {
	// holder is nil if the placement has none. It drops out only if it is sealed or has restarted.
	holder *stream
	// The holder may have any batch below offered, and has heard that it may forget those below told.
	offered, told loglet.Offset
	// refused is the offset after the last batch that it has failed to hold.
	refused loglet.Offset
	// due, if set, is what had been offered when the appender began to wait for coverAfter.
	due loglet.Offset
}

// offer sends a batch to the holder, unless it needs none or has been sent.
func (a *appender) offer(b *outgoing) {
	if !b.bare || a.holder == nil || b.offset < a.offered {
		return
	}
	request := &writeRequest{Member: a.holder.member, From: b.offset, Commit: b.commit, Covered: a.covered()}
	request.Blobs, request.Refs = b.blobs[:], b.lent.Refs()
	holdMethod.Go(a.endpoint, a.holder.member.Node, request, a.writeTimeout(), a.onHeld(b, request.Covered))
	a.holder.out, a.offered = a.holder.out+len(b.blobs[0]), b.offset+1
	a.watchCover()
}

// onHeld returns what takes the holder's answer. That must not keep the batch's bytes alive.
func (a *appender) onHeld(b *outgoing, covered loglet.Offset) func(*openReply, error) {
	h, offset, size, appended := a.holder, b.offset, len(b.blobs[0]), b.appended
	return func(reply *openReply, err error) {
		h.out -= size
		if err = reply.failure(err); err != nil {
			if a.refused = max(a.refused, offset+1); errors.Is(err, loglet.ErrSealed) {
				h.err = err
			}
			a.advanceCommit()
			return
		}
		a.told = max(a.told, covered)
		h.travelled(a.endpoint.Since(appended) - reply.Took)
		if int(a.next-offset) > len(a.kept) { // The witnesses have committed it already.
			a.noteLag(h, offset, appended, a.usual, reply.Took)
			return
		}
		b := a.from(offset)[0]
		b.held = true
		a.noteLag(h, offset, appended, b.onMajority.Sub(appended), reply.Took)
		a.noteCopied(b)
		a.advanceCommit()
	}
}

func (s *stream) coveredBelow() loglet.Offset { return s.covered }

// covered returns the offset below which the holder may forget.
func (a *appender) covered() loglet.Offset {
	return a.reached(majority(a.placement), (*stream).coveredBelow)
}

// watchCover sees to it that the holder can forget the last batches of a log that falls idle, or whose segment ends.
func (a *appender) watchCover() {
	if a.due != 0 || a.told >= a.offered || a.holder.err != nil {
		return
	}
	a.due = a.offered
	a.endpoint.After(coverAfter, func() {
		due := a.due
		if a.due = 0; a.told < due {
			a.askForCover(due)
		}
		// If that fails after the appender's end, the holder forgets them once the chain shows that end.
		if !a.closed && a.err == nil || due < a.offered {
			a.watchCover()
		}
	})
}

// askForCover has the batches below an offset covered, and then tells the holder.
func (a *appender) askForCover(due loglet.Offset) {
	told := false
	tell := func() {
		if below := a.covered(); below >= due && !told {
			told = true
			forgetMethod.Go(a.endpoint, a.holder.member.Node, &firmRequest{Member: a.holder.member, Below: below}, askTimeout, func(_ *rpc.Nothing, err error) {
				if err == nil {
					a.told = max(a.told, below)
				}
			})
		}
	}
	if tell(); told {
		return
	}
	for _, s := range a.streams {
		if s.covered < due && due <= s.synced && !s.alone {
			coverMethod.Go(a.endpoint, s.member.Node, &firmRequest{Member: s.member, Below: due}, a.writeTimeout(), func(reply *openReply, err error) {
				if err == nil {
					s.covered = max(s.covered, reply.Covered)
					tell()
				}
			})
		}
	}
}
