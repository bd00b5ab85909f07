package verify

import (
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/local"
)

// etcdMembers lists the nodes that some status takes for members of the etcd protocol.
func (n *nemesis) etcdMembers() []*local.Process {
	all := n.workload.status(atOnce)
	return slices.DeleteFunc(n.cluster.Nodes(), func(p *local.Process) bool {
		for _, status := range all {
			if slices.ContainsFunc(status.GetNodes(), func(node *api.NodeStatus) bool { return node.Name == p.Name && node.EtcdMember }) {
				return false
			}
		}
		return true
	})
}
