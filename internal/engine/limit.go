package engine

import (
	"cmp"
	"math"
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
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
	// marginShare sizes the margin of each limit. See [claim.limit].
	marginShare = 16
)

// roomForLog refuses a new log that some node could not carry, or that would leave other principals no room for theirs.
func (e *Engine) roomForLog(t *loop.Task, name, by string) error {
	smallest, memory := e.Name, cmp.Or(e.Memory, math.MaxInt)
	for _, p := range e.Peers.All() {
		if n, _ := e.Store.Node(p.Name); n.State == metastore.Serving && p.Memory > 0 && p.Memory < memory {
			smallest, memory = p.Name, p.Memory
		}
	}
	mostLogs, mostNames := memory/3/logBytes, memory/8/nameBytes
	all := e.Store.Counts()
	c := claim{held: all, alone: true} // Far from the limits, it does not matter who asks.
	if 2*(all.Logs+e.creating*len(e.Peers.All())) >= min(mostLogs, maxLogs) || 2*all.Names >= min(mostNames, maxNames) || e.Store.NearlyFull() {
		c = e.claimOf(t, by)
		all = e.Store.Counts()
	}
	logLimit := c.limit(mostLogs, maxLogs, c.held.Logs, all.Logs)
	nameLimit := c.limit(mostNames, maxNames, c.held.Names, all.Names)
	beingMade := e.creating
	if c.tenant && !c.alone { // It may be making as many through each of the other nodes.
		beingMade *= len(e.Peers.All())
	}
	switch logs := all.Logs; {
	case all.Segments >= c.limit(e.Store.MaxSegments, math.MaxInt, c.held.Segments, all.Segments):
		return e.Store.OverShareError()
	case logs >= maxLogs:
		return api.Errorf(api.Error_INVALID, "there are %d logs, and one cluster takes at most %d: delete some, or start another cluster", logs, maxLogs)
	case logs >= logLimit && logs < mostLogs:
		return api.Errorf(api.Error_INVALID, "your grants cover %d of %d logs, and the rest of the %d that a cluster takes are kept for those with fewer: delete some", c.held.Logs, logs, maxLogs)
	case logs >= logLimit:
		return api.Errorf(api.Error_INVALID, "there are %d logs, and node %s has memory for %d: delete some, or give the nodes more --memory", logs, smallest, mostLogs)
	case all.Names >= nameLimit && !e.Store.Deleted(name):
		return api.Errorf(api.Error_INVALID, "logs have had %d names, which is all that node %s can remember: use the name of one that has been deleted", all.Names, smallest)
	case logs+beingMade >= c.limit(mostLogs, maxLogs, c.held.Logs+beingMade, logs+beingMade):
		return api.Errorf(api.Error_REFUSED, "the logs that are being made may be all that the cluster has room for; try again")
	}
	return e.Sequencers.Quotas.CheckShare(principalOf(by), name)
}

// A claim is what the maker of a log answers for. A tenant answers for the logs that it administers, and any other principal for those of no tenant.
type claim struct {
	held metastore.Counts
	// alone is set if there is nobody to leave room for.
	tenant, alone bool
}

// principalOf takes a [chain.SwapRequest.By], which is a principal, "@" and an address.
func principalOf(by string) batch.PrincipalID {
	principal, _, _ := strings.Cut(by, "@")
	return batch.NameWriter(principal, "").Principal()
}

func (e *Engine) claimOf(t *loop.Task, by string) claim {
	admins := e.Store.Tenants(t).Admins
	if reach := admins.Of[principalOf(by)]; reach != nil {
		held := e.Store.CountsIn(t, reach)
		return claim{held, true, held.Logs == e.Store.Counts().Logs && !admins.Beyond(reach)}
	}
	theirs := e.Store.CountsIn(t, admins.All)
	all := e.Store.Counts()
	return claim{held: metastore.Counts{Logs: all.Logs - theirs.Logs, Segments: all.Segments - theirs.Segments, Names: all.Names - theirs.Names}}
}

// limit is the total at which the claim is refused more of something, of which it holds a part.
//
// A margin beyond the usual limit is for those who hold little: whoever holds a share of the total must leave that share of the
// margin. Nobody passes the hard limit, so there the margin lies within it, and only a tenant that has neighbours leaves it.
func (c claim) limit(usual, hard, held, total int) int {
	usual = min(usual, hard)
	margin := usual / marginShare
	limit := min(usual+margin, hard) - int(math.Round(float64(margin)*float64(held)/float64(max(total, 1))))
	if c.alone || !c.tenant {
		return max(limit, usual)
	}
	return limit
}
