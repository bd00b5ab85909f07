package overload

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/heap"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// Three rules close connections, and none applies until the memory in use, garbage
// included, is above safePercent of the runtime's limit.
//
// One client can send gigabytes in a second, which is sooner than a collection can say that
// they are not garbage. So what connections hold beyond the ordinary is estimated, and
// kept below hoardPercent of the limit.
//
// No estimate can tell whether 15,000 ordinary connections fit beside whatever else the
// node holds. So when a collection finds more than highPercent live, enough are closed to
// come down to lowPercent, strangers first.
//
// And a client may hold memory in a way that no estimate sees. So when more than criticalPercent is live
// even after the greedy connections have gone, all are closed. If the memory was the node's own, that
// does not help, and is not done again until it has grown by another stepPercent.
const (
	hoardPercent    = 30
	safePercent     = 40
	lowPercent      = 72
	highPercent     = 80
	criticalPercent = 90
	stepPercent     = 5
	// Clients that cost this little together are not why memory is short, and are left alone.
	blamelessBytes = 32 << 20

	// The guard looks this often by itself, for memory that grows without being counted as an allocation.
	lookEvery = 250 * time.Millisecond
)

// Guard closes connections whenever memory is short, until ctx ends. It goes by the runtime's
// memory limit, and so does nothing in a program that has not set one.
func (c *Connections) Guard(ctx context.Context, logger *slog.Logger) {
	if heap.Use().Limit == math.MaxInt64 {
		return
	}
	var g guard
	defer c.allocations.begin(nil)
	for tick := time.Tick(lookEvery); ; {
		c.allocations.begin(newRound())
		nudged := false
		select {
		case <-tick:
		case <-c.allocations.nudge:
			nudged = true
		case <-ctx.Done():
			return
		}
		use := heap.Use()
		g.purged = min(g.purged, use.Live)
		if use.Now < percent(use, safePercent) || !nudged && use.Live <= percent(use, highPercent) {
			continue // To ask thousands of sockets takes time.
		}
		if g.critical(use) {
			use = c.relieve(ctx, &g, logger)
		}
		var suspects []suspect
		for _, conn := range c.list() {
			suspects = append(suspects, suspect{conn, conn.hoard(), conn.metered && conn.calls.Load() == 0})
		}
		victims := g.choose(suspects, use)
		for _, s := range victims {
			s.Evict()
		}
		if len(victims) > 0 {
			logger.Warn("memory is short, so the clients' connections that held most were closed", "connections", len(victims), "used", use.Now, "limit", use.Limit)
		}
	}
}

// relieve tries everything short of closing all connections, and returns what is in use afterwards. Clients can take little meanwhile.
//
// Memory that no estimate explains is most often that of connections which have just been closed: their calls have yet to end,
// or their buffers lie in a pool, which takes two collections to empty. A collection also counts all that was made while it ran.
func (c *Connections) relieve(ctx context.Context, g *guard, logger *slog.Logger) heap.Usage {
	collect := func() heap.Usage {
		runtime.GC()
		if g.critical(heap.Use()) {
			runtime.GC()
		}
		return heap.Use()
	}
	use := collect()
	if !g.critical(use) {
		return use
	}
	greedy := slices.DeleteFunc(c.list(), func(conn *Conn) bool { return conn.hoard() < ordinaryBytes })
	for _, conn := range greedy {
		conn.Evict()
	}
	logger.Warn("memory is nearly gone, so every connection that held more than an ordinary one was closed", "connections", len(greedy), "used", use.Now, "limit", use.Limit)
	// A closed connection keeps its memory until its reader notices, and that may be waiting for the guard.
	c.allocations.begin(newSmallRound())
	sleep.For(ctx, lookEvery)
	return collect()
}

func percent(use heap.Usage, n uint64) uint64 { return use.Limit / 100 * n }

type suspect struct {
	*Conn
	hoard int64
	idle  bool
}

// blame ignores a hoard that is small beside what any connection costs.
func (s suspect) blame() int64 {
	if s.idle {
		return s.hoard/ordinaryBytes + 1
	}
	return s.hoard / ordinaryBytes
}

type guard struct {
	// trustFrom is the first collection that began after connections were last closed. An earlier one counts their memory again.
	trustFrom uint64
	// purged is the least that has been live since all were last closed.
	purged uint64
}

// critical reports whether memory is so short that all connections may be closed.
func (g *guard) critical(use heap.Usage) bool {
	return use.Collections >= g.trustFrom && use.Live > max(percent(use, criticalPercent), g.purged+percent(use, stepPercent))
}

// choose returns the connections to close: strangers, then those that hold most, then those that have no call, and then the newest.
func (g *guard) choose(suspects []suspect, use heap.Usage) []suspect {
	var hoarded, excess int64
	for _, s := range suspects {
		hoarded += s.hoard
	}
	if allowed := int64(percent(use, hoardPercent)); hoarded > allowed {
		excess = hoarded - allowed/2
	}
	short := use.Live > percent(use, highPercent) && use.Collections >= g.trustFrom
	if short {
		excess = max(excess, int64(use.Live-percent(use, lowPercent)))
	}
	if excess == 0 {
		return nil
	}
	slices.SortFunc(suspects, func(a, b suspect) int {
		return cmp.Or(cmp.Compare(b.blame(), a.blame()), cmp.Compare(b.number, a.number))
	})
	strangers := 0
	if short {
		strangers = strangersFirst(suspects)
	}
	n := 0
	for total := hoarded + int64(len(suspects))*ordinaryBytes; excess > 0 && (total > blamelessBytes || n < strangers); n++ {
		cost := ordinaryBytes + suspects[n].hoard
		excess, total = excess-cost, total-cost
	}
	if excess > 0 && g.critical(use) {
		n, g.purged = len(suspects), use.Live
	}
	g.trustFrom = use.Collections + 2
	return suspects[:n]
}

// strangersFirst moves the strangers to the front, the oldest first, and returns how many there are.
func strangersFirst(suspects []suspect) int {
	var strangers, known []suspect
	for _, s := range suspects {
		if s.stranger.Load() {
			strangers = append(strangers, s)
		} else {
			known = append(known, s)
		}
	}
	slices.SortFunc(strangers, func(a, b suspect) int { return cmp.Compare(a.number, b.number) })
	copy(suspects, slices.Concat(strangers, known))
	return len(strangers)
}
