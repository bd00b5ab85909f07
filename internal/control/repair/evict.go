package repair

import (
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A read on whose word another copy is deleted must reach the disk. A quiet node keeps
// batches in memory for days, and would answer for a file that has been damaged since.

// evictMethod has a node drop the batches of one of its copies from memory.
var evictMethod = rpc.Method[uint64, rpc.Nothing]{Name: "repair.evict"}

func (k *Repairer) serveEvict(_ string, id *uint64, reply func(*rpc.Nothing, error)) {
	k.disk.Evict(*id)
	reply(&rpc.Nothing{}, nil)
}

// evict has every member of a placement drop its batches from memory.
func (k *Repairer) evict(t *loop.Task, p loglet.Placement) error {
	return loop.Each(t, p.AllMembers(), func(t *loop.Task, _ int, m loglet.Member) error {
		_, err := evictMethod.Call(t, k.Endpoint, m.Node, &m.Copy, verifyTimeout)
		return err
	})
}

// evicted has the members of a placement drop its batches from memory, and returns the placement with only those that have.
// The others are down or have not answered, and nothing shows that an answer of theirs comes from a disk.
func (k *Repairer) evicted(t *loop.Task, p loglet.Placement) loglet.Placement {
	done := map[string]bool{}
	_ = loop.Each(t, p.Nodes(), func(t *loop.Task, _ int, node string) error {
		done[node] = !k.peers.Get(node).Down && k.evict(t, p.On(node)) == nil
		return nil
	})
	return p.Filter(func(m loglet.Member) bool { return done[m.Node] })
}
