package quorum

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// This file is a node's part as a listener: see notice.go.
//
// A log that waits on a listener's word may wait for days, and a seal is tried again and again. So that
// word must outlast the listener's own restart, and its silence in any later attempt. A listener therefore
// saves a notice in its ring when the sender is lost, or a seal asks. And a seal that has exposed a member
// hands the notice to the members, of which every later seal hears one. No append waits for either.

// noticeMatters is for how long a notice is worth saving when its sender is lost. A sender that ran
// for longer has told its witnesses, and a record of an idle log would only pin a block of the ring.
const noticeMatters = 10 * time.Second

var (
	// heardMethod returns the highest tail of each of a segment's members that a node has had notice of.
	heardMethod = rpc.Method[memberRequest, []loglet.Offset]{Name: "quorum.heard"}
	// exposedMethod hands on the notices that have exposed some members.
	exposedMethod = rpc.Method[noticeRequest, rpc.Nothing]{Name: "quorum.exposed"}
)

// A heardNotice is the highest notice of one copy. No timer ends it, since the member may stay down for long.
type heardNotice struct {
	tail, saved loglet.Offset
	// It came from this process, at this time.
	from        string
	incarnation uint64
	at          time.Time
}

func (r *Replica) takeNotices(from string, req *noticeRequest) {
	next := heardNotice{from: from, at: r.endpoint.Now()}
	if r.Peers != nil {
		next.incarnation = r.Peers.Get(from).Incarnation
	}
	for _, n := range req.Notices {
		if last := r.heardOf[n.Copy]; n.Tail > last.tail {
			next.tail, next.saved = n.Tail, last.saved
			r.heardOf[n.Copy] = next
		}
	}
}

func (r *Replica) takeExposed(from string, req *noticeRequest, reply func(*rpc.Nothing, error)) {
	r.takeNotices(from, req)
	for _, n := range req.Notices {
		r.saveNotice(n.Copy)
	}
	reply(&rpc.Nothing{}, nil)
}

// saveNoticesOfTheLost is called whenever the health of some node has changed.
func (r *Replica) saveNoticesOfTheLost() {
	var ids []uint64
	for id, n := range r.heardOf {
		if n.saved < n.tail && r.endpoint.Since(n.at) < noticeMatters {
			if p := r.Peers.Get(n.from); p.Absent() || p.Incarnation != n.incarnation {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	for _, id := range ids {
		r.saveNotice(id)
	}
}

// saveNotice puts a copy's notice in the ring, as the commit point of a record under that copy's ID.
// No segment's holder has that ID. If the ring refuses, the notice stays in memory.
func (r *Replica) saveNotice(id uint64) {
	n := r.heardOf[id]
	if r.Ring == nil || n.saved >= n.tail {
		return
	}
	before := n.saved
	n.saved = n.tail
	r.heardOf[id] = n
	r.witness.Wake()
	r.Ring.Hold(id, n.tail, [][]byte{{0}}, nil, n.tail, func(err error) {
		if err == nil {
			r.Ring.Cover(id, n.tail) // Each earlier notice would pin a block until the segment ends.
		} else if now, ok := r.heardOf[id]; ok {
			now.saved = before
			r.heardOf[id] = now
		}
	})
}

func (r *Replica) heard(t *loop.Task, _ string, req *memberRequest) (*[]loglet.Offset, error) {
	var tails []loglet.Offset
	for _, m := range req.Members {
		r.saveNotice(m.Copy)
		// A ring that cannot be read must not silence what is in memory.
		saved, _ := loop.Await(t, func(done func(disk.Contents, error)) { r.inspectRing(m, done) })
		tails = append(tails, max(r.heardOf[m.Copy].tail, saved.Commit))
	}
	return &tails, nil
}
