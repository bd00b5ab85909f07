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
	// DefaultStripeBytes is the usual [Gateway.StripeBytes]. A reader that is far behind waits for disks, and its stripes are twice that.
	DefaultStripeBytes = 512 << 10
	// A read is heavy if it has taken sampleStripes within sampleTime, or has taken them and is still backlogStripes behind.
	sampleStripes  = 16
	sampleTime     = 500 * time.Millisecond
	backlogStripes = 64
	// Within tailBatches of the commit point a stripe is one batch, which the replicas can push.
	tailBatches = 1024
	// A filtered read that is further behind than scannedBytes is better off with the index than with stripes.
	scannedBytes = 1 << 30
)

// A share of single batches is a set of a loglet's slots.
const _ = uint(stripe.Slots-loglet.SlotCount) + uint(loglet.SlotCount-stripe.Slots)

// A sample is what a read has taken since it was last judged.
type sample struct {
	since time.Time
	// bytes is the plain size of the entries, and stored their size in their batches.
	bytes, stored int
	// verdicts is [Gateway.verdicts] as of its last advice.
	verdicts uint64
}

// advise returns advice for a read that has just taken a chunk, now and then, if the read is heavy or is a share of one that is.
func (g *Gateway) advise(log *virtuallog.Log, s *sample, c Chunk, to batch.Position, r Range) *stripe.Advice {
	switch {
	case r.Filter == nil: // Compression is there to make room on links, and readers that stayed on a few nodes would leave that room unused. So plain bytes count.
		s.bytes, s.stored = s.bytes+c.PlainBytes(), s.stored+c.Bytes-c.grown
	case r.Follow && r.Limit == nil: // A shard is sent little, but without stripes its node must fetch the whole log.
		s.bytes, s.stored = s.bytes+c.scanned, s.stored+c.scanned
	default:
		return nil
	}
	growth := log.Growth() * float64(s.bytes) / float64(max(s.stored, 1))
	// A reader waits seconds for a server that the cluster has not condemned, so it must hear of each verdict at once.
	news, sampleBytes := r.Stripe && s.verdicts != g.verdicts, sampleStripes*g.StripeBytes
	// A follower of a heavy log is heavy, though its one stream may be too slow to show that.
	// A filtered one shows only by a whole sample that the index does not spare it the work.
	heavy := !r.Stripe && r.Follow && s.bytes >= g.StripeBytes && (r.Filter == nil || s.bytes >= sampleBytes) && growth*sampleTime.Seconds() >= float64(sampleBytes)
	if !news && !heavy && s.bytes < sampleBytes {
		return nil
	}
	// On the node of an overloaded sequencer, one follower takes as much of the link as all the appends get.
	inTheWay := g.Credit.Standing() && log.Target().Sequencer == g.endpoint.Name
	fast := r.Stripe || heavy || r.Follow && (g.endpoint.Since(s.since) <= sampleTime || inTheWay)
	*s = sample{since: g.endpoint.Now(), verdicts: g.verdicts}
	if !fast && log.BytesAfter(c.Position) < log.BytesAfter(to)+uint64(backlogStripes*g.StripeBytes) {
		return nil
	}
	return g.stripes(log, c.Position, r)
}

// class is that of a reader at a position.
func (g *Gateway) class(log *virtuallog.Log, p batch.Position) loglet.Class {
	if log.BytesAfter(p) > uint64(2*backlogStripes*g.StripeBytes) {
		return loglet.History
	}
	return loglet.Follow
}

// stripes says how to stripe a log from a position on.
func (g *Gateway) stripes(log *virtuallog.Log, p batch.Position, r Range) *stripe.Advice {
	// With powers of two, nodes agree although their estimates differ.
	fit := func(bytes, each float64) uint64 { return uint64(math.Exp2(max(math.Round(math.Log2(bytes/each)), 0))) }
	bytes, batchBytes := float64(g.StripeBytes), log.BatchBytes(p)
	advice := &stripe.Advice{Batches: 1, Committed: uint64(log.CommitPoint().Position)}
	if g.class(log, p) == loglet.History || float64(log.BytesAfter(p)) > tailBatches*batchBytes {
		bytes *= 2
		advice.Batches = min(fit(bytes, batchBytes), stripe.MaxBatches)
	}
	// Only one stream can tell a reader where entries are lost, or use the index of tags.
	if p < log.Chain.LostTo || r.Filter != nil && log.BytesAfter(p) > scannedBytes {
		advice.Batches = 0
	}
	advice.Entries, advice.Servers = fit(bytes, log.EntryBytes(p)), g.stripeServers(log)
	for _, node := range g.logs.Store.Nodes() {
		if advice.Zones = append(advice.Zones, node.Zone); node.Name == g.endpoint.Name {
			advice.Zone = node.Zone
		}
	}
	return advice
}

// stripeServers names the working nodes that hold no copy of the open segment, for [stripe.Advice]. A reader needs a second
// one to turn to, so a small cluster uses the replicas too, and so does a zone that has no other node. The sequencer is never named.
func (g *Gateway) stripeServers(log *virtuallog.Log) []string {
	open, nodes := log.Target(), g.logs.Store.Nodes()
	holders := open.Placement.Nodes()
	servers, spareZones := make([]string, len(nodes)), []string{}
	for i, node := range nodes {
		if peer := g.peers.Get(node.Name); node.State != metastore.Serving || node.Witness || peer.Absent() || peer.Draining || node.Name == open.Sequencer {
			continue
		}
		if !g.peers.Get(open.Sequencer).Lost && !g.peers.Get(node.Name).Reaches(open.Sequencer) {
			continue // It is well, but hears of no commit.
		}
		servers[i] = node.Address
		if !slices.Contains(holders, node.Name) {
			spareZones = append(spareZones, node.Zone)
		}
	}
	for i, node := range nodes {
		if len(spareZones) >= 2 && slices.Contains(holders, node.Name) && (node.Zone == "" || slices.Contains(spareZones, node.Zone)) {
			servers[i] = ""
		}
	}
	// Every server has an equal share, so one that is contended or has only just come back would set the pace of all the readers.
	for i, node := range nodes {
		if peer := g.peers.Get(node.Name); servers[i] != "" && (peer.Contended || g.peers.Settling(peer)) && othersInZone(servers, nodes, i) >= 2 {
			servers[i] = ""
		}
	}
	return servers
}

// othersInZone counts the other servers in the zone of the ith node.
func othersInZone(servers []string, nodes []metastore.Node, i int) (n int) {
	for j, node := range nodes {
		if j != i && servers[j] != "" && node.Zone == nodes[i].Zone {
			n++
		}
	}
	return n
}
