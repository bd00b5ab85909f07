package health

import (
	"math"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/headroom"
)

// A node measures how long its work waits for a processor, for its link and for its disk. Whoever must tell a busy machine
// from a full link goes by these three figures, and package headroom holds back all traffic but appends by them.
//
// The wait for a processor is how late the node's own ticks are. The wait for the disk is what its syncs take beyond
// twice the least, since a slow disk also varies more.
//
// Each heartbeat echoes the last one from its receiver, as TCP's timestamps do, so every node times a round trip to
// every other every few milliseconds. What one takes beyond the least is spent in a queue, at this end or at the other.
// If all of them are late, the queue is on this node's own link.
const (
	// baseMemory is how long a time counts as the least, up to twice over. A route may get longer, and a disk slower.
	baseMemory = 10 * time.Second
	// The longest wait for a processor halves in each lateHalfLife. It counts as at most maxLate, so that one pause is soon forgotten.
	lateHalfLife, maxLate = 450 * time.Millisecond, 250 * time.Millisecond
	// A node is short of processor time if it is kept from running for more than starvedShare of the time.
	starvedShare = 0.2
	// The wait for the disk is a mean over about syncMemory syncs, which halves in each syncHalfLife without one.
	syncMemory, syncHalfLife = 4, 100 * time.Millisecond
	// A large write is not taken to have waited for as long as it needs at syncRate, in bytes a second.
	syncRate = 500 << 20
)

// A baseline is the least of some recent times. Its stamps are the time since a table was made.
type baseline struct {
	// The least since the stamp period, and in the period before.
	least, leastBefore, period time.Duration
}

// beyond takes note of a time, and returns how much longer it is than the least.
func (b *baseline) beyond(took, now time.Duration) time.Duration {
	if b.least == 0 {
		b.least = took
	}
	if b.leastBefore == 0 || (now-b.period).Abs() > baseMemory {
		b.least, b.leastBefore, b.period = took, b.least, now
	}
	b.least = min(b.least, took)
	return took - min(b.least, b.leastBefore)
}

// A fading is a wait as of a stamp.
type fading struct{ wait, asOf time.Duration }

func (f fading) at(now, halfLife time.Duration) time.Duration {
	return time.Duration(float64(f.wait) * math.Exp2(-float64((now-f.asOf).Abs())/float64(halfLife)))
}

// gauges are a node's own waits.
type gauges struct {
	processor, disk fading
	syncs           baseline
}

// Pressure returns how long this node's work now waits. The link's figure is known only while some log is in use.
func (t *Table) Pressure() (p headroom.Pressure, inUse bool) {
	p.Processor, p.Disk = t.gauges.processor.at(t.stamp(), lateHalfLife), t.gauges.disk.at(t.stamp(), syncHalfLife)
	p.Link, inUse = t.queued()
	return p, inUse
}

// publishPressure puts this node's pressure in its heartbeats.
func (t *Table) publishPressure() {
	p, _ := t.Pressure()
	own := &t.self.said
	own.ProcessorWait, own.LinkWait, own.DiskWait = p.Processor.Milliseconds(), p.Link.Milliseconds(), p.Disk.Milliseconds()
}

// WorstPressure returns the longest waits of any node, or none unless some log is in use.
// A degraded disk takes no appends, and does not count, or it would slow the repair that replaces it.
func (t *Table) WorstPressure() (worst headroom.Pressure) {
	if _, inUse := t.queued(); !inUse {
		return worst
	}
	for _, p := range t.peers {
		if (p == t.self || t.awaitsBeat(p)) && p.Degraded == "" {
			worst.Processor = max(worst.Processor, p.ProcessorWait())
			worst.Link = max(worst.Link, time.Duration(p.said.LinkWait)*time.Millisecond)
			worst.Disk = max(worst.Disk, time.Duration(p.said.DiskWait)*time.Millisecond)
		}
	}
	return worst
}

// ProcessorWait is the longest that the node has lately waited for a processor, as its last heartbeat said.
func (p *Peer) ProcessorWait() time.Duration {
	return time.Duration(p.said.ProcessorWait) * time.Millisecond
}

// Starved reports whether this node is short of processor time.
func (t *Table) Starved() bool { return t.self.stalled > starvedShare }

// timePause takes note of how late a tick of this node's was.
func (t *Table) timePause(length, late time.Duration) {
	now := t.stamp()
	t.gauges.processor = fading{max(t.gauges.processor.at(now, lateHalfLife), min(late, maxLate)), now}
	if late < beatEvery {
		late = 0 // Any timer is a little late.
	}
	t.self.timeStall(length-late, false)
	t.self.timeStall(late, true)
}

// TimeSync takes note of how long a write of some bytes took to reach this node's disk.
func (t *Table) TimeSync(bytes int64, took time.Duration) {
	g, now := &t.gauges, t.stamp()
	beyond := g.syncs.beyond(took, now)
	waited := max(beyond-(took-beyond)-time.Duration(bytes)*time.Second/syncRate, 0)
	before := g.disk.at(now, syncHalfLife)
	g.disk = fading{before + (waited-before)/syncMemory, now}
}

// An echo times the round trips to one node.
type echo struct {
	// theirs is the stamp of the node's last heartbeat, which came at heard.
	theirs, heard time.Duration
	trips         baseline
	queued        time.Duration
}

func (t *Table) stamp() time.Duration { return t.endpoint.Since(t.made) }

func (e *echo) reply(now time.Duration) time.Duration {
	if e.theirs == 0 {
		return 0
	}
	return e.theirs + now - e.heard
}

func (e *echo) take(said *heartbeat, now time.Duration) {
	e.theirs, e.heard = said.Stamp, now
	if took := now - said.Echo; said.Echo != 0 && took > 0 {
		e.queued = e.trips.beyond(took, now)
	}
}

// queued returns how long frames now wait on this node's own link, in and out together.
func (t *Table) queued() (queued time.Duration, known bool) {
	queued = math.MaxInt64
	now := t.stamp()
	for _, p := range t.peers {
		if t.awaitsBeat(p) {
			queued, known = min(queued, p.echo.queued+max(now-p.echo.heard-p.said.Next, 0)), true
		}
	}
	if !known {
		return 0, false
	}
	return queued, true
}
