package vouch

import (
	"hash/crc32"
	"maps"
	"slices"
)

// Two sites are cut apart, and each starts a machine of the other on a copy of its disk. The
// witnesses in one site shut the old machine out (moves.go). But that machine now reaches a copy of
// one of those witnesses, which has promised nothing, and would go on acknowledging with it.
//
// So a disk relies on a witness only at the address that it has on record, which is where a copy of
// the disk would ask. When that record changes, the witness is an arrival, and counts for nothing
// until two others keep a later count. They then refute every copy that has the earlier address.
//
// An operator's word for the witness ends that wait, since no old machine is left to ask. If too few
// others remain, the node is stranded, and begins a new incarnation (acknowledge.go).

// noteAddresses takes the address that the disk has on record for each node.
func (l *State) noteAddresses(addresses map[string]string) {
	for name, address := range addresses {
		if was := l.addresses[name]; was != "" && was != address && name != l.name {
			l.arrivals[name] = l.NextCount()
		}
	}
	l.addresses = addresses
}

// takeReceipt notes that a witness keeps a count, unless it answers from another address than the
// recorded one. A node of 0.2.1 gives none, and no copy of the disk would ask a node that has none.
func (l *State) takeReceipt(name string, r *receipt, count uint64) {
	if recorded := l.addresses[name]; r.Address != "" && recorded != "" && r.Address != recorded {
		return
	}
	if r.ByHand {
		delete(l.arrivals, name)
	}
	l.Kept(name, r.Disk, count)
}

// settleArrivals relies on each arrival of which the other witnesses have heard.
func (l *State) settleArrivals() {
	maps.DeleteFunc(l.arrivals, func(_ string, since uint64) bool { return l.Witnessed(since) })
}

// onlyArrivalsKeep reports whether enough of some witnesses keep a count from after the last arrival,
// while that arrival still counts for nothing.
func (l *State) onlyArrivalsKeep(witnesses Witnesses) bool {
	if len(l.arrivals) == 0 {
		return false
	}
	since, keeping := slices.Max(slices.Collect(maps.Values(l.arrivals))), 0
	for name, disk := range witnesses {
		if kept := l.kept[name]; kept.disk == disk && kept.count >= since {
			keeping++
		}
	}
	return keeping >= Holders
}

func (w *Witness) followAddresses() {
	if w.config.Addresses != nil {
		w.state.noteAddresses(w.config.Addresses())
		w.state.settleArrivals()
	}
}

// Machines returns a number for this node's machine, which is a node at an address. If the node has
// witnesses, it also lists the machines on which it relies, its own included.
func (w *Witness) Machines() (own uint32, relied []uint32) {
	machine := func(name, address string) uint32 { return crc32.ChecksumIEEE([]byte(name+"="+address)) | 1 }
	if w.config.Addresses == nil {
		return 0, nil
	}
	own = machine(w.Name, w.config.Address)
	if w.followAddresses(); len(w.state.witnesses) == 0 {
		return own, nil
	}
	for name, address := range w.state.addresses {
		if name != w.Name && w.state.arrivals[name] == 0 {
			relied = append(relied, machine(name, address))
		}
	}
	return own, append(relied, own)
}
