package vouch

import (
	"errors"
	"time"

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

// keepMethod asks a witness to put a counter on its disk, and is answered once it is there.
var keepMethod = rpc.Method[keepRequest, receipt]{Name: "vouch.keep"}

type keepRequest struct {
	Counter Counter
	// Urgent is set if something waits for the answer.
	Urgent bool `cbor:",omitempty"`
}

// A receipt gives the identity of the disk that keeps a counter.
type receipt struct {
	Disk uint64
	// Address is the witness's, and ByHand is set if an operator has vouched for it: see arrivals.go.
	Address string `cbor:",omitempty"`
	ByHand  bool   `cbor:",omitempty"`
}

// keepTimeout allows for a witness whose disk is as slow as this node's, and has a save under way.
func (w *Witness) keepTimeout() time.Duration { return max(timeoutTicks*w.tick(), 8*w.lastSave) }

// tell asks some nodes to keep the count that is on this node's disk.
func (w *Witness) tell(nodes []string, urgent bool) {
	request, sent := &keepRequest{w.state.own.current(), urgent}, w.Now()
	for _, name := range nodes {
		keepMethod.Go(w.Endpoint, name, request, w.keepTimeout(), func(r *receipt, err error) {
			if err == nil {
				w.followAddresses()
				w.state.takeReceipt(name, r, request.Counter.Count)
			}
			w.noteEnded(name, request.Counter.Count, w.Since(sent))
			w.releaseAcknowledgements()
		})
	}
}

func (w *Witness) keep(from string, request *keepRequest, reply func(*receipt, error)) {
	if w.state.Rival() != "" {
		reply(nil, errors.New("the disk is of one of two histories"))
		return
	}
	if w.state.outlived(from, request.Counter) { // See moves.go.
		reply(nil, errReplaced)
		return
	}
	w.state.absorb(from, map[string]reports{from: {request.Counter}})
	if len(w.owed) == maxOwed {
		reply(nil, errors.New("the disk's counter has stalled"))
		return
	}
	w.owed = append(w.owed, reply)
	if request.Urgent {
		w.state.news = true
	} else if !w.keeping {
		w.keeping = true
		w.After(w.tick()/keepWithin, func() {
			w.keeping, w.state.news = false, w.state.news || len(w.owed) > 0
			w.settle()
		})
	}
	w.settle()
}

// Flush returns once this node's disk has a count, and with it the parts' extents, from after the call.
func (w *Witness) Flush(t *loop.Task) error {
	for next := w.state.NextCount(); w.state.own.current().Count < next; {
		w.state.news = true
		w.save()
		w.saved.Wait(t)
		if w.err != nil {
			return w.err
		}
	}
	return nil
}

// Publish returns once each of some nodes would refute any copy of this node's disk from before the call.
func (w *Witness) Publish(t *loop.Task, nodes []string) error {
	others := without(nodes, w.Name)
	return w.PublishUntil(t, others, func(keeping []string) bool { return len(keeping) == len(others) })
}

// PublishUntil is [Witness.Publish] to other nodes, of which some may be enough.
func (w *Witness) PublishUntil(t *loop.Task, nodes []string, enough func(keeping []string) bool) error {
	w.state.Act()
	if err := w.Flush(t); err != nil {
		return err
	}
	var (
		keeping  []string
		failures []error
		answered loop.Signal
	)
	request := &keepRequest{w.state.own.current(), true}
	for _, name := range nodes {
		keepMethod.Go(w.Endpoint, name, request, w.keepTimeout(), func(_ *receipt, err error) {
			if err == nil {
				keeping = append(keeping, name)
			} else {
				failures = append(failures, err)
			}
			answered.Broadcast()
		})
	}
	for !enough(keeping) {
		if len(keeping)+len(failures) == len(nodes) {
			return errors.Join(append(failures, errors.New("too few nodes have saved this node's count"))...)
		}
		answered.Wait(t)
	}
	return nil
}
