// Package repair looks after sealed segments. Nothing waits for it: appends and
// handovers go on whether or not it keeps up.
//
// Repair, retirement, leaving a protocol and archiving are one operation, a move:
// record a new placement in the chain, fill it, and switch to it. Every node works
// out from the chains alone which action is next (plan.go) and whether it is the
// one to take it (view.go), so there is no coordinator and nothing to resume.
// Nodes that disagree only waste work, because each action is a compare-and-swap.
package repair

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/control/handover"
	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/flow/background"
	"github.com/switchyard-log/switchyard/internal/flow/headroom"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/ring"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Options pace a repairer. Zero means the default.
type Options struct {
	// RepairAfter is how long a node may be away before its copies are replaced.
	RepairAfter time.Duration
	// Rate is the most bytes a second that this node copies.
	Rate uint64
	// ScrubEvery is how often each of this node's copies is read and checked.
	ScrubEvery time.Duration
	// ScrubArchiveEvery is the same for archived segments. By default it is ScrubEvery.
	ScrubArchiveEvery time.Duration
	// ArchiveDeleteAfter is how long another cluster has to object before a segment is deleted from an archive.
	ArchiveDeleteAfter time.Duration
}

// Defaults are the options that suit production.
var Defaults = Options{RepairAfter: 15 * time.Second, Rate: 128 << 20, ScrubEvery: 24 * time.Hour, ArchiveDeleteAfter: 24 * time.Hour}

// A Repairer is one node's share of that work.
type Repairer struct {
	*rpc.Endpoint
	// Copied is how many bytes of segments this node has set out to copy, and Scrubbed
	// how many of archives to check. The two take turns at [Options.Rate].
	Copied, Scrubbed uint64
	// BeforeDelete is called before this node deletes garbage, once its mirror shows why that is garbage.
	// BeforeSharedDelete takes its place for garbage that is on no node, such as an archive's.
	BeforeDelete       func(*loop.Task)
	BeforeSharedDelete func(*loop.Task) error
	// RecordKept returns once a restore would have the store's records of what is kept.
	RecordKept func(*loop.Task) error
	// SearchedHere reports whether the chains name all that this node holds of what restored logs lack.
	SearchedHere func(*loop.Task) bool
	// Unsought reports whether a restore that is under way has no use for a copy, unless a chain names that.
	Unsought func(copyID uint64) bool
	// Spent reports whether this node has seen the segment of one of its ring's copies trimmed away or deleted.
	Spent func(copyID uint64) bool
	// RecordedCommit, if set, returns the commit point that this node's disk has recorded for the open segment with an ID.
	RecordedCommit func(segment uint64) loglet.Offset
	// Holder, if set, is told which segments have ended. Ring, if set, has its batches.
	Holder Holder
	Ring   *ring.Ring
	// SaveUnproven durably appends to the operator's file with a name, and returns its path. It is called away from the loop.
	SaveUnproven func(name string, lines []byte) (path string, _ error)
	// UnopenedEtcd, if set, says why this node's member of the etcd protocol may have entries that cannot be read just yet, or is empty.
	UnopenedEtcd func() string

	logs       *virtuallog.Logs
	peers      *health.Table
	sequencers *sequencer.Host
	placer     *placement.Placer
	handovers  *handover.Driver
	disk       *disk.Store
	options    Options
	logger     *slog.Logger

	logStates map[*virtuallog.Log]*logState
	retrying  map[*logState]bool // see [Repairer.retryingLogs]
	view      view
	// Filling a fresh segment's holes takes a moment, and must not queue behind moves.
	fills, moves lane
	arrivals     arrivals
	slowdown     headroom.Slowdown
	paidUntil    time.Time // when the bytes copied so far will have been within the rate
	// strikes counts the failures in a row to fill each copy.
	strikes map[uint64]int
	// suspects are this node's copies that may lack something.
	suspects map[uint64]bool
	// unscrubbed says why the last scrub of a copy failed, and checked is set once all have been compared with the chains.
	unscrubbed map[uint64]error
	checked    bool
	scrubRound rota
	// archiveRound is nil until the scrub of the archives has begun.
	archiveRound *rota
	// obstacles has, for a retiring node, a segment that needed it at the last look.
	obstacles map[string]address
	// probed is the latest proof that every node sees each archive which has been written to lately.
	probed map[string]proof
	// notOwned is set if the last attempt to delete garbage met some that another cluster owns.
	notOwned *chain.NotOwnerError
	// waits are for archived garbage, and objections are those that this node's last look at the notices led to.
	waits      map[waitKey]wait
	objections []objection
	// original is set once this node knows that its cluster is no clone. See original.go.
	original bool
	givenUp  givenUpListing
	rollCall rollCall
	// unreadable has a batch that could not be read, by the ID of each segment whose earlier copies stay for that reason.
	unreadable map[uint64]loglet.Offset
	// readingBack counts the other segments that are being read for their earlier copies' sake.
	readingBack int
	// lent has the earlier placements from which a segment is being repaired, by its ID. See mend.go.
	lent      map[uint64][]loglet.Placement
	soundness *virtuallog.Checklist // see [Repairer.Doubtful]
	// held are the dormant logs whose trims wait for cursors.
	held            []*logState
	watchingCursors *loop.Task

	viewRefresh, audit, retirement, sharedGarbage *background.Job
}

// A logState is the repairer's state for one log.
type logState struct {
	*virtuallog.Log
	changed  time.Time // when this node last heard of a change to its chain
	trimming *background.Job
	dating   *background.Job
	followed time.Time // when the trim point was last brought up to the cursors
	held     bool      // is among [Repairer.held]
	// measurements are by their segments' numbers.
	measurements map[uint64]measurement
	// retryStates are the segments on which this node's last action did not finish the work, by number.
	retryStates map[uint64]*retryState
	// doubts are the moves that this node would call off if it heard a majority, by their segments' numbers.
	doubts map[uint64]doubt
	// alarms are set for the segments that time alone will give a job, by number.
	alarms map[uint64]*background.Timer
	// head is that of the chain before the last change.
	head chain.Head
	// stopwatchSeen is when this node first saw the stopwatch at its present reading.
	stopwatchSeen time.Time

	census census
	// copies is for [Repairer.Copies], and negative if there is no answer.
	copies int
}

// An address names a segment.
type address struct {
	Log     string
	Segment uint64
}

// New starts a node's repairer.
func New(e *rpc.Endpoint, logs *virtuallog.Logs, peers *health.Table, sequencers *sequencer.Host,
	placer *placement.Placer, handovers *handover.Driver, disk *disk.Store, o Options, logger *slog.Logger,
) *Repairer {
	k := &Repairer{
		Endpoint: e, logs: logs, peers: peers, sequencers: sequencers, placer: placer, handovers: handovers, disk: disk, logger: logger,
		options: Options{
			RepairAfter: cmp.Or(o.RepairAfter, Defaults.RepairAfter),
			Rate:        cmp.Or(o.Rate, Defaults.Rate),
			ScrubEvery:  cmp.Or(o.ScrubEvery, Defaults.ScrubEvery),

			ScrubArchiveEvery:  cmp.Or(o.ScrubArchiveEvery, o.ScrubEvery, Defaults.ScrubEvery),
			ArchiveDeleteAfter: cmp.Or(o.ArchiveDeleteAfter, Defaults.ArchiveDeleteAfter),
		},
		retrying:  map[*logState]bool{},
		logStates: map[*virtuallog.Log]*logState{}, strikes: map[uint64]int{}, suspects: map[uint64]bool{}, obstacles: map[string]address{},
		probed: map[string]proof{}, waits: map[waitKey]wait{}, unreadable: map[uint64]loglet.Offset{}, lent: map[uint64][]loglet.Placement{},
	}
	k.scrubRound = rota{period: k.options.ScrubEvery, done: e.Now()}
	k.fills, k.moves = newLane(k, true), newLane(k, false)
	k.viewRefresh = k.newJob("refreshing the view of the nodes", background.After(0), k.refreshView)
	k.audit = k.newJob("checking copies", background.After(auditDelay), k.auditSuspects)
	k.retirement = k.newJob("retiring a node", k.peers.InTurn, k.finishRetirements)
	k.collectGarbage()
	k.followQuotas()

	logs.OnChange(k.chainChanged)
	sequencers.OnWake, k.soundness = k.logWoke, logs.NewChecklist()
	logs.Store.OnNodes(k.viewRefresh.Trigger)
	peers.OnChange(k.viewRefresh.Trigger)
	disk.OnMiss(k.suspect)
	verifyMethod.Serve(e, k.serveVerify)
	evictMethod.Handle(e, k.serveEvict)
	readableMethod.Serve(e, k.serveReadable)
	readingBackMethod.Handle(e, func(_ string, _ *rpc.Nothing, reply func(*bool, error)) { reply(new(k.readingBack > 0), nil) })
	crampedMethod.Handle(e, k.serveCramped)
	probeMethod.Serve(e, k.serveProbe)
	spaceMethod.Serve(e, k.serveSpace)
	readsMethod.Serve(e, func(t *loop.Task, _ string, some *someBatches) (*bool, error) { return new(k.readsAny(t, some)), nil })
	heardMethod.Handle(e, func(_ string, s *openSegment, reply func(*loglet.Offset, error)) { reply(new(k.heard(s)), nil) })
	unopenedMethod.Handle(e, k.serveUnopened)
	originalMethod.Handle(e, k.serveOriginal)
	lacksMethod.Handle(e, k.takeLack)
	problemsMethod.Handle(e, func(_ string, about *topic, reply func(*[]string, error)) {
		reply(new(finding.Lines(k.problems(*about))), nil)
	})
	e.Go(k.watchPeers)
	e.Go(k.saveStopwatches)
	e.Go(k.scrub)
	e.Go(k.settleExtents)
	e.Go(k.settleRing)
	e.Go(k.scrubArchives)
	if archive, ok := logs.Protocols[api.ArchiveProtocol].(chain.Archive); ok {
		e.Go(func(t *loop.Task) { k.watchNotices(t, archive) })
		e.Go(k.learnOriginal)
	}
	return k
}

func (k *Repairer) newJob(what string, delay func() time.Duration, do func(*loop.Task) error) *background.Job {
	return background.NewJob(k.Loop, k.logger, what, delay, do)
}

func (k *Repairer) chainChanged(log *virtuallog.Log) {
	if log.Deleted {
		if w := k.logStates[log]; w != nil {
			w.forget(log.Chain.Open().Number)
			k.review(w) // so that the lanes let go of it
			delete(k.retrying, w)
			for _, cohort := range w.census.cohorts {
				k.countArrival(cohort.Sample, -1)
			}
		}
		delete(k.logStates, log)
	} else {
		w := k.logStates[log]
		if w == nil {
			w = &logState{Log: log, copies: -1, head: log.Chain.Head, stopwatchSeen: k.Now(), alarms: map[uint64]*background.Timer{}, doubts: map[uint64]doubt{}, measurements: map[uint64]measurement{}}
			w.census.cohorts = map[string]*Cohort{}
			w.trimming = k.newJob("trimming a log", background.After(0), func(t *loop.Task) error { return k.trim(t, w) })
			w.dating = k.newJob("dating segments", background.After(0), func(t *loop.Task) error { return k.date(t, w) })
			k.logStates[log] = w
		}
		if w.changed = k.Now(); !sameStopwatch(&w.head, &log.Chain.Head) {
			w.stopwatchSeen = w.changed
		}
		k.recount(w)
		was, now := w.head, log.Chain.Head
		if now.Migration.Destination != was.Migration.Destination || now.Policy.Archive != was.Policy.Archive {
			w.retryStates = nil
		}
		if now.Migration != was.Migration || now.Policy != was.Policy || now.Layout.Replicas != was.Layout.Replicas ||
			now.Layout.Thin != was.Layout.Thin || now.TrimPaused != was.TrimPaused || now.Recovery == nil && was.Recovery != nil ||
			now.Policy.ArchiveAfter > 0 && now.Stopwatch.Started() && !was.Stopwatch.Started() {
			k.reviewAll(w)
		}
		w.forget(now.First)
		w.head = now
		k.review(w)
	}
	if k.view.retiring {
		k.retirement.Trigger()
	}
}

// forget lets go of the segments below a number.
func (w *logState) forget(below uint64) {
	for number := w.head.First; number < below; number++ {
		w.alarms[number].Stop()
		delete(w.alarms, number)
		delete(w.doubts, number)
		delete(w.retryStates, number)
	}
}

// review has a log looked at again soon, but only those of its segments that have changed.
func (k *Repairer) review(w *logState) {
	k.fills.add(w)
	k.moves.add(w)
	k.reviewTrim(w)
}

func (k *Repairer) reviewSegment(w *logState, number uint64) {
	for _, ticket := range []*ticket{k.fills.add(w), k.moves.add(w)} {
		ticket.stale = append(ticket.stale, number)
	}
}

func (k *Repairer) reviewAll(w *logState) {
	k.fills.add(w).seen, k.moves.add(w).seen = chain.Segments{}, chain.Segments{}
	k.reviewTrim(w)
}

// allLogStates returns the logs in order of name.
func (k *Repairer) allLogStates() []*logState {
	var all []*logState
	for _, c := range k.logs.Store.Chains() {
		all = append(all, k.logStates[k.logs.Get(c.Name)])
	}
	return all
}
