package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/stripe"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

const (
	// DefaultStripeBytes is the usual [Gateway.StripeBytes]. A batch that two stripes share is fetched twice, so
	// they should be much larger than batches. But one stripe server sends a stripe to all its readers at once.
	DefaultStripeBytes = 512 << 10
	// A read is heavy if it has taken sampleStripes within sampleTime, or has taken them and is still backlogStripes behind.
	sampleStripes  = 16
	sampleTime     = 500 * time.Millisecond
	backlogStripes = 64
)

// A sample is what a read has taken since it was last judged.
type sample struct {
	since time.Time
	bytes int
}

// advise returns advice for a read that has just taken a chunk, if that shows it to be heavy.
func (g *Gateway) advise(log *virtuallog.Log, s *sample, c Chunk, to batch.Position, follows bool) *stripe.Advice {
	s.bytes += c.Bytes
	if s.bytes < sampleStripes*g.StripeBytes {
		return nil
	}
	fast := follows && g.endpoint.Since(s.since) <= sampleTime
	*s = sample{since: g.endpoint.Now()}
	if !fast && log.BytesAfter(c.Position) < log.BytesAfter(to)+uint64(backlogStripes*g.StripeBytes) {
		return nil
	}
	return g.stripes(log, c.Position)
}

// class is that of a reader at a position.
func (g *Gateway) class(log *virtuallog.Log, p batch.Position) loglet.Class {
	if log.BytesAfter(p) > uint64(2*backlogStripes*g.StripeBytes) {
		return loglet.History
	}
	return loglet.Follow
}

// stripes says how to stripe a log from a position on.
func (g *Gateway) stripes(log *virtuallog.Log, p batch.Position) *stripe.Advice {
	bytes := float64(g.StripeBytes)
	if g.class(log, p) == loglet.History {
		bytes *= 2 // A reader so far behind waits for disks, and needs more under way.
	}
	// With a power of two, nodes agree although their estimates differ.
	entries := math.Exp2(max(math.Round(math.Log2(bytes/log.EntryBytes(p))), 0))
	return &stripe.Advice{Entries: uint64(entries), Committed: uint64(log.CommitPoint().Position), Servers: g.stripeServers(log)}
}

// stripeServers names the working nodes that hold no copy of the open segment, for [stripe.Advice]. A reader
// needs a second one to turn to, so a small cluster uses the replicas too, but never the sequencer.
func (g *Gateway) stripeServers(log *virtuallog.Log) []string {
	open, nodes := log.Target(), g.logs.Store.Nodes()
	holders := open.Placement.Nodes()
	working, spare, spares := make([]string, len(nodes)), make([]string, len(nodes)), 0
	for i, node := range nodes {
		if peer := g.peers.Get(node.Name); node.State != metastore.Serving || peer.Absent() || peer.Draining || node.Name == open.Sequencer {
			continue
		}
		working[i] = node.Address
		if !slices.Contains(holders, node.Name) {
			spare[i] = node.Address
			spares++
		}
	}
	if spares < 2 {
		return working
	}
	return spare
}
