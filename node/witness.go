package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/disk"
	"github.com/switchyard-log/switchyard/internal/mesh"
	"github.com/switchyard-log/switchyard/internal/metastore"
	"github.com/switchyard-log/switchyard/internal/vouch"
	"github.com/switchyard-log/switchyard/loop"
)

// startWitness has the others judge this node's folder, and this node theirs.
func (r *run) startWitness(t *loop.Task, store *disk.Store) (err error) {
	self := r.folder.get()
	found, save := r.folder.counter()
	r.witness, err = vouch.Start(t, r.engine.Endpoint, vouch.Config{
		Disk: self.Disk, Run: r.engine.Run, Found: found, Save: save,
		Writes: func() uint64 { return store.Writes() + r.members.Writes() },
		Refuted: func(why string) {
			r.config.Logger.Warn("this folder is an older copy, and starts again under a new identity", "why", why)
			r.loop.Offload(func(context.Context) { r.cancel(cmp.Or(r.folder.renew(), errRenewed)) }, func() {})
		},
	})
	if err != nil {
		return err
	}
	r.witness.SetNodes(slices.Collect(maps.Keys(r.folder.get().Nodes)))
	r.engine.AddProblems(func() []string {
		if err := r.witness.Err(); err != nil {
			return []string{fmt.Sprintf("an older copy of the folder of %s would go unnoticed: %v", r.config.Name, err)}
		}
		return nil
	})
	return nil
}

func (r *run) vouched(run uint64, nodes []string, majority int) bool {
	return r.witness != nil && r.witness.Vouched(run, nodes, majority)
}

// followNodes starts from the nodes that the folder remembers, and keeps it up to date.
func (r *run) followNodes(transport *mesh.Mesh) {
	nodes, store := maps.Collect(maps.All(r.folder.get().Nodes)), r.engine.Store
	for name, address := range nodes {
		transport.SetAddress(name, shift(address, meshPort))
	}
	r.engine.Peers.SetNodes(slices.Collect(maps.Keys(nodes)))

	var changed loop.Signal
	store.OnNodes(func() {
		for _, n := range store.Nodes() {
			nodes[n.Name] = n.Address
			transport.SetAddress(n.Name, shift(n.Address, meshPort))
		}
		maps.DeleteFunc(nodes, func(name, _ string) bool {
			n, _ := store.Node(name)
			return n.State == metastore.Retired
		})
		if r.witness != nil {
			r.witness.SetNodes(slices.Collect(maps.Keys(nodes)))
		}
		changed.Broadcast()
	})
	r.loop.Go(func(t *loop.Task) {
		for {
			for maps.Equal(nodes, r.folder.get().Nodes) {
				changed.Wait(t)
			}
			latest, registered := maps.Clone(nodes), r.isReady()
			r.remember(t, func(m *memory) { m.Nodes = latest })
			if address := latest[r.config.Name]; registered && address != "" && address != r.config.Advertise {
				r.cancel(fmt.Errorf("the name %s has been taken by a process at %s", r.config.Name, address))
			}
		}
	})
}
