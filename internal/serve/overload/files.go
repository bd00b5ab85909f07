package overload

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"net"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/files"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// Suppose that a node may open 20,000 files, and has 7,000 clients and as many spare connections. Each node that
// is lost brings it more. If clients took the last descriptor, the node could open no segment and reach no peer,
// and would fail like the one before it. So a twentieth of the limit is kept for the node itself. Spare connections
// are only a convenience, so they stop as much earlier again, and are closed to make room for connections that work.
//
// No fixed share is enough for the node, since every busy copy has a file open, and a failover brings more. So the
// descriptors are counted. Clients get fewer by as many as the node has beyond half of its share, and the newest are
// closed if they leave less than that half free.

// recountEvery is how soon clients make way for the node's own files.
const recountEvery = 20 * time.Millisecond

// recount works out how many connections the node takes now. The lock is held.
func (c *Connections) recount() {
	c.overdrawn = max(0, c.openFiles()-len(c.open)-c.ownFiles/2)
}

// KeepFiles closes connections whenever the node needs their descriptors, until ctx ends.
func (c *Connections) KeepFiles(ctx context.Context, logger *slog.Logger) {
	for pause := lookEvery; sleep.For(ctx, pause); {
		if pause = lookEvery; c.openFiles() < c.mostWithSpares {
			continue
		}
		pause = recountEvery
		victims := c.excess()
		for _, conn := range victims {
			conn.dismiss()
		}
		if len(victims) > 0 {
			logger.Warn("the node is short of descriptors, so its newest clients' connections were closed: raise its limit on open files", "connections", len(victims))
		}
	}
}

// excess returns the connections that the node no longer has room for: spares first, and then the newest.
// That room leaves out the places for strangers, by which probes and operators get in.
func (c *Connections) excess() (victims []*Conn) {
	const tolerated = placesForStrangers / 2 // Otherwise each file that the node opens would cost a client.
	c.mu.Lock()
	defer c.mu.Unlock()
	over := func() (all, admitted int) {
		c.recount()
		if all = len(c.open) - c.allowed(c.most); c.maxStrangers > 0 {
			admitted = all - c.strangers.Len() + placesForStrangers
		}
		return all, admitted
	}
	if max(over()) <= tolerated {
		return nil
	}
	c.sweep()
	rank := func(conn *Conn) uint64 {
		if _, spare := c.spares[conn]; spare {
			return math.MaxUint64
		}
		return conn.number
	}
	all, admitted := over()
	for _, conn := range slices.SortedFunc(maps.Values(c.open), func(a, b *Conn) int { return cmp.Compare(rank(b), rank(a)) }) {
		if known := !conn.stranger.Load(); known && admitted > 0 || all > max(admitted, 0) {
			if victims, all = append(victims, conn), all-1; known {
				admitted--
			}
		}
	}
	return victims
}

// leastConnections is how many a node takes, however many files it has open itself.
const leastConnections = 4 * placesForStrangers

// allowed returns what is left for clients of one of the [fileLimits]. The lock is held.
func (c *Connections) allowed(limit int) int {
	return max(limit-c.overdrawn, min(limit, leastConnections))
}

// fileLimits returns how many connections a node takes, and how many it may have and still take a spare one.
func fileLimits() (most, mostWithSpares int) {
	limit, own := files.Limit(), OwnFiles()
	return limit - own, limit - 2*own
}

// OwnFiles returns how many descriptors are kept for the node itself.
func OwnFiles() int {
	limit := files.Limit()
	return max(limit/20, min(limit/4, 512))
}

// makeRoom reports whether there is room for one more connection. The lock is held, and the caller must close the stranger or the spare, if there is one.
func (c *Connections) makeRoom(newcomer net.Addr) (stranger, spare *Conn, ok bool) {
	crowded := c.maxStrangers > 0 && c.strangers.Len() >= c.maxStrangers
	if len(c.open) < c.allowed(c.most) && !crowded {
		return nil, nil, true
	}
	if stranger, ok := c.strangers.Expel(newcomer); ok {
		stranger.unseat()
		delete(c.open, stranger.ends)
		return stranger, nil, true
	}
	if crowded {
		return nil, nil, false
	}
	spare = c.takeSpare()
	return nil, spare, spare != nil
}

// A node cannot tell whose a connection is until it has let it in. So the last few places are
// kept for strangers, or one principal could take them all and keep out the others and the probes.
const placesForStrangers = 16

// surplus returns the connection to close, if any, now that a newcomer is no stranger: a spare, or else one of a
// principal that has far more than the newcomer's, or else the newcomer. The lock is held.
func (c *Connections) surplus(newcomer *Conn) *Conn {
	if len(c.open)-c.strangers.Len() <= c.allowed(c.most)-placesForStrangers {
		return nil
	}
	surplus := cmp.Or(c.takeSpare(), c.greediest(newcomer))
	delete(c.open, surplus.ends)
	return surplus
}

// greediest goes by a sample. Its margin keeps principals that have about as many from closing each other's connections in turn.
func (c *Connections) greediest(newcomer *Conn) *Conn {
	const sample, margin = 64, 8
	counts, seen, greediest := map[string]int{}, 0, newcomer
	for _, conn := range c.open {
		if conn.stranger.Load() {
			continue
		}
		if counts[conn.principal]++; counts[conn.principal] > counts[greediest.principal] {
			greediest = conn
		}
		if seen++; seen == sample {
			break
		}
	}
	if counts[greediest.principal] > 2*counts[newcomer.principal]+margin {
		return greediest
	}
	return newcomer
}

func (c *Connections) takeSpare() *Conn {
	for spare := range c.spares {
		delete(c.spares, spare)
		if c.open[spare.ends] == spare { // Otherwise it has been closed, and a new connection may have its ends.
			delete(c.open, spare.ends)
			return spare
		}
	}
	return nil
}

// Spare notes that a call's connection is only a spare, until release is called. It fails if the node has no room for spares.
func Spare(call context.Context) (release func(), ok bool) {
	conn := From(call)
	if conn == nil {
		return func() {}, true
	}
	c := conn.all
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.open) > c.allowed(c.mostWithSpares) {
		return nil, false
	}
	c.spares[conn] = struct{}{}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.spares, conn)
	}, true
}
