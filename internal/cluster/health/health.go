// Package health is the cluster's failure detector. It gives every node the same verdict on every other.
//
// There are two layers. Each node knows the state of its own links, from heartbeats and pings (heartbeat.go).
// It tells the others with every heartbeat, so all of them know the state of all links, and a
// majority decides that a node is lost, as in Raft's pre-vote (verdict.go). A node
// is slow only if another would do better (capacity.go).
//
// A verdict may be wrong. It only ever decides when to hand over and where to look first, so a
// mistake costs a few milliseconds and never an answer. The pings also carry each node's
// report on itself (report.go) and its clock, by a majority of which data ages (clock.go).
package health

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A Peer is what is known of one node.
type Peer struct {
	Name string
	// Report is the last one heard, in answer to a ping sent at Asked.
	Report
	Asked    time.Time
	answered time.Time

	// Lost is the cluster's verdict: neither this node nor a majority of the nodes hears it.
	// While a log is in use that is known within milliseconds, so a node can be lost while it is still up.
	Lost bool

	// Up and Down are the state of this node's own link to it, which is neither at first. A link is up once a
	// ping has been answered, and down when its connection breaks or after a silence of at least 100 ms.
	Up, Down bool
	// Disconnected is set if it is down and a connection has been lost too, which is better evidence than silence.
	Disconnected bool
	// Since is when it last went up or down.
	Since time.Time
	// Returned is set if it has been down before.
	Returned bool
	// settled is when it has been back for as long as it was away. See [Table.Settling].
	settled time.Time

	link
	// said is its last heartbeat. For this node itself, it is the last one sent.
	said heartbeat
	// votes is how many nodes suspect it, if this node is one of them.
	votes int
}

// Absent reports whether nothing should be routed by way of the node. After a failover it has been lost for
// a tenth of a second before its link is down, and those are the moments in which the backlog is sent.
func (p *Peer) Absent() bool { return p.Lost || p.Down }

// longestSettling is about how long a node that has been away takes to open its logs, or to close the connections of the clients that left it.
const longestSettling = 2 * time.Second

// Settling reports whether a node has only just come back, and is still busy with that. It lasts no longer than the node was away.
func (t *Table) Settling(p *Peer) bool { return t.endpoint.Now().Before(p.settled) }

// A Table is what a node knows of every node, itself included.
type Table struct {
	// LeastSilence, if set, is how long a peer may always be silent before it is suspected.
	LeastSilence time.Duration
	// Relaxes lets bystanders send fewer heartbeats, until another node asks them to hurry.
	Relaxes bool

	// lossy is the last answer of [Table.Lossy].
	lossy bool

	endpoint  *rpc.Endpoint
	report    func() Report
	made      time.Time
	self      *Peer
	peers     []*Peer // by name
	onChange  []func()
	announced urgent
	outgoing  heartbeat

	roused loop.Signal
	// Heartbeats are sent until usedUntil for this node's own logs, and until beatUntil for those or another's.
	usedUntil, beatUntil time.Time
	// lastBeat is when they were last sent, and lastRound the beat of idleEvery on which every peer was last pinged.
	lastBeat, lastRound time.Time
	pacer
	gauges gauges
	// due is when the next tick should run. It is zero while nothing is timed.
	due time.Time
	// cutOffAt is when this node lost touch with the majority, or zero. Until abstainUntil it casts no new vote.
	cutOffAt, abstainUntil time.Time
	// awayUntil is abstainUntil without the hiccups: see [Table.abstainsOn].
	awayUntil time.Time
	resumed   time.Time
	// recoveredAt is when the last node to return will have been back for [recoveryLasts].
	recoveredAt time.Time

	// typicalFsync is as of typicalAt. See [Table.Stretch].
	typicalFsync time.Duration
	typicalAt    time.Time

	// uncontended is when this node last had no reason to call itself contended.
	uncontended time.Time

	// listed is set once the nodes are known. Until then this node would be a majority by itself.
	listed bool
	// agreed is a time that a majority of the clocks had reached when this node's showed agreedAt. See [Table.Time].
	agreed, agreedAt time.Time
}

// New starts to answer pings with report.
func New(e *rpc.Endpoint, report func() Report) *Table {
	t := &Table{endpoint: e, report: report, made: e.Now()}
	t.SetNodes(nil)
	t.self = t.find(e.Name)
	t.serve()
	t.serveTests()
	e.Go(t.run)
	return t
}

// OnChange calls f when a node goes up or down, restarts or changes its state, and when any verdict may have changed.
func (t *Table) OnChange(f func()) { t.onChange = append(t.onChange, f) }

// SetNodes says which nodes there are.
func (t *Table) SetNodes(names []string) {
	t.listed = len(names) > 0
	names = append(slices.Clone(names), t.endpoint.Name)
	slices.Sort(names)
	var peers []*Peer
	for _, name := range slices.Compact(names) {
		p := t.find(name)
		if p == nil {
			p = &Peer{Name: name, Since: t.endpoint.Now()}
			t.endpoint.Soon(func() { t.ping(p) })
		}
		peers = append(peers, p)
	}
	if !slices.Equal(t.peers, peers) {
		t.agreed = time.Time{} // A wrong clock may have been a majority of the nodes that were known until now.
	}
	t.peers = peers
	t.agree()
}

// All returns the nodes in order of name. The caller must not modify them.
func (t *Table) All() []*Peer { return t.peers }

// Get returns what is known of a node. One that does not exist is down and lost.
func (t *Table) Get(name string) *Peer {
	if p := t.find(name); p != nil {
		return p
	}
	return &Peer{Name: name, Down: true, Lost: true}
}

// Alone reports whether there are other nodes, and none of them is known to answer.
func (t *Table) Alone() bool {
	return len(t.peers) > 1 && !slices.ContainsFunc(t.peers, func(p *Peer) bool { return p.Up && p != t.self })
}

// Unmet names the nodes that are in the cluster's use, but are not linked to this one in both directions.
// A node that is lost, or that no other hears, is not among them.
func (t *Table) Unmet() (names []string) {
	for _, p := range t.peers {
		linked := p.Up && p.Reaches(t.self.Name)
		if p != t.self && !linked && !p.Lost && len(t.HeardBy(p.Name)) > 0 {
			names = append(names, p.Name)
		}
	}
	return names
}

// Acquainted reports whether every node has been found to be up or down, which takes a few ticks at most.
func (t *Table) Acquainted() bool {
	return !slices.ContainsFunc(t.peers, func(p *Peer) bool { return !p.Up && !p.Down })
}

func (t *Table) find(name string) *Peer {
	for _, p := range t.peers {
		if p.Name == name {
			return p
		}
	}
	return nil
}

func (t *Table) count(match func(*Peer) bool) (n int) {
	for _, p := range t.peers {
		if match(p) {
			n++
		}
	}
	return n
}

func (t *Table) notify() {
	for _, f := range t.onChange {
		t.endpoint.Soon(f)
	}
}
