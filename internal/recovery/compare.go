package recovery

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A disk is put back from a snapshot. It lacks the log's latest segment, and its manifest says that it is intact. The one
// node that heard a later count from it comes late to the restore. When that node answers, every node has, and a
// round could decide before the older disk has learned that it is refuted.
//
// So an inventory rules out a later segment only once its node has heard from the witness
// on every node whose inventory the round uses, and none of those has refuted its disk.

// compareTimeout is how long a node waits for those witnesses. The next round asks again.
const compareTimeout = time.Second

var compareMethod = rpc.Method[compareRequest, rpc.Nothing]{Name: "rebuild.compare"}

type compareRequest struct {
	// Incarnation is the process that gave the inventory.
	Incarnation uint64
	Nodes       []string
}

func (r *Rebuilder) serveCompare(t *loop.Task, _ string, req *compareRequest) (*rpc.Nothing, error) {
	if req.Incarnation != r.peers.Get(r.Name).Incarnation {
		return nil, errors.New("the node has restarted")
	}
	for began := t.Now(); !r.witness.Compared(req.Nodes); t.Sleep(minPause) {
		if t.Since(began) > compareTimeout {
			return nil, errors.New("its disk has not been compared with what the other nodes heard of it")
		}
	}
	return &rpc.Nothing{}, nil
}

// answering names the nodes that have given an inventory, in order.
func (r *Rebuilder) answering() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.nodes)), func(name string) bool { return !r.nodes[name].answered })
}

// compareDisks has each node that has answered compare its disk with what the others heard, unless it has done so.
func (r *Rebuilder) compareDisks(t *loop.Task) {
	answering := r.answering()
	_ = loop.Each(t, answering, func(t *loop.Task, _ int, name string) error {
		s := r.nodes[name]
		found := s.answer
		if found.comparedWithAll(answering) || !r.peers.Get(name).Up {
			return nil
		}
		_, err := compareMethod.Call(t, r.Endpoint, name, &compareRequest{s.incarnation, answering}, 2*compareTimeout)
		if err == nil {
			found.comparedWith = answering
		}
		return err // The logs stay unresolved, and say why.
	})
}

func (i *inventory) comparedWithAll(nodes []string) bool {
	return !slices.ContainsFunc(nodes, func(name string) bool { return !slices.Contains(i.comparedWith, name) })
}
