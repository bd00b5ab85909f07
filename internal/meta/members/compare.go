package members

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// Raft's acknowledgements and votes wait for no witness, so a disk that is vouched for may still lack its last
// moments. After a restart a member therefore takes no part until its partners have said how far they have got.
// That gives it a floor (floor.go), to which its gate holds it until its own log has got as far.

// patience is how long a member waits for a partner that is not known to be down, or for an election, before it does without.
const patience = time.Second

type logQuestion struct {
	// Token names the cluster, and Fence is a term to which the member is to move.
	Token string
	Fence uint64
}

func (k Kind) logMethod() rpc.Method[logQuestion, LogReport] {
	return rpc.Method[logQuestion, LogReport]{Name: "members." + k.name + ".log"}
}

var errBusy = errors.New("the node is starting, or its member is stopping")

// Abstain is for a node that starts no host of a kind, because it knows of no such cluster.
func (k Kind) Abstain(e *rpc.Endpoint) {
	k.logMethod().Handle(e, func(_ string, _ *logQuestion, reply func(*LogReport, error)) { reply(&LogReport{Empty: true}, nil) })
}

func (h *Host) tellLog(t *loop.Task, _ string, q *logQuestion) (*LogReport, error) {
	switch {
	case q.Token != h.Member.Token:
		return &LogReport{Empty: true}, nil
	case h.State.Own == 0 && !h.State.Founding:
		return &LogReport{Empty: true, Older: h.State.Renewed, State: new(h.State)}, nil
	}
	promised := h.fence(t, q.Fence)
	if h.report == nil {
		return nil, errBusy
	}
	report := h.report()
	report.SyncedTerm, report.State = max(report.SyncedTerm, promised), new(h.State)
	return &report, nil
}

// fence moves the member to a term. If none runs the node saves the term for its next start, and then returns it.
func (h *Host) fence(t *loop.Task, term uint64) (promised uint64) {
	if member := h.member; member != nil {
		if position, _ := member.Position(); position.Term < term {
			_ = t.Block(reviewEvery, func(ctx context.Context) error { return member.Raise(ctx, term) })
		}
		return 0
	}
	if term > h.State.Fence || term > 0 && (h.saving || h.unsaved) {
		h.Witness.Wake()
		if h.State.Fence = max(h.State.Fence, term); h.save(t) != nil {
			return 0
		}
	}
	return term
}

// applyFloor holds the member, if one runs, to its floor, if there is one yet.
func (h *Host) applyFloor() {
	floor := h.comparison.Floor
	if h.member != nil && floor != nil && h.member.HoldTo(embedded.Position{Term: max(floor.Term, h.State.Fence), Last: floor.Last}) {
		floor.Last, h.comparing, h.doubt = embedded.EntryID{}, false, ""
		h.noteWhole(max(floor.Term, h.State.Fence))
	}
}

// trust ends the comparison, for a member that can have forgotten nothing.
func (h *Host) trust() {
	h.comparison, h.comparing, h.doubt = Comparison{Floor: new(embedded.Position)}, false, ""
	h.applyFloor()
}

// compare runs until the member's log has reached its floor. It does not wait for the member to start, since a partner may die meanwhile.
func (h *Host) compare(t *loop.Task) {
	c, asking := &h.comparison, map[string]bool{}
	for since, pause := t.Now(), reviewEvery/25; h.comparing; pause = min(pause+pause/8, reviewEvery) {
		c.Groups = h.partners()
		for _, name := range c.Partners() {
			if !asking[name] {
				asking[name] = true
				h.Kind.logMethod().Go(h.Witness.Endpoint, name, &logQuestion{h.Member.Token, c.Fence}, patience, func(report *LogReport, err error) {
					delete(asking, name)
					h.hear(name, report, err)
				})
			}
		}
		h.review()
		if h.doubt = ""; !h.comparing || h.member == nil || h.member.Leader() != "" || c.Outnumbered() {
			since = t.Now()
		} else {
			h.overcome(t, t.Since(since))
		}
		t.Sleep(pause)
	}
}

func (h *Host) hear(name string, report *LogReport, err error) {
	if err == nil && h.comparing {
		h.comparison.Reports[name] = *report
		h.review()
	}
}

func (h *Host) review() {
	if h.Witness.ByHand() {
		h.trust()
		return
	}
	h.comparison.Groups = h.partners()
	h.comparison.Review()
	h.reviewMemo()
	h.applyFloor()
}

// overcome acts for a member that has been running for some time without a leader.
func (h *Host) overcome(t *loop.Task, waited time.Duration) {
	c := &h.comparison
	if waited > patience || c.Floor == nil && !slices.ContainsFunc(c.Awaited(), func(name string) bool { return !h.Peers.Get(name).Down && !c.lost(name) }) {
		c.SetFence()
	}
	if c.Floor == nil && waited > 2*patience {
		h.doubt = "it waits to compare its log with that of " + strings.Join(c.Awaited(), " or ")
		for _, name := range c.Lost() {
			h.doubt += ", and " + name + " has lost its data"
		}
		if waited > h.ReplaceAfter && !h.lost {
			h.giveUp(t)
		}
	} else if waited > 4*patience {
		h.doubt = "it votes only for a log as new as the newest that it has heard of"
	}
}

// partners returns the groups in which the member may have voted, as far as the reports show.
func (h *Host) partners() []vouch.Group {
	return h.State.named(h.Witness.Name).allGroups(h.Witness.Name, func(name string) *State { return h.comparison.Reports[name].State })
}
