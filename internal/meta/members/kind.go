package members

import "github.com/switchyard-log/switchyard/internal/meta/metastore"

// A Kind is one of the etcd clusters that the nodes embed. Each has its own [Host]
// on every node, and all follow the same rules.
type Kind struct {
	// name tells the cluster's calls and records from the other's.
	name string
	// slot is its part of the node's memo.
	slot int
	// Cluster and Member name the cluster, and one of its members, in messages.
	Cluster, Member string
	// nodes lists those that may have a membership.
	nodes func(*metastore.Store) []metastore.Node
	// label points to the field of a node's record that says whether it has a membership.
	label func(*metastore.Node) *bool
}

var (
	// MetadataStore holds the chains and the nodes' records.
	MetadataStore = Kind{"metadata", 0, "the metadata store", "metadata member", (*metastore.Store).Nodes, func(n *metastore.Node) *bool { return &n.Metadata }}
	// EtcdProtocol holds the entries of the segments that use the etcd protocol.
	EtcdProtocol = Kind{"etcd", 1, "the etcd protocol", "member of the etcd protocol", (*metastore.Store).StorageNodes, func(n *metastore.Node) *bool { return &n.EtcdMember }}
)

// IsMember reports whether a node's record says that it has a membership in this cluster.
func (k Kind) IsMember(n metastore.Node) bool { return *k.label(&n) }
