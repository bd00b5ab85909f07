package node

import (
	"context"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/members"
	"github.com/switchyard-log/switchyard/loop"
)

// searchEvery is how often a node that finds no metadata store asks the others where it is.
const searchEvery = time.Second

// storePrefix begins every key of the metadata store.
const storePrefix = "switchyard/"

func peerOf(address string) string { return shift(address, metadataPeerPort) }

func endpointOf(peer string) string { return shift(peer, metadataClientPort-metadataPeerPort) }

// dialMetadata waits for an answer only from an operator's own etcd.
func (r *incarnation) dialMetadata() (err error) {
	self := r.dataDir.get()
	endpoints := slices.Concat(self.Metadata, members.Endpoints(self.Members.Memberships, endpointOf))
	r.kv.shut = self.Backup != "" || len(self.Metadata) > 0
	var identity *etcd.Identity
	if len(self.Metadata) == 0 {
		identity = embedded.IdentityOf(self.Cluster, r.identity != nil, self.Members.Memberships)
	}
	if r.kv.KV, err = etcd.NewKVOf(identity, nil, endpoints, storePrefix, r.metadata); err == nil {
		r.kv.Client().Slowdown = &r.slowdown
		r.onClose(r.kv.Close)
	}
	if err == nil && len(self.Metadata) > 0 {
		err = r.checkOwnEtcd()
	}
	return err
}

// startMembers starts this node's part in the embedded metadata store, or its watch on an operator's own.
func (r *incarnation) startMembers() error {
	c, self := &r.config, r.dataDir.get()
	r.loop.Post(func() { r.engine.AddFindings(r.lookupProblems) })
	if len(self.Metadata) > 0 {
		r.loop.Post(func() { r.loop.Go(r.watchOwnEtcd) })
		return nil
	}
	initialMembers := map[string]string{}
	for name, address := range c.InitialMembers {
		initialMembers[name] = peerOf(address)
	}
	err := r.loop.Do(context.Background(), func(t *loop.Task) error {
		r.members = members.Start(t.Loop, members.Config{
			Kind: members.MetadataStore,
			Member: embedded.MemberConfig{
				Name: c.Name, Dir: r.dataDir.path(metadataDir), Token: self.Cluster, Peers: initialMembers, Profile: etcd.Metadata, Logger: c.Logger,
				Identity: r.identity, Slowdown: &r.slowdown, ListenPeer: peerOf(c.Listen), AdvertisePeer: peerOf(c.Advertise),
				ListenClient: shift(c.Listen, metadataClientPort), AdvertiseClient: shift(c.Advertise, metadataClientPort),
			},
			Peer: peerOf, Endpoint: endpointOf, Address: r.addressOf, ReplaceAfter: c.RepairAfter,
			Check: etcd.CheckMetadata, ScrubEvery: c.ScrubEvery,
			State: self.Members,
			Save:  func(state members.State) error { return r.dataDir.saveMembers(self.Disk, state) },

			Client: r.kv.Client(), Store: r.engine.Store, Peers: r.engine.Peers, Witness: r.witness, Memo: r.dataDir.memo, Logger: c.Logger,
		})
		r.engine.AddFindings(r.members.Problems)
		r.engine.AddFindings(r.members.Shortfall)
		r.engine.AddMargin(r.members.CheckMargin)
		r.engine.AddLead(r.members.Leads)
		r.engine.AddFindings(r.addressProblems)
		r.loop.Go(r.search)
		return nil
	})
	r.onClose(func() {
		r.loop.Stop()
		r.members.Close()
	})
	return err
}

// search finds the store again for a node that was away while all its members were replaced, or moved.
func (r *incarnation) search(t *loop.Task) {
	for {
		t.Sleep(t.UntilBeat(searchEvery))
		if !r.members.Lost() {
			continue
		}
		addresses := r.config.seeds()
		for _, p := range r.engine.Peers.All() {
			addresses = append(addresses, r.addressOf(p.Name))
		}
		r.askAt(t, addresses[t.Rand.IntN(len(addresses))])
		r.lookAround(t)
	}
}
