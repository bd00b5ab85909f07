package sequencer

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/flow/window"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/metering"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A Host runs the sequencers and standbys that the chains give to one node.
//
// It obeys only the chain. Winning a compare-and-swap starts nothing: a node may
// win one without ever hearing so, or with an earlier proposal than it thinks.
type Host struct {
	*rpc.Endpoint

	incarnation uint64
	logs        *virtuallog.Logs
	peers       *health.Table
	limits      dedup.Limits
	roles       map[*virtuallog.Log]*role
	sequenced   map[string]*virtuallog.Log
	onChange    func(*virtuallog.Log)
	tables      tableCount
	equalShare  func(log string) float64
	wakeLine    wakeLine
	listeners   *Listeners
	mailboxes   map[string]*mailbox // by node
	// inTouch is when a submission of each node last arrived, or was answered.
	inTouch map[string]time.Time
	// spills counts the files that have been written to Spills. While one is being written, spilling is set.
	spills   uint64
	spilling bool
	spilled  loop.Signal

	// Quotas counts what the logs use of theirs.
	Quotas *metering.Ledger
	// TableBytes, if set, is about the most that the deduplication tables on this node may take together.
	TableBytes int
	// Spills, if set, takes the tables of dormant logs whose checkpoints are larger than InlineBytes.
	Spills      Spills
	InlineBytes int
	// MinCompressed is the size of the smallest batch that is worth compressing.
	MinCompressed int
	// OnWake is called when a dormant sequencer wakes or closes.
	OnWake func(*virtuallog.Log)
	// OnStopDiffers, if set, is called after each commit while [Sequencer.StopDiffers].
	OnStopDiffers func(*virtuallog.Log)
	// OnTransition, if set, is told of each change of a sequencer's state.
	OnTransition func(Transition)
}

// A role is this node's part in one log.
type role struct {
	segment uint64 // the ID of the open segment that it was last arranged for
	// open and successor are the sequencers of those segments, where the chain names this incarnation.
	open, successor *Sequencer
	changed         loop.Signal
	// lateBegins counts this node's begins that have timed out since the open segment was opened.
	lateBegins int
	// lastWindow is the size of the open segment's window, if its sequencer has closed for this node while its commits were slow.
	lastWindow int
	// wasPrompt is set if it has closed while they were not. Then a failure, such as a lost replica, is no reason for a small window,
	// which would take five round trips to open, just when a failover has left a backlog.
	wasPrompt bool
	shrinkage shrinkage

	// The dedupState belongs to a sequencer that has begun, and otherwise to the task that is following one.
	// A takeover keeps it until [Host.Begin] returns, even if its successor is closed or replaced, since it may still be replaying into it.
	dedupState *dedupState
	beginning  bool
	following  *loop.Task
	warmed     loop.Signal
	takeovers  int // handovers to this node that are under way
	// stopWaiting is set while the log is parked, and no task follows its sequencer.
	stopWaiting func()
}

// NewHost starts to serve. New logs get the given limits.
func NewHost(e *rpc.Endpoint, incarnation uint64, logs *virtuallog.Logs, peers *health.Table, listeners *Listeners, limits dedup.Limits) *Host {
	h := &Host{Endpoint: e, incarnation: incarnation, logs: logs, peers: peers, limits: limits, roles: map[*virtuallog.Log]*role{}}
	h.listeners, h.mailboxes, h.InlineBytes, h.OnWake = listeners, map[string]*mailbox{}, InlineBytes, func(*virtuallog.Log) {}
	h.sequenced, h.MinCompressed = map[string]*virtuallog.Log{}, DefaultMinCompressed
	h.inTouch = map[string]time.Time{}
	h.Quotas = metering.New(e, incarnation, logs, peers)
	h.Quotas.OnMeter, h.equalShare = h.startMetering, logs.Store.EqualShare
	logs.OnChange(h.arrange)
	logs.OnIdle(h.sleepIfIdle)
	noticesMethod.Serve(e, h.serveNotices)
	h.serve()
	h.serveStandbys()
	h.serveHandovers()
	headsMethod.Serve(e, h.serveHeads)
	return h
}

// OnChange calls f when a log's sequencer starts, stops, or fills its segment or finishes its checkpoint.
func (h *Host) OnChange(f func(*virtuallog.Log)) { h.onChange = f }

func (h *Host) notify(log *virtuallog.Log) {
	if r := h.roles[log]; r != nil {
		r.changed.Broadcast()
	}
	h.Soon(func() { h.onChange(log) })
}

// Sequencer returns the sequencer of a log's open segment, if that is this process.
func (h *Host) Sequencer(log *virtuallog.Log) *Sequencer {
	if r := h.roles[log]; r != nil {
		return r.open
	}
	return nil
}

// Successor returns the sequencer of a log's successor, if that is this process.
func (h *Host) Successor(log *virtuallog.Log) *Sequencer {
	if r := h.roles[log]; r != nil {
		return r.successor
	}
	return nil
}

// Sequenced lists the logs that this node sequences, in order of name.
func (h *Host) Sequenced() []*virtuallog.Log {
	return virtuallog.ByName(h.sequenced)
}

// Load is how many logs this node sequences.
func (h *Host) Load() int { return h.tables.sequenced.logs }

func (h *Host) role(log *virtuallog.Log) *role {
	if h.roles[log] == nil {
		h.roles[log] = &role{dedupState: new(dedupState)}
		h.roles[log].dedupState.countIn(&h.tables.followed)
	}
	return h.roles[log]
}

func (h *Host) isSequencerOf(s *chain.Segment) bool {
	return s.Sequencer == h.Name && s.Incarnation == h.incarnation
}

// arrange gives the node the part that the chain names. A chain never goes back to a
// segment or a successor that it has left, so each gets at most one Sequencer.
func (h *Host) arrange(log *virtuallog.Log) {
	r := h.role(log)
	if r.segment != log.Chain.Open().ID || log.Deleted {
		h.arrangeOpen(log, r)
	}
	h.arrangeSuccessor(log, r)
	h.arrangeFollowing(log, r)
}

// arrangeOpen closes the sequencer of the segment that has ended. If the new one is this node's, its successor is promoted.
func (h *Host) arrangeOpen(log *virtuallog.Log, r *role) {
	c, open := log.Chain, log.Chain.Open()
	r.segment, r.lateBegins, r.lastWindow, r.wasPrompt = open.ID, 0, 0, false
	r.unpark()
	r.following.Cancel()
	if r.open != nil {
		r.open.retire()
		r.open = nil
		delete(h.sequenced, log.Name())
		r.dedupState.countIn(&h.tables.followed)
	}
	switch {
	case log.Deleted:
	case r.successor != nil && r.successor.Segment.ID == open.ID:
		r.open, r.successor = r.successor, nil
	case h.isSequencerOf(open) && open.Attempt == 0: // A log's first segment was never a successor.
		first := h.newSequencer(log, open)
		r.open = first
		r.following = h.Go(func(t *loop.Task) {
			first.AwaitSaved(t)
			_ = first.start(t, r, log)
		})
	}
	if r.open != nil {
		h.sequenced[log.Name()] = log
		r.dedupState.countIn(&h.tables.sequenced)
	}
	// A node that was cut off may have followed a successor that an operator has given up since, and
	// the segment that replaced it has the same number. So no follower takes its table across a gap.
	if r.open == nil && !r.dedupState.cold() && r.dedupState.tail() < c.LostTo {
		h.setDedupState(r, new(dedupState))
	}
}

// arrangeSuccessor keeps a sequencer for the chain's successor, if that names this node. It is invited only during a takeover.
func (h *Host) arrangeSuccessor(log *virtuallog.Log, r *role) {
	c := log.Chain
	if r.successor != nil && (r.successor.Segment.ID != c.SuccessorID() || log.Deleted) {
		r.successor.retire()
		r.successor = nil
	}
	if r.successor == nil && !log.Deleted && c.Successor != nil && h.isSequencerOf(&c.Successor.Segment) {
		r.successor = h.newSequencer(log, &c.Successor.Segment)
	}
	switch s := r.successor; {
	case s == nil:
	case s.is(Prepared) && r.takeovers > 0:
		s.invite()
	case s.is(Invited) && r.takeovers == 0:
		s.withdraw()
	case s.is(Failed) && (c.Open().AcceptedEnd != nil || c.Successor.AcceptedEnd != nil):
		s.close(ErrClosed) // It can now be replaced without being ended.
	}
}

// arrangeFollowing has a node that may take over follow the deduplication table, and forgets a role that has no part left.
func (h *Host) arrangeFollowing(log *virtuallog.Log, r *role) {
	open := log.Chain.Open()
	switch wanted := open.Standby == h.Name || r.takeovers > 0; {
	case r.open != nil:
		if open.AcceptedEnd != nil {
			r.open.close(ErrClosed) // The next seal that failed, however much later, would give up all that it commits.
		}
	case log.Deleted || !wanted && r.successor == nil:
		r.following.Cancel()
		r.unpark()
		r.dedupState.discard(h)
		delete(h.roles, log)
	case !wanted || r.beginning:
		r.following.Cancel()
		r.unpark()
	case !r.following.Running() && r.stopWaiting == nil:
		r.following = h.Go(func(t *loop.Task) { h.follow(t, log, r) })
	}
}

func (h *Host) newSequencer(log *virtuallog.Log, s *chain.Segment) *Sequencer {
	made := &Sequencer{
		Segment: s, host: h, log: log, inbox: inbox{streams: map[uint64]StreamSequence{}},
		commitPoint: s.Beginning(), next: s.Beginning(),
		window: window.Window{Spacing: batchSpacing, FirstBytes: firstWindowBytes, MaxBytes: windowBytes, FastBytes: fastWindowBytes},
	}
	made.window.MaxLatency, made.onNextCut = made.maxLatency, made.cutNext
	if store := h.logs.Store; store.Guarded() {
		made.unsaved = true
		h.Go(func(t *loop.Task) {
			for backoff := (loop.Backoff{Min: 10 * time.Millisecond, Max: time.Second}); !made.is(Closed) && store.SaveMarks(t) != nil; {
				backoff.Wait(t)
			}
			made.unsaved = false
			made.saved.Broadcast()
		})
	}
	return made
}

// AwaitSaved returns once the metadata store could not forget the segment unnoticed, or the sequencer has closed.
// A standby sees to that ahead of time, so its takeover still needs no store.
func (s *Sequencer) AwaitSaved(t *loop.Task) {
	for s.unsaved {
		s.saved.Wait(t)
	}
}

// retire stops a sequencer, if there is one, whose segment the chain no longer offers to appends.
func (s *Sequencer) retire() {
	if s != nil {
		s.close(errSucceeded)
		s.passedTo = nil // Otherwise whoever still has this sequencer would keep all its successors.
	}
}

var (
	errNotHere    = errors.New("this process does not sequence that segment")
	errNoTakeover = errors.New("the successor is not taking over")
)

func (h *Host) find(a *address) (*Sequencer, error) {
	if r := h.roles[h.logs.Get(a.Log)]; r != nil {
		for _, s := range []*Sequencer{r.open, r.successor} {
			if s != nil && s.Segment.ID == a.Segment {
				return s, nil
			}
		}
	}
	return nil, errNotHere
}

// findInbox is find for a submission, which goes to whichever sequencer has taken over the addressed one's queue.
func (h *Host) findInbox(a *address) (*Sequencer, error) {
	if s := h.Sequencer(h.logs.Get(a.Log)); s != nil && s.passedFrom == a.Segment {
		a = &address{a.Log, s.Segment.ID}
	}
	s, err := h.find(a)
	if err == nil && s.passedTo != nil {
		s = s.passedTo
	}
	return s, err
}
