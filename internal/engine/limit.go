package engine

import (
	"cmp"
	"math"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// Every node knows every log, and the name of every log that has been deleted. The logs may
// take a third of its memory at the size of the largest, which has 16 stripes, and the names an eighth.
const (
	logBytes  = 150 << 10
	nameBytes = 400
	// maxLogs holds whatever the memory. It is the most that have been run through faults and read back, and the time to recover grows with the number.
	maxLogs = 16_000
	// maxNames keeps the tombstones within about a tenth of the metadata store's quota.
	maxNames = 1_000_000
)

// roomForLog refuses a new log that some node could not carry.
func (e *Engine) roomForLog(name string) error {
	smallest, memory := e.Name, cmp.Or(e.Memory, math.MaxInt)
	for _, p := range e.Peers.All() {
		if n, _ := e.Store.Node(p.Name); n.State == metastore.Serving && p.Memory > 0 && p.Memory < memory {
			smallest, memory = p.Name, p.Memory
		}
	}
	logs, names := e.Store.Counts()
	mostLogs, mostNames := memory/3/logBytes, min(memory/8/nameBytes, maxNames)
	switch {
	case logs >= maxLogs:
		return api.Errorf(api.Error_INVALID, "there are %d logs, and one cluster takes at most %d: delete some, or start another cluster", logs, maxLogs)
	case logs >= mostLogs:
		return api.Errorf(api.Error_INVALID, "there are %d logs, and node %s has memory for %d: delete some, or give the nodes more --memory", logs, smallest, mostLogs)
	case names >= mostNames && !e.Store.Deleted(name):
		return api.Errorf(api.Error_INVALID, "logs have had %d names, which is all that node %s can remember: use the name of one that has been deleted", names, smallest)
	case logs+e.creating >= min(mostLogs, maxLogs):
		return api.Errorf(api.Error_REFUSED, "the logs that are being made may be all that the cluster has room for; try again")
	}
	return nil
}
