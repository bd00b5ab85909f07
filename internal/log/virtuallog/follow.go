package virtuallog

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// While a node has followers at the tail, two things are pushed to it. The loglet feeds it each batch as that is
// appended, and the sequencer sends it the commit point. The batch waits in the cache, and has no address until the
// commit point passes it. So an entry reaches a follower's node when its answer reaches the writer's.
//
//	sequencer ──batch──▶ replicas ──batch──▶ node ──▶ followers
//	    └─────────────commit point──────────▶┘
//
// The readers renew both subscriptions as they pass, so they lapse when the readers leave, and an idle log has no timer.

const (
	// WatchLease is how long a sequencer goes on pushing the commit point for one call.
	WatchLease = time.Second
	// A slot is subscribed to for between one and two followPeriods after a reader last wanted it.
	followPeriod = WatchLease / 4
	// feedGrace is how long a committed batch is expected from the feed before it is read. A majority may commit it before the feed's replica has it.
	feedGrace = 15 * time.Millisecond
)

// following is a node's subscriptions to one open segment.
type following struct {
	// commits has the slots whose commits readers wait for, and batches those whose batches they will take.
	commits, batches demand
	period           time.Time // when the present one began

	// watch is the call by which the sequencer pushes the commits of the slots in watched.
	watch   *loop.Task
	watched loglet.Slots

	// needed is when a batch last came too late or too large to go with its commit point. A light log has no feed.
	needed time.Time
	// The feed was asked for the slots in fed at renewed, and has brought so many bytes since.
	fed     loglet.Slots
	renewed time.Time
	brought int
	// due has, for each slot, the offset after the last that the feed has brought in it, or zero.
	due     *[loglet.SlotCount]loglet.Offset
	arrived loop.Signal
}

// A demand is the slots that readers have wanted in the present period, and in the one before.
type demand struct{ now, before loglet.Slots }

func (d demand) slots() loglet.Slots { return d.now | d.before }

// follow keeps the subscriptions up for a reader near the tail.
func (l *Log) follow(commits, batches loglet.Slots) {
	if l.Deleted {
		return
	}
	f, now := &l.following, l.logs.Now()
	turned := now.Sub(f.period).Abs() > followPeriod
	if turned {
		f.commits, f.batches, f.period = demand{before: f.commits.now}, demand{before: f.batches.now}, now
	}
	f.commits.now |= commits
	f.batches.now |= batches

	// A watch that has failed is pausing, and only news of a handover may cut that short.
	if !f.watch.Running() || (turned || commits&^f.watched != 0) && l.Troubled() == 0 {
		f.watch.Cancel() // That wakes the other readers, who then want their slots in this period too.
		slots := f.commits.slots()
		f.watch, f.watched = l.logs.Go(func(t *loop.Task) { l.askCommitPoint(t, slots) }), slots
	}
	if now.Sub(f.needed).Abs() < loglet.FeedLease && (f.fed != f.batches.slots() || f.brought > loglet.FeedCredit/4 || now.Sub(f.renewed).Abs() > followPeriod) {
		l.renewFeed()
	}
}

func (l *Log) renewFeed() {
	f, open := &l.following, l.Chain.Open()
	if feeder, ok := l.logs.Protocols[open.Placement.Protocol].(loglet.Feeder); ok && f.fed|f.batches.slots() != 0 {
		f.fed, f.renewed, f.brought = f.batches.slots(), l.logs.Now(), 0
		feeder.Feed(open.Placement.Of(open.ID), f.fed, func(offset loglet.Offset, raw []byte) { l.takeFed(open.ID, offset, raw) })
	}
}

// takeFed puts a batch that may not have committed in the cache.
func (l *Log) takeFed(segment uint64, offset loglet.Offset, raw []byte) {
	if l.Deleted || l.Chain.Open().ID != segment {
		return
	}
	b, err := batch.Check(raw, segment, offset)
	if err != nil {
		return
	}
	f := &l.following
	if f.due == nil {
		f.due = new([loglet.SlotCount]loglet.Offset)
	}
	slot := &f.due[offset%loglet.SlotCount]
	*slot, f.brought = max(*slot, offset+loglet.SlotCount), f.brought+len(b)
	if !l.logs.cache.has(segment, offset) {
		f.needed = l.logs.Now()
		l.Keep(segment, b)
	}
	f.arrived.Broadcast()
}

// awaitFeed is called before a batch that is not in the cache is read. It waits for the batch if the feed brought the last one in its slot.
func (l *Log) awaitFeed(t *loop.Task, segment uint64, offset loglet.Offset) {
	f := &l.following
	expected := func() bool {
		return l.Chain.Open().ID == segment && f.due != nil && offset > 0 && f.due[offset%loglet.SlotCount] == offset && f.fed.Has(offset)
	}
	if l.Chain.Open().ID != segment {
		return
	}
	f.needed = t.Now()
	for began := t.Now(); expected() && t.Since(began) < feedGrace; {
		f.arrived.WaitFor(t, feedGrace-t.Since(began))
	}
	if expected() {
		f.due[offset%loglet.SlotCount] = 0
		f.brought = loglet.FeedCredit // The next reader renews the feed, and the loglet may then choose another replica.
	}
}

// leaveOpenSegment ends the subscriptions when another segment has opened. The cache drops the batches that the old one has left out.
func (l *Log) leaveOpenSegment(old uint64, end loglet.Offset) {
	f := &l.following
	f.watch.Cancel()
	f.arrived.Broadcast()
	*f = following{needed: f.needed}
	l.logs.cache.dropFrom(old, end)
}
