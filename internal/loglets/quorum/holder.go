package quorum

import (
	"errors"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
)

// This file is a node's part as the holder of other nodes' segments: see hold.go. It keeps their
// batches in its ring, which lies apart from the segments' files, so that the two do not go back together.

var (
	sealHolderMethod = rpc.Method[memberRequest, holderReport]{Name: "quorum.sealholder"}
	heldMethod       = rpc.Method[memberRequest, storedReply]{Name: "quorum.held"}
	readHeldMethod   = rpc.Method[readRequest, readReply]{Name: "quorum.readheld", Lane: rpc.Stream}

	errNoRing = errors.New("this node has no ring")
)

// A holderReport is a sealed holder's account of itself.
type holderReport struct {
	// Sure is set if it cannot have forgotten a batch that is not covered.
	// Blank is set if it has lost its ring otherwise than by a rollback of the whole disk.
	Sure, Blank bool
	Stored      []disk.Range
	// Everything below Commit is committed.
	Commit loglet.Offset
}

// extend returns the offset up to which the holder's batches follow a tail without a gap.
func (h *holderReport) extend(tail loglet.Offset) loglet.Offset {
	for _, held := range h.Stored {
		if held.From <= tail {
			tail = max(tail, held.To)
		}
	}
	return tail
}

// hold takes a batch only in the incarnation that the placement names, and acknowledges none once sealed.
func (r *Replica) hold(_ string, req *writeRequest, reply func(*openReply, error)) {
	defer req.Refs.Release()
	c, arrived := r.state(req.Member), r.endpoint.Now()
	if c.sealed || r.Ring == nil {
		reply(&openReply{Sealed: true}, nil)
		return
	}
	r.feed(c, req)
	r.witness.Wake()
	r.Ring.Cover(req.Member.Copy, req.Covered)
	c.holding++
	r.Ring.Hold(req.Member.Copy, req.From, req.Blobs, req.Refs, req.Commit, func(err error) {
		c.holding--
		reply(&openReply{Sealed: c.sealed, Took: r.endpoint.Since(arrived)}, err)
	})
}

func (r *Replica) forget(_ string, req *firmRequest, reply func(*rpc.Nothing, error)) {
	if r.Ring != nil {
		r.Ring.Cover(req.Member.Copy, req.Below)
	}
	reply(&rpc.Nothing{}, nil)
}

func (r *Replica) sealHolder(_ string, req *memberRequest, reply func(*holderReport, error)) {
	m := req.Member
	r.state(m).sealed = true
	r.inspectRing(m, func(contents disk.Contents, err error) {
		account := &holderReport{Stored: contents.Stored, Commit: contents.Commit}
		if m.Disk != r.Disk {
			account.Blank = !slices.Contains(r.WentBack, m.Disk)
		} else if account.Blank = contents.Damaged; !account.Blank {
			account.Sure = m.Incarnation == r.Incarnation
		}
		reply(account, err)
	})
}

func (r *Replica) inspectRing(m loglet.Member, done func(disk.Contents, error)) {
	if r.Ring == nil {
		done(disk.Contents{}, errNoRing)
	} else {
		r.Ring.Inspect(m.Copy, m.Incarnation, done)
	}
}

func (r *Replica) held(_ string, req *memberRequest, reply func(*storedReply, error)) {
	r.inspectRing(req.Member, func(contents disk.Contents, err error) { reply(&storedReply{contents.Stored, &contents.Commit}, err) })
}

func (r *Replica) readHeld(_ string, req *readRequest, reply func(*readReply, error)) {
	if r.Ring == nil {
		reply(nil, errNoRing)
		return
	}
	r.Ring.Read(req.Copy, req.From, req.To, req.Limit, func(batches [][]byte, err error) {
		reply(&readReply{Payload: rpc.Payload{Blobs: batches}}, err)
	})
}

// Remembered lists the copies of which this node has batches in its ring, or has had notices.
func (r *Replica) Remembered() []uint64 {
	copies := slices.Sorted(maps.Keys(r.heardOf))
	if r.Ring != nil {
		copies = append(copies, r.Ring.Copies()...)
	}
	return copies
}

// Forget forgets one of the copies that [Replica.Remembered] lists. The metadata store must have
// shown that its segment has ended. A seal is not enough, since another may follow.
func (r *Replica) Forget(id uint64) {
	if delete(r.heardOf, id); r.Ring != nil {
		r.Ring.Forget(id)
	}
}
