package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/mesh"
	"github.com/switchyard-log/switchyard/loop"
)

// remember updates the data directory from the loop, and pauses if that fails.
func (r *incarnation) remember(t *loop.Task, edit func(*memory)) {
	err := t.Block(time.Minute, func(context.Context) error { return r.dataDir.update(edit) })
	if err != nil {
		r.config.Logger.Warn("cannot write "+memoryFile, "error", err)
		t.Sleep(10 * time.Second)
	}
}

// followNodes starts from the nodes that the data directory remembers, and keeps it up to date.
func (r *incarnation) followNodes(transport *mesh.Mesh) {
	nodes, store := map[string]string{}, r.engine.Store
	r.book.transport, r.book.recorded, r.book.moved = transport, nodes, map[string]string{}
	for name, address := range r.dataDir.get().Nodes {
		r.book.record(name, address)
	}
	r.engine.Peers.SetNodes(slices.Collect(maps.Keys(nodes)))

	var changed loop.Signal
	store.OnNodes(func() {
		for _, n := range store.Nodes() {
			r.book.record(n.Name, n.Address)
		}
		for _, name := range store.Retired() {
			delete(nodes, name)
			delete(r.book.moved, name)
		}
		if r.witness != nil {
			r.witness.SetNodes(slices.Collect(maps.Keys(nodes)))
		}
		changed.Broadcast()
	})
	r.loop.Go(func(t *loop.Task) {
		for {
			for maps.Equal(nodes, r.dataDir.get().Nodes) {
				changed.Wait(t)
			}
			latest, registered := maps.Clone(nodes), r.isReady()
			// A machine that a move has left behind is refused only by a peer that has both the new address and a count from there.
			for name, was := range r.dataDir.get().Nodes {
				if now := latest[name]; now != "" && now != was && name != r.config.Name && r.witness != nil {
					r.witness.SaveCountOf(t, name)
				}
			}
			r.remember(t, func(m *memory) { m.Nodes = latest })
			if address := latest[r.config.Name]; registered && address != "" && address != r.config.Advertise {
				r.cancel(fmt.Errorf("the name %s has been taken by a process at %s", r.config.Name, address))
			}
		}
	})
}
