package sim

import (
	"hash/crc32"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// relayed matches the batches that one replica passes on to another.
func relayed(m *message) bool { return m.method == "quorum.append" && m.frame.Forwarded() }

// relayLinks stops only what replicas relay to each other. When it ends, the batches
// are lost, or come long after the sequencer has sent them again or the segment was sealed.
func relayLinks(w *world, m *machine) (undo func()) {
	all := w.chance(0.5)
	return w.cut(func(x *message) bool { return relayed(x) && (all || x.from == m.name) })
}

// relayRepeats has batches arrive again while they are being synced, as they do when a relay is wrongly taken for silent.
func relayRepeats(w *world, _ *machine) (undo func()) {
	return w.net.addRule(func(x *message) bool {
		if x.method == "quorum.append" {
			w.net.deliverAfter(w.around(w.plan.Latency+w.plan.DiskLatency/2), x)
		}
		return false
	})
}

// overtakes reports whether a message need not wait for those before it. A run in which replicas relay
// stands for a heavy load, at which the mesh deals such frames over several connections.
func (n *network) overtakes(m *message) bool {
	return (n.w.plan.Relaying || n.w.plan.RelayAbove > 0) && m.frame.Lane == rpc.Spread
}

// watchRelays reaches the rare events of relaying, and of a replica that is late.
func (w *world) watchRelays() {
	type delivery struct {
		batch uint32
		to    string
	}
	sent := map[delivery]bool{}
	w.net.addRule(func(m *message) bool {
		w.reachIf(WitnessesAsked, m.method == "quorum.firm.reply")
		if w.plan.Relaying && m.method == "quorum.append" && len(m.frame.Blobs) == 1 && len(m.frame.Blobs[0]) > 0 {
			d := delivery{crc32.ChecksumIEEE(m.frame.Blobs[0]), m.to}
			w.reachIf(Relayed, relayed(m))
			w.reachIf(RelayBypassed, sent[d] && !relayed(m))
			sent[d] = sent[d] || relayed(m)
		}
		return false
	})
}
