package members

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/memo"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/loop"
)

// A member whose log has reached its memo has forgotten nothing that it promised on this machine.
// So it needs no floor from its partners, and no word from one that is down. But a copy of its disk
// may have run on another machine meanwhile. That copy had no memo, so it had its partners save its
// count before it voted, and any majority has one of those. See package memo.

func (h *Host) memo() memo.Member { return h.Memo.Member(h.Kind.slot) }

func lastOf(p memo.Position) embedded.EntryID {
	return embedded.EntryID{Term: p.LastTerm, Index: p.LastIndex}
}

// consultMemo takes the position of the log that is on the disk, before any member has run on it.
func (h *Host) consultMemo(found embedded.Position) {
	id, noted := h.memo().Recall()
	if id != 0 && id == h.State.Own && found.Last.Compare(lastOf(noted)) >= 0 {
		// The gate votes only in later terms than its floor's, so the memo needs no votes.
		found.Term = max(found.Term, noted.Term)
		h.recalled = &embedded.Position{Term: found.Term}
	} else {
		h.recalled, h.byMemo = nil, false
		h.memo().NoteWhole(0)
	}
	// What was synced and not noted may be acknowledged now, with no further write.
	h.memo().Move(func(p *memo.Position) {
		*p = memo.Position{Term: found.Term, LastTerm: found.Last.Term, LastIndex: found.Last.Index}
	})
}

// noteSynced is for [embedded.MemberConfig.Synced].
func (h *Host) noteSynced(synced embedded.Position, snapshot bool) {
	h.memo().Move(func(p *memo.Position) {
		p.Term = max(p.Term, synced.Term)
		if synced.Last.Index != 0 && (!snapshot || synced.Last.Compare(lastOf(*p)) > 0) {
			p.LastTerm, p.LastIndex = synced.Last.Term, synced.Last.Index
		}
	})
}

// noteWhole is called once the running member's log has reached a floor of some term.
func (h *Host) noteWhole(term uint64) {
	h.noteSynced(embedded.Position{Term: term}, false)
	h.memo().NoteWhole(h.member.ID())
}

// reviewMemo lets the memo vouch for the member, once a majority has answered and none has refuted the disk.
func (h *Host) reviewMemo() {
	if h.recalled == nil || h.byMemo || !h.Witness.Verdict(vouch.Group{}).Vouched {
		return
	}
	// A node that has lost its membership's data may have lost the counts that it had saved too.
	answers := func(name string) bool {
		r := h.comparison.Reports[name]
		return h.Witness.Compared([]string{name}) && !r.Empty && r.State != nil &&
			slices.ContainsFunc(h.State.Memberships, func(s etcd.Membership) bool { return s.Name == name && s.ID != 0 && s.ID == r.State.Own })
	}
	for _, g := range h.State.named(h.Witness.Name).groups() {
		present := 1
		for _, name := range g.Members {
			present += count(name != h.Witness.Name && answers(name))
		}
		if present < g.Majority {
			return
		}
	}
	if h.byMemo = true; h.comparison.Floor == nil {
		h.comparison.Floor = h.recalled
	}
	h.comparison.Floor.Last = embedded.EntryID{}
	h.Witness.Changed.Broadcast()
}

// publishStart has the partners that vouched for the disk save this incarnation's count, unless no
// memo on another machine can be valid. It does not depend on whether this machine keeps one.
// No memo can speak for a member of a cluster that was founded after this node had started.
func (h *Host) publishStart(t *loop.Task) error {
	if h.recalled != nil || h.Witness.ByHand() || h.State.Founding && h.Unused {
		return nil
	}
	c := &Comparison{Name: h.Witness.Name, Groups: h.State.named(h.Witness.Name).groups()}
	return h.Witness.PublishUntil(t, c.Partners(), func(keeping []string) bool {
		return len(keeping) == len(c.Partners()) || c.enough(keeping)
	})
}
