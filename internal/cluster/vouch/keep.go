package vouch

import (
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A witness saves the count of a node that writes within this part of a tick.
	// All count on the same beat, so the wait lets them share one save.
	keepWithin = 8
	// maxOwed bounds the requests that wait for a disk that has stalled.
	maxOwed = 1024
)

// keepMethod asks a witness to put a mark on its disk, and is answered once it is there.
var keepMethod = rpc.Method[keepRequest, receipt]{Name: "vouch.keep"}

type keepRequest struct {
	Mark Mark
	// Urgent is set if something waits for the answer.
	Urgent bool `cbor:",omitempty"`
}

// A receipt gives the identity of the disk that keeps a mark.
type receipt struct{ Disk uint64 }

// tell asks some nodes to keep the count that is on this node's disk.
func (w *Witness) tell(nodes []string, urgent bool) {
	request := &keepRequest{w.ledger.own.current(), urgent}
	for _, name := range nodes {
		keepMethod.Go(w.Endpoint, name, request, patience*w.tick(), func(r *receipt, err error) {
			if err == nil {
				w.ledger.Kept(name, r.Disk, request.Mark.Count)
				w.settleGate()
			}
		})
	}
}

func (w *Witness) keep(from string, request *keepRequest, reply func(*receipt, error)) {
	w.ledger.absorb(from, map[string]hearsay{from: {request.Mark}})
	if len(w.owed) == maxOwed {
		reply(nil, errors.New("the disk's counter has stalled"))
		return
	}
	w.owed = append(w.owed, reply)
	if request.Urgent {
		w.ledger.news = true
	} else if !w.keeping {
		w.keeping = true
		w.After(w.tick()/keepWithin, func() {
			w.keeping, w.ledger.news = false, w.ledger.news || len(w.owed) > 0
			w.settle()
		})
	}
	w.settle()
}

// Publish returns once each of some nodes would refute any copy of this node's disk from before the call.
func (w *Witness) Publish(t *loop.Task, nodes []string) error {
	for next := w.ledger.NextCount(); w.ledger.own.current().Count < next; {
		w.ledger.news = true
		w.save()
		if w.saved.Wait(t); w.err != nil {
			return w.err
		}
	}
	request := &keepRequest{w.ledger.own.current(), true}
	others := slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return name == w.Name })
	return loop.Each(t, others, func(t *loop.Task, _ int, name string) error {
		_, err := keepMethod.Call(t, w.Endpoint, name, request, patience*w.tick())
		return err
	})
}
