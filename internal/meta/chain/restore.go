package chain

import (
	"cmp"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// A chain that comes from a backup, or from the copies on some of the disks, may have
// gone on beyond its open segment. That segment may have been ended anywhere from its last
// known commit point on, and its loglet then holds ghosts at positions that a successor gave
// to other entries. So no seal can say where it ends. It is read no further than
// [Segment.Restored], and the log is recovering until package recovery has ruled out a
// successor, or an operator has accepted the loss.

// restoredRate is more positions a second than a log can give out.
const restoredRate = 10_000_000

// A Recovery says why a restored log takes no appends. Until it ends, none of the
// log's segments is trimmed, moved or deleted.
type Recovery struct {
	// Inventoried is unset while the chain is as a backup had it.
	Inventoried bool `json:"inventoried,omitempty"`
	// By names the node that rebuilt the chain.
	By string `json:"by,omitempty"`
	// Disabled says why the log may have been deleted, or may have a clone's entries. It cannot even be read until an operator has Confirmed it.
	Disabled  string `json:"disabled,omitempty"`
	Confirmed bool   `json:"confirmed,omitempty"`
	// Unchosen is set while the restore waits for an operator to choose among histories, and says how. See package lineage.
	Unchosen string `json:"unchosen,omitempty"`
	// Forked is set if one history has been found to have two pasts, and says what to do. Only another restore clears it.
	Forked string `json:"forked,omitempty"`
	// Undecided says why the tail cannot be decided, if it cannot. Unanswered names the nodes and
	// archives that may hold more of the log, and have told no node whether they do.
	Undecided  string   `json:"undecided,omitempty"`
	Unanswered []string `json:"unanswered,omitempty"`
	// SilentArchives are the archives among those.
	SilentArchives []Destination `json:"silent_archives,omitempty"`
	// Missing is the start of the first sealed segment that has not been found whole.
	Missing *batch.Position `json:"missing,omitempty"`
	// Misfit is set if the chain has only the last segment, because those that were found did not fit together.
	Misfit bool `json:"misfit,omitempty"`
	// Sealable is set if the tail is undecided only until the log is no longer disabled or missing entries. An ordinary seal then ends it, so it is not lost.
	Sealable bool `json:"sealable,omitempty"`
	// Chosen is the begin from which the log is to go on without one machine, whatever begins that machine has.
	Chosen *Choice `json:"chosen,omitempty"`

	// Last is the ID of a segment that had no successor, by an operator's word.
	Last uint64 `json:"last,omitempty"`
	// Beyond is above every position that the log can have given out.
	Beyond batch.Position `json:"beyond,omitempty"`
	// BackedUp is what the restore's backup said of the log, if it also said as of when.
	BackedUp BackedUp `json:"backed_up,omitzero"`
}

// BackedUp has the settings by which a log is trimmed, as a backup had them. The disks of a restore may be older or newer.
type BackedUp struct {
	// The backup has every change up to Revision of the store that the restore with the ID Store made, or of the first store.
	Store     uint64         `json:"store,omitempty"`
	Revision  int64          `json:"revision"`
	Policy    Policy         `json:"policy,omitzero"`
	TrimAsked batch.Position `json:"trim_asked,omitempty"`
}

// Covers reports whether the backup knows of all that a store had at a revision.
func (b BackedUp) Covers(store uint64, revision int64) bool {
	return b.Revision > 0 && b.Store == store && revision <= b.Revision
}

// A Choice names the segment that has some number in a log, of several whose begins may have been written.
type Choice struct {
	Log    uint64 `json:"log"`
	Number uint64 `json:"number"`
	ID     uint64 `json:"id"`
	// Epoch is that of the restore which chose.
	Epoch uint64 `json:"epoch"`
}

// Unproven is a range of a segment's batches that are intact, and that nothing shows to be final. No reader
// gets their entries, but those are saved for the operator before they are given up.
type Unproven struct {
	// Number and ID are those of the segment that has the batches.
	Number    uint64           `json:"number"`
	ID        uint64           `json:"id"`
	Placement loglet.Placement `json:"placement"`
	From      loglet.Offset    `json:"from"`
	To        loglet.Offset    `json:"to"`
}

// Beyond is further than a log can have got in some time, from a position.
func Beyond(p batch.Position, d time.Duration) batch.Position {
	return p + batch.Position(max(0, d.Seconds())*restoredRate)
}

// ByTheClock is a position that rises faster than any log's tail. A restored log that has lost its end goes on beyond it.
//
// An earlier restore may have done the same, on machines of which none is left. Nothing but the time tells the two apart.
func ByTheClock(now time.Time) batch.Position {
	return Beyond(0, now.Sub(time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)))
}

// OutOfReach reports whether a log that has gone on beyond a gap cannot come to a position within a minute of its tail.
//
// A cluster that accepted two losses was days ahead of the clock. If it is lost and an older backup is restored, the log goes on below
// that cluster's readers. They must be told, or they would wait while all its entries went by.
func (c *Chain) OutOfReach(p, tail batch.Position) bool {
	return c.Recovery == nil && EraOf(c.LostTo) > 0 && p > Beyond(max(tail, c.LostTo), time.Minute)
}

// Restored returns the chain as a restore leaves it, given a commit point of its open
// segment. With last, the operator has given their word that the segment had no successor.
func (c *Chain) Restored(commitPoint batch.Boundary, last bool) *Chain {
	restored, open := *c, *c.Open()
	if open.Restored == nil {
		open.Restored = &commitPoint
	}
	open.AcceptedEnd, open.FirstHole, open.Abandoned, open.Contested = nil, nil, 0, false
	restored.Segments = c.Segments.with(&open)
	restored.Recovery = &Recovery{Beyond: c.Resumes()}
	if c.Recovery != nil {
		restored.Recovery.Beyond, restored.Recovery.Misfit = max(c.Resumes(), c.Recovery.Beyond), c.Recovery.Misfit
	} else if last {
		restored.Recovery.Last = open.ID
	}
	restored.Restores = c.WentOnIn()
	return &restored
}

// WentOnIn lists the restored histories in which the log may have taken appends. A restore that has only rebuilt its chain is not among them.
func (c *Chain) WentOnIn() []uint64 {
	if n := len(c.Restores); n > 0 && c.Recovering() && c.Recovery.By != "" {
		return c.Restores[:n-1]
	}
	return c.Restores
}

// Recovering reports whether the log waits for a rebuild or an operator.
func (c *Chain) Recovering() bool { return c.Recovery != nil && c.Open().AcceptedEnd == nil }

// Unplaced reports whether the segment is known only from its successor's description:
// a rebuild found no copy of it.
func (s *Segment) Unplaced() bool { return s.Placement.ID == 0 && !s.Empty() }

// Provisional reports whether a segment's bounds are a rebuild's guess, which a node that answers later may correct.
func (c *Chain) Provisional(s *Segment) bool {
	return s.Unplaced() || s.End != nil && s.Restored != nil && (c.Recovery != nil || c.NextWritten(s).Unplaced() && c.NextWritten(s).Start == s.End.Position) || s.Unseen && c.Recovery != nil
}

// NextWritten returns the first segment after a sealed one that is not empty.
func (c *Chain) NextWritten(s *Segment) *Segment {
	next := c.Segment(s.Number + 1)
	for next.Empty() {
		next = c.Segment(next.Number + 1)
	}
	return next
}

// Confirm takes an operator's word that a disabled log is wanted, or else that a restored log's policy and its cursors
// are as they should be. One word does not do for both, since neither can be put right until the log has gone on.
// Nor does the same word again before then.
func (c *Chain) Confirm() *Change {
	disabled := c.Recovery != nil && c.Recovery.Disabled != ""
	if !disabled && (!c.TrimPaused || c.Recovery != nil && c.Recovery.Confirmed) {
		return nil
	}
	change := &Change{Head: c.Head}
	if change.Head.TrimPaused = c.TrimPaused && disabled; disabled {
		recovery := *c.Recovery
		recovery.Disabled, recovery.Confirmed = "", true
		change.Head.Recovery = &recovery
	}
	return change
}

// Readable fails if the log may have been deleted, or the chain may be of another history.
func (c *Chain) Readable() error {
	if c.Recovery != nil && (c.Recovery.Disabled != "" || c.Recovery.Unchosen != "" || c.Recovery.Forked != "" || !c.Recovery.Inventoried) {
		return c.Refusal()
	}
	return nil
}

// Refusal says why a log is recovering, and what to do about it. It is nil if the log is not.
func (c *Chain) Refusal() error {
	if !c.Recovering() {
		return nil
	}
	return api.Errorf(api.Error_REFUSED, "%v", c.RecoveryProblem())
}

// RecoveryProblem says what a log that is recovering waits for.
func (c *Chain) RecoveryProblem() finding.Finding {
	switch h, open := c.Recovery, c.Open(); {
	case h.Forked != "", h.Unchosen != "":
		return finding.HistoryUnchosen.With(c.Name, cmp.Or(h.Forked, h.Unchosen))
	case !h.Inventoried:
		return finding.LogRebuilding.With(c.Name)
	case h.Disabled != "":
		return finding.LogDisabled.With(c.Name, h.Disabled)
	case len(h.SilentArchives) > 0:
		why := strings.Join(h.Unanswered, " or ") + " may hold a later part of it, and has not answered"
		if h.Misfit {
			why += ", and " + h.Undecided
		}
		return finding.RestoredWithoutArchive.With(c.Name, open.Restored.Position, why, h.SilentArchives[0].Location)
	case h.Sealable && h.Missing != nil:
		return finding.RestoredWithoutMachine.With(c.Name, *h.Missing)
	case h.Undecided != "":
		return finding.RestoredUndecided.With(c.Name, open.Restored.Position, h.Undecided, *cmp.Or(h.Missing, &open.Restored.Position))
	case h.Missing != nil:
		return finding.RestoredWithoutEntries.With(c.Name, *h.Missing)
	}
	return finding.LogResuming.With(c.Name)
}

// Unsettled fails while a change to the log's policy or its cursors might not last. A node that has yet to answer may
// remember others, and no manifest records a restored log until it has gone on.
func (c *Chain) Unsettled() error {
	if c.Recovery == nil || c.Recovering() {
		return c.Refusal()
	}
	return api.Errorf(api.Error_REFUSED, "log %q has not yet gone on after its restore", c.Name)
}
