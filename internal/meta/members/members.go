// Package members keeps the embedded etcd clusters (kind.go) at full size, on sound disks.
//
// etcd lets a member vote with whatever its disk holds, and replaces none by
// itself. So every node follows who has the memberships (members.go); each decides
// whether its own member may run (own.go) and vote (compare.go); and the one whose member leads fills
// the memberships of those that have gone, one change at a time (lead.go, plan.go, reach.go).
// The lead is kept away from slow disks (relieve.go), and damaged databases are replaced (scrub.go).
package members

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/cluster/memo"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// reviewEvery is the pace of checks that need no I/O, and rereadEvery the
	// longest that a node goes without reading the memberships.
	reviewEvery = 250 * time.Millisecond
	rereadEvery = 5 * time.Second
	// changeTimeout bounds one change of the memberships, and diskTimeout work on the node's own disk.
	changeTimeout = 2 * time.Second
	diskTimeout   = time.Minute
)

// State is what a node must remember of the store across restarts.
type State struct {
	// Size is how many members founded the cluster.
	Size int `json:"size"`
	// Memberships are the last that the node has read.
	Memberships []etcd.Membership `json:"memberships"`
	// Founding is set while the node is due to start one of the first members.
	Founding bool `json:"founding,omitempty"`
	// Own is the ID of the membership whose data the data directory holds, or zero.
	Own uint64 `json:"own,omitempty"`
	// Renewed is set from when the data directory is found to be an older copy, in whole or in part, until a member starts in it.
	Renewed bool `json:"renewed,omitempty"`
	// Moved is set if the membership's data came from another address, where its member may still run: see address.go.
	Moved bool `json:"moved,omitempty"`
	// Changing is the last membership that was about to be promoted or removed, as it was before: see partners.go.
	Changing etcd.Membership `json:"changing,omitzero"`
	// Fence is a term that the member must start in, at the least: see floor.go.
	Fence uint64 `json:"fence,omitempty"`
	// Removed has the IDs of the last memberships that the node has seen go.
	Removed []uint64 `json:"removed,omitempty"`
}

// Config is what a [Host] is made from.
type Config struct {
	Kind Kind
	// Member describes this node's member. Its peers are the initial members.
	Member embedded.MemberConfig
	// Peer gives the peer port of a node from its address, and Endpoint a client port from a peer port.
	Peer, Endpoint func(string) string
	// Address gives the present address of a node from its name, or nothing.
	Address func(string) string
	// ReplaceAfter is how long a member may stay away.
	ReplaceAfter time.Duration
	// Check finds damage in the member's database, which is scrubbed once in ScrubEvery. Zero means daily.
	Check      etcd.Check
	ScrubEvery time.Duration

	State State
	// Unused is set if the cluster was founded after this node started, so that no member of it has run here.
	Unused bool
	// Save makes a state durable. It blocks.
	Save func(State) error

	// Client asks the cluster itself. Store has the nodes' records, whichever cluster this is.
	Client  *etcd.Client
	Store   *metastore.Store
	Peers   *health.Table
	Witness *vouch.Witness
	Logger  *slog.Logger
	// Memo may be nil.
	Memo *memo.Memo
}

// A Host is one node's part in the store. It must be used on the loop.
type Host struct {
	Config
	loop  *loop.Loop
	tasks []*loop.Task

	lost    bool // the last attempt to read the memberships failed
	unsaved bool
	saving  bool
	saved   loop.Signal

	member *embedded.Member // nil unless one runs here
	// started is the last that was started, even if the loop stopped before it heard so.
	// Starts and Close happen away from the loop, and take turns under starting.
	starting sync.Mutex
	started  *embedded.Member
	closed   bool
	// failure is why the member's data is not being used, and failed is since when. It is tried again after retryPause.
	failure    error
	failed     time.Time
	retryPause time.Duration
	// opened is set once a server of this process has had the data's files open.
	opened bool
	// footprint is the member's, as of the last look.
	footprint embedded.Footprint
	scrubber  scrubber
	// held says why a member that has a membership here is not running.
	held string
	// unvouched is what held last was for want of a vouch, and startedAt is when the member last started, until it has had a leader.
	unvouched string
	startedAt time.Time
	// synced has the index that the member's log has reached, by membership. It is replaced, never modified.
	synced vouch.Extents

	// report says how far the member has got. It is nil while that is not known.
	report func() LogReport
	// comparing is set until the member's log has reached the floor that comparison finds. doubt says why that takes long.
	comparing  bool
	comparison Comparison
	doubt      string
	// recalled is the floor that the memo gives, if the log has reached that. byMemo is set once it counts: see memo.go.
	recalled *embedded.Position
	byMemo   bool

	// missing is since when, as far as the leader can tell, each membership has been empty.
	missing map[uint64]time.Time
	// reminder is the last that this node has had as the leader: see unfinished.go.
	reminder reminder
	// shunned is when the leader last removed a member of each node because it could not be reached.
	shunned map[string]time.Time
	starts  map[string]start
	// leaving has the last incarnation of each node that has said that it stops.
	leaving map[string]uint64
}

// Start starts a node's part.
func Start(l *loop.Loop, config Config) *Host {
	h := &Host{Config: config, loop: l, missing: map[uint64]time.Time{}, shunned: map[string]time.Time{}, starts: map[string]start{}, leaving: map[string]uint64{}}
	h.trackLog()
	h.comparison = Comparison{Name: h.Witness.Name, Reports: map[string]LogReport{}}
	if h.comparing = h.State.Own != 0 || h.State.Founding && !h.Unused; !h.comparing {
		h.consultMemo(embedded.Position{})
		h.trust()
	}
	h.Kind.logMethod().Serve(h.Witness.Endpoint, h.tellLog)
	h.Kind.expectMethod().Serve(h.Witness.Endpoint, h.expect)
	h.Kind.stateMethod().Serve(h.Witness.Endpoint, h.tellState)
	h.Kind.scrubbedMethod().Serve(h.Witness.Endpoint, h.tellScrubbed)
	h.Kind.hurryMethod().Handle(h.Witness.Endpoint, h.hurry)
	h.Kind.remindMethod().Handle(h.Witness.Endpoint, h.noteReminder)
	h.Kind.leavingMethod().Handle(h.Witness.Endpoint, h.noteLeaving)
	h.Kind.votingMethod().Serve(h.Witness.Endpoint, h.confirmVoting)
	h.tasks = []*loop.Task{l.Go(h.follow), l.Go(h.sit), l.Go(h.compare), l.Go(h.relieve), l.Go(h.measureLog), l.Go(h.followMoves), l.Go(h.scrub)}
	return h
}

// Endpoints lists the client ports of the memberships that vote.
func Endpoints(memberships []etcd.Membership, endpoint func(peer string) string) []string {
	var endpoints []string
	for _, s := range memberships {
		if !s.Learner {
			endpoints = append(endpoints, endpoint(s.Peer))
		}
	}
	return endpoints
}

// Lost reports whether no majority of the memberships that this node knows has answered lately.
func (h *Host) Lost() bool { return h.lost }

// Writes is [embedded.Member.Writes] of the member that runs here, or zero.
func (h *Host) Writes() uint64 {
	if h == nil || h.member == nil {
		return 0
	}
	return h.member.Writes()
}

// HandOver has another member lead, if this node's does.
func (h *Host) HandOver(t *loop.Task) {
	if h != nil && h.member != nil {
		member := h.member
		_ = t.Block(changeTimeout, func(context.Context) error { member.HandOver(); return nil })
	}
}

// Close stops the member. It blocks, and is called once the loop has stopped.
func (h *Host) Close() {
	h.starting.Lock()
	defer h.starting.Unlock()
	h.closed = true
	if h.started != nil {
		h.started.Close()
	}
}

// Stop ends this node's part in a cluster that has retired, while the loop goes on.
func (h *Host) Stop(t *loop.Task) {
	for _, task := range h.tasks {
		task.Cancel()
	}
	h.member = nil
	_ = t.Block(diskTimeout, func(context.Context) error { h.Close(); return nil })
}

// Problems says why this node's member is damaged or held back, if it is.
func (h *Host) Problems() []finding.Finding {
	node, member := h.Witness.Name, h.Kind.Member
	switch {
	case len(h.Damaged()) > 0:
		return finding.MemberDamaged.Only(node, member, h.scrubber.Damage)
	case h.held == hasMoved:
		return finding.MoveUnconfirmed.Only(node, member, h.held)
	case h.held != "" && h.held != h.unvouched:
		return finding.MemberHeld.Only(node, member, h.held)
	case h.held != "" || h.doubt != "":
		return finding.DiskUnverified.Only(node, member, cmp.Or(h.held, h.doubt))
	case h.comparing && h.State.Own != 0: // It does not vote yet, so the next node cannot be spared.
		return finding.MemberComparing.Only(node, member)
	}
	return h.checkCalls(muteAfter)
}

// Waits is [Host.Problems] in words that anyone may see, if only an operator can end the wait. The host may be nil.
func (h *Host) Waits() string {
	switch {
	case h == nil:
	case h.member == nil && h.Peers.Get(h.Witness.Name).DiskState == health.DiskFull:
		return finding.DiskFull.With(h.Witness.Name).String()
	case h.held == hasMoved:
		return finding.MoveUnconfirmed.With(h.Witness.Name, h.Kind.Member, h.held).String()
	case h.AwaitsVouch():
		return finding.DiskUnverified.With(h.Witness.Name, h.Kind.Member, "it has restarted, and too few nodes can vouch for its disk").String()
	}
	return ""
}

// AwaitsVouch reports whether the member has restarted, and too few nodes answer for its disk. The host may be nil.
func (h *Host) AwaitsVouch() bool {
	return h != nil && h.held != hasMoved && (h.held != "" && h.held == h.unvouched || h.doubt != "")
}

// Unopened says why this node's member may have data that cannot be read just yet, if it may. The host may be nil.
func (h *Host) Unopened(now time.Time) string {
	const election = 10 * time.Second
	switch {
	case h == nil || len(h.Damaged()) > 0:
	case h.member == nil && h.held != "" && h.held == h.unvouched, h.member != nil && h.doubt != "":
		return h.Problems()[0].String()
	case h.member != nil && h.member.Leader() == "" && now.Sub(h.startedAt) < election:
		return fmt.Sprintf("the %s on %s has only just started", h.Kind.Member, h.Witness.Name)
	}
	return ""
}

// Shortfall says what the membership lacks, as this node's member sees it. The host may be nil.
func (h *Host) Shortfall() []finding.Finding {
	if h == nil || h.member == nil || h.diskFailed() {
		return nil
	}
	if h.scrubber.Unsummed {
		return finding.AddingChecksums.Only()
	}
	shortfall := h.shortfall(h.listMemberships(h.member.Memberships()), h.member.Leads())
	if shortfall == "" {
		return nil
	}
	if strings.HasSuffix(shortfall, noSpare) {
		return finding.MembersWithoutSpare.Only(h.Kind.Cluster, shortfall)
	}
	return finding.MembersChanging.Only(h.Kind.Cluster, shortfall)
}

// diskFailed reports whether this node's disk is hung or dead. Its member then hears of no
// election and no change of the memberships, and may go on taking itself for the leader.
func (h *Host) diskFailed() bool { return h.Peers.Get(h.Witness.Name).DiskState == health.DiskFailed }

// follow keeps the memberships up to date, and leads when it is this node's turn.
func (h *Host) follow(t *loop.Task) {
	var read time.Time
	for ; ; t.Sleep(t.UntilBeat(reviewEvery)) {
		if h.member != nil && h.member.Leader() != "" {
			h.startedAt = time.Time{} // If it loses that leader, it is no longer waiting for its first election.
		}
		if h.lost || t.Since(read) > rereadEvery || h.contradicted() {
			_, err := h.read(t)
			h.lost, read = err != nil, t.Now()
		}
		for _, s := range h.State.Memberships {
			h.startOf(s.Name) // So that it knows when it comes to lead.
		}
		h.remind()
		h.lead(t)
	}
}

// contradicted reports whether this node's member, or the nodes' records, tell of other memberships.
func (h *Host) contradicted() bool {
	if h.member != nil {
		return !slices.Equal(h.member.Memberships(), h.State.Memberships)
	}
	return len(h.mislabelled(h.State.Memberships)) > 0
}

// read returns the memberships as a majority has them now, and remembers them.
func (h *Host) read(t *loop.Task) ([]etcd.Membership, error) {
	memberships, err := h.latest(t, h.Client.Memberships)
	if err != nil {
		return nil, err
	}
	if h.unsaved || !slices.Equal(memberships, h.State.Memberships) {
		h.State = h.State.with(memberships)
		h.route()
		if err := h.save(t); err != nil {
			h.Logger.Warn("cannot remember "+h.Kind.Cluster+"'s members", "error", err)
		}
	}
	return memberships, nil
}

func (s State) lacksVoter(m etcd.Membership) bool { return m.ID != 0 && !m.Learner && !s.has(m.ID) }

// latest returns memberships that are no older than the state's. Several tasks read them, and an
// answer that had been overtaken would make a new membership pass for one that has been removed.
func (h *Host) latest(t *loop.Task, list func(context.Context) ([]etcd.Membership, error)) ([]etcd.Membership, error) {
	for {
		before := h.State.Memberships
		memberships, err := loop.Block(t, h.Member.Slowdown.Allow(changeTimeout), list)
		if err == nil && slices.ContainsFunc(h.State.Memberships, State{Memberships: memberships}.lacksVoter) {
			// Until then the voter that is gone may have the only other copy of what a disk forgets. So it keeps its data, and is still asked.
			err = t.Block(changeTimeout, h.Client.Settle)
		}
		if err != nil || slices.Equal(before, h.State.Memberships) || slices.Equal(memberships, h.State.Memberships) {
			return memberships, err
		}
	}
}

// Hear takes another node's word for the memberships, when those that this one remembers may all be gone.
func (h *Host) Hear(memberships []etcd.Membership) {
	h.Client.Recognize(memberships)
	_ = h.Client.SetEndpoints(slices.Concat(h.endpoints(h.State.Memberships), Endpoints(memberships, h.Endpoint)))
}

// route points the client at the members that can answer it.
func (h *Host) route() {
	var local *embedded.Member
	if own := h.membership(h.State.Memberships); !own.Learner {
		local = h.member
	}
	h.Client.SetLocal(local.Local())
	_ = h.Client.SetEndpoints(h.endpoints(h.State.Memberships))
}

// save writes the state, after any write that is under way. The task may be a client's, which is
// cancelled when that client leaves. So the write itself ends the turn, and not the task that waits for it.
func (h *Host) save(t *loop.Task) error {
	for h.saving {
		h.saved.Wait(t)
	}
	h.saving = true
	state := h.State
	return t.Wait(func(done func(error)) {
		var err error
		t.Offload(func(context.Context) { err = h.Save(state) }, func() {
			h.saving, h.unsaved = false, err != nil
			h.saved.Broadcast()
			done(err)
		})
	})
}
