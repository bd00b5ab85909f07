package health

// The host of a virtual machine may give most of its processor time to others, for minutes. The node answers every heartbeat, but
// carries a third of what its peers do. Late ticks cannot show that, since a load that would follow the log makes them too.
// Steal time can. Each node judges itself, so that all agree on which are contended. See journal/steal.md.
//
// A node becomes contended once highSteal percent of its time is stolen, and that of most nodes is under lowSteal. It stays
// so until those two change places. So a cluster on one crowded host moves nothing.
const highSteal, lowSteal = 55, 45

// contended judges this node by its new report. It waits until the others' reports are newer than the rise, which may be theirs too.
func (t *Table) contended(own *Report) bool {
	least, others := highSteal, lowSteal
	if t.self.Contended {
		least, others = others, least
	}
	now := t.endpoint.Now()
	if own.Steal < least || 2*t.count(func(p *Peer) bool { return p != t.self && p.Up && p.Steal < others }) <= len(t.peers) {
		t.uncontended = now
	}
	return now.Sub(t.uncontended).Abs() > 2*idleEvery
}
