package node

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
)

// A disk that turns out to be an older copy gives up its membership of the metadata store, and only a majority can give it another.
// If two of a restore's three founders did, there would be no majority. So the founders compare their counts before they found anything.

// brought is for [nodeInfo.Brought]. A disk that has no counter of its present identity lacks every count of that.
func brought(disk uint64, recorded vouch.Record) []vouch.Counter {
	if len(recorded.Own) == 0 || recorded.Own[0].Disk != disk {
		return []vouch.Counter{{Disk: disk}}
	}
	return recorded.Own
}

func (c nodeInfo) refutes(other nodeInfo) bool {
	if len(other.Brought) == 0 {
		return false
	}
	own, disk := vouch.Record{Own: other.Brought}, other.Brought[0].Disk
	if other.Pardons {
		return own.LacksWork(disk, c.Heard[other.Node])
	}
	return own.Lacks(disk, 0, c.Heard[other.Node])
}

// olderFounders names those whose disks are older copies. It names none if two refute each other, since their witnesses must find them as they are.
func olderFounders(founders []nodeInfo) (older []string) {
	for _, c := range founders {
		if slices.ContainsFunc(founders, func(other nodeInfo) bool { return other.Node != c.Node && other.refutes(c) && c.refutes(other) }) {
			return nil
		}
		if slices.ContainsFunc(founders, func(other nodeInfo) bool { return other.refutes(c) }) {
			older = append(older, c.Node)
		}
	}
	return older
}

// renewBeforeFounding also draws a new ticket, since the copy that the others have heard from may have founded a cluster with the old one.
func (r *incarnation) renewBeforeFounding() error {
	r.config.Logger.Warn("this data directory is an older copy, and joins the restore under a new identity")
	if err := r.dataDir.update(func(m *memory) { m.Ticket = newID() }); err != nil {
		return err
	}
	return r.dataDir.renew(true)
}
