package node

import (
	"cmp"
	"context"
	"math"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	etcdloglet "github.com/switchyard-log/switchyard/internal/loglets/etcd"
	"github.com/switchyard-log/switchyard/internal/loglets/etcdcluster"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/members"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loop"
)

// startEtcdProtocol starts this node's part in the cluster behind the etcd protocol.
func (r *incarnation) startEtcdProtocol() error {
	c, self := &r.config, r.dataDir.get()
	r.onClose(func() {
		r.loop.Stop()
		r.etcdCluster.Close()
	})
	config := etcdcluster.Config{
		Members: members.Config{
			Member: embedded.MemberConfig{
				Name: c.Name, Dir: r.dataDir.path(etcdDir), Identity: r.identity, Slowdown: &r.slowdown, Logger: c.Logger.With("protocol", "etcd"),
				Memory:     cmp.Or(memoryLimit(), math.MaxInt),
				ListenPeer: shift(c.Listen, etcdPeerPort), AdvertisePeer: shift(c.Advertise, etcdPeerPort),
				ListenClient: shift(c.Listen, etcdClientPort), AdvertiseClient: shift(c.Advertise, etcdClientPort),
			},
			Peer:         func(address string) string { return shift(address, etcdPeerPort) },
			Endpoint:     func(peer string) string { return shift(peer, etcdClientPort-etcdPeerPort) },
			Address:      r.addressOf,
			ReplaceAfter: c.RepairAfter,
			Check:        etcdloglet.Check, ScrubEvery: c.ScrubEvery,

			Store: r.engine.Store, Peers: r.engine.Peers, Witness: r.witness, Memo: r.dataDir.memo, Logger: c.Logger,
		},
		Disk: self.Disk, Dial: r.etcdProtocol, State: self.Etcd, SetAside: disk.GivenUp(r.dataDir.dir).Take,
		Save: func(edit func(*etcdcluster.State)) error {
			return r.dataDir.update(func(m *memory) {
				if m.Disk == self.Disk { // Or else this incarnation is about to end.
					edit(&m.Etcd)
				}
			})
		},
	}
	return r.loop.Do(context.Background(), func(*loop.Task) error {
		r.engine.AddFindings(r.etcdCluster.Problems)
		r.engine.Repairer.UnopenedEtcd = func() string { return r.etcdCluster.Host().Unopened(r.engine.Now()) }
		r.engine.AddFindings(func() []finding.Finding { return r.etcdCluster.Host().Shortfall() })
		r.engine.AddLead(func() bool { return r.etcdCluster.Host().Leads() })
		r.engine.AddMargin(func(t *loop.Task) error { return r.etcdCluster.Host().CheckMargin(t) })
		return r.etcdCluster.Start(config)
	})
}
