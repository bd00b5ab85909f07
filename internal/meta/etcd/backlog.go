package etcd

import (
	"math"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
)

// memorySnapshotCount is how many entries etcd applies before it drops older ones from memory.
const memorySnapshotCount = 100

// Excess is the size of the entries that the member holds in memory beyond the usual number. Nothing in etcd bounds that.
// It grows while the member applies more slowly than the majority commits, and while it sends its database to another.
func (m *Member) Excess() (bytes int) { return excess(m.server, m.config.Profile) }

// maxExcess is where a member that does not apply its entries stops taking more. Appends have been slowed down well before.
const maxExcess = 128 << 20

// overfull reports whether a member must act as if it were down. It would not do to drop only entries: a leader that still
// heard from it would send its database again and again, and keep its whole log meanwhile.
func overfull(server *etcdserver.EtcdServer, profile Profile) bool {
	return server.CommittedIndex() > server.AppliedIndex()+usualEntries(profile) && excess(server, profile) > maxExcess
}

func usualEntries(profile Profile) uint64 { return tunings[profile].logEntries + memorySnapshotCount }

func excess(server *etcdserver.EtcdServer, profile Profile) (bytes int) {
	log := *raftField[*raft.MemoryStorage](server, "raftStorage")
	first, _ := log.FirstIndex()
	last, _ := log.LastIndex()
	last = min(last-min(last, usualEntries(profile)), server.CommittedIndex()) // Any later one may be overwritten meanwhile.
	if last < first {
		return 0
	}
	entries, _ := log.Entries(first, last+1, math.MaxUint64)
	for _, entry := range entries {
		bytes += len(entry.Data)
	}
	return bytes
}
