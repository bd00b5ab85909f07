// Package health keeps one node's opinion of the others: who answers, in which
// run, and how they say they are.
//
// The opinion may be wrong. It only ever decides when to hand over and where to
// look first, so a mistake costs a few milliseconds and never an answer. The same
// pings carry the nodes' clocks, by a majority of which data ages: see clock.go.
package health

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/silence"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A peer is pinged at every tick while something depends on it, and otherwise rarely.
	watchFor    = time.Second
	idleEvery   = 500 * time.Millisecond
	downEvery   = 100 * time.Millisecond
	pingTimeout = 2 * time.Second
)

// A Report is what a node says of itself.
type Report struct {
	Run, Disk  uint64
	Free, Used uint64
	// Load is how many logs it sequences.
	Load int
	// Sick says why its disk should get no new segments, and DiskState what else follows from that.
	Sick      string
	DiskState DiskState
	// FailedFor is how long its disk has been slow or failed, and Fsync the disk's recent latency.
	FailedFor, Fsync time.Duration
	// Strained is set if its sequencers have lately had more to send than it could.
	Strained bool
	// Followers is how many readers it feeds with each busy log, by the log's ID.
	Followers map[uint64]int `cbor:",omitempty"`
	// Lagging is set for a while after it has failed to keep up with those, and Lagged for much longer.
	Lagging, Lagged bool `cbor:",omitempty"`
	// Draining is set once it has been told to stop.
	Draining bool
	// Unreachable names the nodes that it takes to be down.
	Unreachable []string
	// Clock is what its wall clock shows, in nanoseconds since 1970.
	Clock int64
}

// A DiskState is a node's verdict on its own disk.
type DiskState uint8

// The states. A disk that stays slow or failed is replaced like a machine that stays down.
const (
	// DiskWorking is also the state of a disk on which the odd write has failed.
	DiskWorking DiskState = iota
	// DiskSlow works, but far more slowly than those of other nodes.
	DiskSlow
	// DiskFull keeps what it has, and takes no more.
	DiskFull
	// DiskFailed is hung or dead, so its copies and its vote are missing.
	DiskFailed
)

// A ping names the nodes that its sender takes to be down, so that the receiver checks on them too.
type pingRequest struct {
	Unreachable []string `cbor:",omitempty"`
	// News is set if the sender's report has changed in a way that cannot wait, so that the receiver asks at once.
	News bool `cbor:",omitempty"`
}

var ping = rpc.Method[pingRequest, Report]{Name: "peers.ping"}

// A Peer is what is known of one node. At first it is neither up nor down.
type Peer struct {
	Name string
	// Report is the last one heard, in answer to a ping sent at Asked.
	Report
	Asked    time.Time
	answered time.Time
	Up, Down bool
	// Disconnected is set if it is down and a connection has been lost too, which is better evidence than silence.
	Disconnected bool
	// Since is when it last went up or down.
	Since time.Time
	// Returned is set if it has been down before.
	Returned bool
	// Suspected is when it last went down, having been steadily up. Going down again just after
	// a return is the same trouble, such as the last connection of a cut that is being reset.
	Suspected time.Time

	// These are sums of ticks.
	waiting bool          // for the answer to a ping
	silent  time.Duration // since the oldest unanswered ping
	quiet   time.Duration // since the last ping
	// How much longer it is watched, and watched closely.
	watched, watchedClosely time.Duration
	// estimator learns from every silence, and closeEstimator only from those under close watch. What a node
	// did while it was starting or idle, measured in long ticks, says little of it as a busy sequencer.
	estimator, closeEstimator silence.Estimator
	roundTrip                 time.Duration // of the last ping
	observed                  time.Duration // for how long it has been watched closely, in all
}

// A Table is a node's opinion of every node, itself included.
type Table struct {
	endpoint  *rpc.Endpoint
	report    func() Report
	peers     []*Peer // by name
	onChange  []func()
	roused    loop.Signal
	announced DiskState // of this node
	beat      time.Time // on which every peer was last pinged
	// listed is set once the nodes are known. Until then this node would be a majority by itself.
	listed bool
	// agreed is a time that a majority of the clocks had reached when this node's showed agreedAt. See [Table.Time].
	agreed, agreedAt time.Time
}

// New starts to answer pings with report.
func New(e *rpc.Endpoint, report func() Report) *Table {
	t := &Table{endpoint: e, report: report}
	t.SetNodes(nil)
	ping.Handle(e, func(from string, req *pingRequest, reply func(*Report, error)) {
		reply(t.ownReport(), nil)
		for _, name := range req.Unreachable {
			if name != e.Name && t.Get(name).Up {
				t.Watch(name)
			}
		}
		if p := t.find(from); p != nil && (req.News || !p.Up && p.quiet > 0) {
			t.ping(p)
		}
	})
	t.serveOpinions()
	e.Go(t.run)
	return t
}

// OnChange calls f when a node goes up or down, restarts, or changes its state.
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

// Get returns what is known of a node. One that does not exist is down.
func (t *Table) Get(name string) *Peer {
	if p := t.find(name); p != nil {
		return p
	}
	return &Peer{Name: name, Down: true}
}

// Hears reports whether a node that answers has not said that it has lost another.
// No node hears one that is not in the cluster, such as one that a restore has left out.
func (t *Table) Hears(p *Peer, name string) bool {
	return t.find(name) != nil && !slices.Contains(p.Unreachable, name)
}

// Alone reports whether there are other nodes, and none of them is known to answer.
func (t *Table) Alone() bool {
	return len(t.peers) > 1 && !slices.ContainsFunc(t.peers, func(p *Peer) bool { return p.Up && p.Name != t.endpoint.Name })
}

// Acquainted reports whether every node has been found to be up or down, which takes a few ticks at most.
func (t *Table) Acquainted() bool {
	return !slices.ContainsFunc(t.peers, func(p *Peer) bool { return !p.Up && !p.Down })
}

// Watch says that something depends on a node now, so its loss must be noticed quickly.
func (t *Table) Watch(name string) {
	if p := t.find(name); p != nil {
		p.watched = watchFor
		t.roused.Broadcast()
	}
}

// WatchClosely is Watch for a node whose silence holds up much work. Its loss is worth more risk of a false alarm.
func (t *Table) WatchClosely(name string) {
	if p := t.find(name); p != nil {
		p.watchedClosely = watchFor
		t.Watch(name)
	}
}

// Lost reports whether a run is over, as far as this node can tell. The run
// was known to be going at the given time, so older reports say nothing of it.
func (t *Table) Lost(name string, run uint64, known time.Time) bool {
	p := t.Get(name)
	// A node that was taken for down before that run began, as while a cluster starts, has a ping's time to answer.
	unheard := p.Down && t.find(name) != nil && t.endpoint.Since(known) < downEvery+minTimeout
	if p.Run != run && (unheard || p.Up && p.Asked.Before(known)) {
		t.Watch(name)
		return false
	}
	return p.Down || p.Up && p.Run != run
}

// DiskFailedFor is how long a node that answers has had a disk that is slow, hung or dead.
func (t *Table) DiskFailedFor(name string) time.Duration {
	if p := t.Get(name); p.Up && (p.DiskState == DiskSlow || p.DiskState == DiskFailed) {
		return p.FailedFor + t.endpoint.Since(p.Asked)
	}
	return 0
}

// Broken takes a lost connection as proof enough: that is how a killed process looks.
func (t *Table) Broken(name string) {
	if p := t.find(name); p != nil {
		p.Disconnected = true
		t.markDown(p)
	}
}

// Refresh takes up a change in this node's own report at once.
func (t *Table) Refresh() { t.ping(t.find(t.endpoint.Name)) }

func (t *Table) find(name string) *Peer {
	for _, p := range t.peers {
		if p.Name == name {
			return p
		}
	}
	return nil
}

func (t *Table) ownReport() *Report {
	report := t.report()
	report.Clock = t.endpoint.Now().UnixNano()
	report.Unreachable = t.unreachable()
	if report.DiskState != t.announced {
		t.announced = report.DiskState
		t.endpoint.Soon(t.Announce)
	}
	return &report
}

// Announce tells every node to ask for a new report. A gateway that pings this node only twice
// a second would otherwise go on sending appends to a full disk until its reserve was gone.
func (t *Table) Announce() {
	for _, p := range t.peers {
		if p.Name == t.endpoint.Name {
			t.ping(p)
		} else if !p.Down {
			ping.Go(t.endpoint, p.Name, &pingRequest{News: true}, pingTimeout, func(*Report, error) {})
		}
	}
}

func (t *Table) unreachable() (names []string) {
	for _, p := range t.peers {
		if p.Down {
			names = append(names, p.Name)
		}
	}
	return names
}

// run ticks, but sleeps through the ticks in which nothing could happen.
func (t *Table) run(task *loop.Task) {
	for {
		length := tick
		if slices.ContainsFunc(t.peers, (*Peer).close) {
			length = closeTick
		}
		if slices.ContainsFunc(t.peers, (*Peer).eventful) || t.roused.WaitFor(task, task.UntilBeat(idleEvery)) {
			task.Sleep(length)
		}
		t.tick(length)
	}
}

func (p *Peer) eventful() bool { return p.Down || p.watched > 0 || p.waiting }

func (p *Peer) close() bool { return p.watchedClosely > 0 && !p.Down }

// pace returns how often the peer is pinged while it is eventful, and its timeout.
func (p *Peer) pace() (every, timeout time.Duration) {
	timeout = p.estimator.Timeout(minTimeout)
	switch {
	case p.Down:
		return downEvery, timeout
	case p.close() && p.observed < closeTrial:
		return closeTick, timeout
	case p.close():
		return closeTick, min(timeout, p.closeEstimator.Timeout(max(minCloseTimeout, p.roundTrip+2*closeTick)))
	}
	return tick, timeout
}

func (t *Table) tick(length time.Duration) {
	last := t.beat
	t.beat = t.endpoint.Now().Truncate(idleEvery)
	for _, p := range t.peers {
		p.quiet += length
		if p.close() {
			p.observed += length
		}
		p.watched, p.watchedClosely = max(0, p.watched-length), max(0, p.watchedClosely-length)
		if p.waiting {
			p.silent += length
		}
		if _, timeout := p.pace(); p.silent >= timeout {
			t.markDown(p)
		}
		if every, _ := p.pace(); p.eventful() && p.quiet >= every || !p.Down && !t.beat.Equal(last) {
			t.ping(p)
		}
	}
}

func (t *Table) ping(p *Peer) {
	now := t.endpoint.Now()
	p.quiet = 0
	if p.Name == t.endpoint.Name {
		t.heard(p, t.ownReport(), now)
		return
	}
	p.waiting = true
	t.roused.Broadcast()
	ping.Go(t.endpoint, p.Name, &pingRequest{Unreachable: t.unreachable()}, pingTimeout, func(report *Report, err error) {
		if err == nil && !now.Before(p.Asked) {
			t.heard(p, report, now)
		}
	})
}

func (t *Table) heard(p *Peer, report *Report, asked time.Time) {
	now := t.endpoint.Now()
	if p.roundTrip = now.Sub(asked); p.Run == report.Run {
		p.estimator.Observe(p.silent, minTimeout, now)
		if p.watchedClosely > 0 {
			p.closeEstimator.Observe(p.silent, minTimeout/silence.Factor, now) // One long hiccup earns the ordinary timeout.
		}
	}
	changed := !p.Up || p.Run != report.Run || p.Sick != report.Sick || p.DiskState != report.DiskState || p.Draining != report.Draining
	if !p.Up || p.Run != report.Run {
		p.Since, p.Returned = now, p.Run != 0
	}
	p.Report, p.Asked, p.Up, p.Down, p.Disconnected = *report, asked, true, false, false
	p.waiting, p.silent, p.answered = false, 0, now
	t.agree()
	if changed {
		t.notify()
	}
}

func (t *Table) markDown(p *Peer) {
	if !p.Down {
		if !p.Returned || p.Suspected.IsZero() || t.endpoint.Since(p.Since) > pingTimeout {
			p.Suspected = t.endpoint.Now()
		}
		p.Up, p.Down, p.Since = false, true, t.endpoint.Now()
		t.roused.Broadcast()
		t.notify()
	}
}

func (t *Table) notify() {
	for _, f := range t.onChange {
		t.endpoint.Soon(f)
	}
}
