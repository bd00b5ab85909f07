package metering

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// While there is any quota, each node asks every other for the meters that have moved since it last
// asked, so an idle log costs nothing. A reading has totals, and one that is lost or repeated does no harm.
var readingsMethod = rpc.Method[bookmark, readings]{Name: "metering.readings"}

const (
	pollEvery   = 100 * time.Millisecond
	pollTimeout = 2 * time.Second
	// refreshTimeout is how long a list of the quotas waits for a node that may be down.
	refreshTimeout = 300 * time.Millisecond
)

// A bookmark is a version of one process's ledger.
type bookmark struct{ Incarnation, Version uint64 }

type readings struct {
	Until bookmark
	Logs  []reading `cbor:",omitempty"`
}

// A reading is what one node's sequencers have done to a log: the bytes that they have admitted in all, and the size of their last segment.
type reading struct {
	Log             string
	LogID, Admitted uint64
	Segment         segmentSize
	// Yielded is set if the last append was refused to leave the disks to other logs.
	Yielded duty `cbor:",omitzero"`
	// Base is what one copy took of the disks when they became tight, if that is known.
	Base uint64 `cbor:",omitempty"`
}

// A peer is how far this node has followed another's ledger.
type peer struct {
	// Every reading up to taken has been counted. The last answer came at the time answered, and went up to latest.
	taken, latest bookmark
	answered      time.Time
	asking        *loop.Task
}

func (l *Ledger) serveReadings(_ string, since *bookmark, reply func(*readings, error)) {
	l.ReviewDisks()
	news := &readings{Until: bookmark{l.incarnation, l.version}}
	for e := l.changed.Back(); e != nil; e = e.Prev() {
		m := e.Value.(*Meter)
		if since.Incarnation == l.incarnation && m.version <= since.Version {
			break
		}
		news.Logs = append(news.Logs, m.own)
	}
	reply(news, nil)
}

func (l *Ledger) poll(t *loop.Task) {
	for ; l.counts(); t.Sleep(t.UntilBeat(pollEvery)) {
		for _, n := range l.logs.Store.Nodes() {
			if p := l.peer(n.Name); n.Name != l.endpoint.Name && !p.asking.Running() {
				p.asking = l.endpoint.Go(func(t *loop.Task) { l.ask(t, n.Name, pollTimeout) })
			}
		}
	}
}

// Refresh brings the accounts up to date with the nodes that answer promptly.
func (l *Ledger) Refresh(t *loop.Task) {
	_ = loop.Each(t, slices.Clone(l.logs.Store.Nodes()), func(t *loop.Task, _ int, n metastore.Node) error {
		if n.Name != l.endpoint.Name && l.counts() {
			l.ask(t, n.Name, refreshTimeout)
		}
		return nil
	})
}

func (l *Ledger) peer(node string) *peer {
	if l.peers[node] == nil {
		l.peers[node] = new(peer)
	}
	return l.peers[node]
}

func (l *Ledger) ask(t *loop.Task, node string, timeout time.Duration) {
	p := l.peer(node)
	news, err := readingsMethod.Call(t, l.endpoint, node, new(p.taken), timeout)
	if err != nil {
		return
	}
	// Suppose that the node has been out of reach for a minute. The rate has paid for most of what it admitted meanwhile,
	// so only the last burst's share of that is charged. Nothing says how old the totals in a first answer are.
	share := 0.0
	if news.Until.Incarnation == p.latest.Incarnation {
		if news.Until.Version < p.latest.Version {
			return // A later answer has overtaken this one.
		}
		share = burst.Seconds() / max(t.Since(p.answered), burst).Seconds()
	}
	p.latest, p.answered = news.Until, t.Now()
	complete := true
	for _, r := range news.Logs {
		if m := l.meters[l.logs.Get(r.Log)]; m != nil && m.log.Chain.ID == r.LogID {
			m.take(node, r, share, p.answered)
		} else {
			complete = false // One of the two nodes has yet to hear of a log or a quota, so this one asks for the same again.
		}
	}
	if complete {
		p.taken = news.Until
	}
}

// take counts another node's reading, and charges the rates a share of what is new in it.
func (m *Meter) take(node string, r reading, share float64, now time.Time) {
	if m.heard == nil {
		m.heard = map[string]reading{}
	}
	last := m.heard[node]
	if r.Admitted < last.Admitted { // The node has begun to count again.
		last = reading{}
	}
	if r.Yielded != last.Yielded || r.Admitted > last.Admitted && r.Segment.Number >= m.log.Chain.Open().Number {
		m.yielded = r.Yielded
	}
	m.lowerBase(r.Base)
	bytes := share * float64(r.Admitted-last.Admitted)
	m.heard[node] = r
	m.noteAdmitted(bytes, now)
	for _, a := range m.accounts {
		a.recent.add(bytes, now, shownOver)
		// Just after a rate is set, a meter that is older than the rate may tell of bytes that were admitted without it.
		if !m.made.Before(a.rateSet) || now.Sub(a.rateSet).Abs() >= burst {
			a.debt = a.pay(now) + bytes
		}
	}
	m.learn(r.Segment)
}
