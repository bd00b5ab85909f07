package node

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A machine is suspended or cut off, and its node is started elsewhere on a copy of its disk. If the old process returns, it makes none of
// the checks in namesake.go, and it would take back the node's name. So a peer that has heard the replacement takes nothing from it.
// A peer that has not may still work with it, which moves.go makes safe.

// superseded reports whether a node's info is from a process that has registered, and whose disk lacks work which this node has heard of.
func (r *incarnation) superseded(other nodeInfo) bool {
	return !other.Starting && nodeInfo{Heard: r.dataDir.recorded().Counters()}.refutes(other)
}

// mayHear is for [mesh.Config.Accept]. A peer that it refuses calls again.
func (r *incarnation) mayHear(name, meshAddress string) bool {
	address := shift(meshAddress, -meshPort)
	if known := r.dataDir.get().Nodes[name]; known == "" || known == address {
		return true
	}
	info, err := r.fetchNodeInfoWithin(r.ctx, address, nameCheckTimeout)
	if err == nil && !r.superseded(info) {
		return true
	}
	if age, said := r.unheard.ages()[name]; !said || age > time.Minute {
		r.unheard.note(name)
		if err != nil {
			r.config.Logger.Warn("cannot check a node that calls from a new address", "name", name, "asked", shift(address, httpPort), "error", err)
		} else {
			r.config.Logger.Warn("refused a machine that has been replaced: stop it", "name", name, "address", address)
		}
	}
	sleep.For(r.ctx, 10*meetPause)
	return false
}
