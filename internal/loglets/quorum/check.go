package quorum

import (
	"errors"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Suppose that a sequencer and a replica are cut off, and the replica's disk is started on another machine. Its witnesses vouch for that, the
// segment is sealed, and the log goes on. The old machine still says that its copy is unsealed, so with the sequencer it would confirm an old tail.
//
// All but one of its witnesses have heard of the disk's later boot by then. So each node that answers a check says which boots of the members'
// disks it has heard of, and where there are witnesses a check needs three nodes: two beside each member.
// A copy of a witness's disk may have heard nothing, so those two must be machines on which the member relies.
const nodesToCheck = 3

// A check is one call of [Loglet.CheckOpen].
type check struct {
	// open has the answers of the members that are unsealed, by index.
	open []*openReply
	// latest has the last boot of each member's disk that any of the nodes which have answered has heard of.
	latest []uint64
	// answered has the machine of each node that has answered.
	answered []uint32
}

// heardFrom counts the answers on which a member relies. A node of 0.2.1 names no machines.
func (c *check) heardFrom(member *openReply) (n int) {
	for _, machine := range c.answered {
		if machine == 0 || len(member.Relied) == 0 || slices.Contains(member.Relied, machine) {
			n++
		}
	}
	return n
}

// current counts the members that are unsealed, and whose disks have not been started elsewhere, by the word of
// at least some number of nodes. A node of 0.2.0 names no boots.
func (c *check) current(nodes int) (n int) {
	for i, reply := range c.open {
		if reply != nil && (len(reply.Boots) != len(c.open) || reply.Boots[i] >= c.latest[i]) && c.heardFrom(reply) >= nodes {
			n++
		}
	}
	return n
}

// CheckOpen needs a majority that is unsealed, which shares a member with any that a seal reached.
func (q *Loglet) CheckOpen(t *loop.Task, p loglet.Placement) error {
	var others []string
	need := 0
	if q.Witnesses != nil {
		if others = q.Witnesses(); len(others) > 0 {
			need = nodesToCheck
		}
	}
	stop := func() {}
	defer func() { stop() }()
	return t.Wait(func(done func(error)) {
		var (
			c                 = &check{open: make([]*openReply, len(p.Members)), latest: make([]uint64, len(p.Members))}
			out, present      int
			failures          []error
			askedOthers, over bool
			askOthers         func()
		)
		settle := func() {
			switch enough := c.current(0) >= majority(p); {
			case over:
			case c.current(need) >= majority(p):
				over = true
				done(nil)
			case enough && !askedOthers && out > 0:
				stop()
				stop = t.After(minPatience, askOthers)
			case enough && !askedOthers:
				askOthers()
			case len(failures) > len(p.Members)-majority(p):
				over = true
				done(errors.Join(failures...))
			case out == 0 && enough:
				done(loglet.ErrUnwitnessed)
			case out == 0:
				done(errors.Join(append(failures, errors.New("a replica's disk has been started on another machine"))...))
			}
		}
		ask := func(m loglet.Member, index int) {
			out++
			checkMethod.Go(q.endpoint, m.Node, &memberRequest{Member: m, Members: p.Members}, askTimeout, func(reply *openReply, err error) {
				if out--; err == nil {
					c.answered = append(c.answered, reply.Machine)
					for i := range min(len(reply.Boots), len(c.latest)) {
						c.latest[i] = max(c.latest[i], reply.Boots[i])
					}
				}
				if err = reply.failure(err); index >= 0 && err == nil {
					c.open[index] = reply
				} else if index >= 0 {
					failures = append(failures, err)
				}
				settle()
			})
		}
		askOthers = func() {
			if askedOthers {
				return
			}
			askedOthers = true
			others = slices.DeleteFunc(append(others, q.endpoint.Name), func(name string) bool {
				return q.peers.Get(name).Down || slices.Contains(p.Nodes(), name)
			})
			for _, name := range others[:min(len(others), nodesToCheck+1)] {
				ask(loglet.Member{Node: name}, -1)
			}
			settle()
		}
		for i, m := range p.Members {
			if m.Incarnation == 0 {
				failures = append(failures, fmt.Errorf("%s was down when the segment opened", m.Node))
			} else if ask(m, i); !q.peers.Get(m.Node).Absent() {
				present++
			}
		}
		if present < need || need > 0 && p.Members[0].Node != q.endpoint.Name { // A standby checks just when the first member is late.
			askOthers()
		}
		settle()
	})
}

// check may be asked of a node that is no member, which then says that the copy is sealed.
func (r *Replica) check(_ string, req *memberRequest, reply func(*openReply, error)) {
	if len(req.Members) == 0 { // See [Loglet.PrepareForLater].
		r.state(req.Member).prepared = true
	}
	answer := &openReply{Sealed: r.openState(req.Member).sealed}
	for _, m := range req.Members {
		answer.Boots = append(answer.Boots, r.witness.LatestBoot(m.Node, m.Disk))
	}
	if answer.Machine, answer.Relied = r.witness.Machines(); answer.Sealed {
		answer.Relied = nil
	}
	reply(answer, nil)
}
