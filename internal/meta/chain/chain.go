// Package chain is a log's chain of segments, as an immutable value, and the
// changes that can be made to it. Package metastore makes them happen.
package chain

import (
	"sort"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// A Chain maps a log's positions onto segments. The segments are consecutive in
// number and, unless a loss has been accepted, in position. There is at least one,
// and only the last is open.
type Chain struct {
	Name string
	// Version rises with every change, even across a deletion.
	Version int64
	Head
	Segments Segments
}

// The Head is all of a chain but its segments. Every change writes it.
type Head struct {
	// ID tells the log from an earlier one with its name.
	ID uint64 `json:"id"`
	// Request is the ID of the request that made the log.
	Request uint64 `json:"request"`
	// Deletions are the IDs of the last few requests that deleted a log with its
	// name, so that their retries do not delete this one even if they have no revision, as those of release 0.1.0.
	Deletions []uint64 `json:"deletions,omitempty"`
	// Forerunners are the IDs of the last few logs with its name that were deleted. They tell a restore that this one has taken the name rightly.
	Forerunners []uint64 `json:"forerunners,omitempty"`
	// InheritedFence is what those logs have left to this one. See inherited.go.
	InheritedFence InheritedFence `json:"inherited_fence,omitzero"`
	// Stop says whether the log is stopped, and which log takes its place. See stop.go.
	Stop Stop `json:"stop,omitzero"`
	// First is the number of the first segment. Those before it were trimmed away.
	First  uint64 `json:"first"`
	Layout Layout `json:"layout"`
	// Dropped is the last of the segments before First that had entries, if that is known. A reader at the trim point names it.
	Dropped *Link `json:"dropped,omitempty"`
	// Successor is the segment that is to follow the open one, and Attempts counts all that there have been.
	Successor *Successor `json:"successor,omitempty"`
	Attempts  uint64     `json:"attempts,omitempty"`
	// Swap is one that has been asked for and not yet made.
	Swap *SwapRequest `json:"swap,omitempty"`
	// RollReason, if set, says why the open segment must be replaced even if Swap cannot be made. See [Chain.Roll].
	RollReason string `json:"roll_reason,omitempty"`
	// Superseded are the IDs of the last few swap requests that gave way, so that their retries do not come back.
	Superseded []uint64 `json:"superseded,omitempty"`

	// Trim is the first readable position. TrimTarget is ahead of it while a cursor holds it back,
	// and the policy lets no cursor do so before Overrule. The cursors are not in the chain.
	Trim       batch.Position `json:"trim"`
	TrimTarget batch.Position `json:"trim_target"`
	Overrule   batch.Position `json:"overrule,omitempty"`
	// TrimAsked is the part of TrimTarget that a client has asked for, which outlasts a change of policy.
	TrimAsked batch.Position `json:"trim_asked,omitempty"`

	Policy Policy `json:"policy,omitzero"`
	// Stopwatch measures the ages that the policy goes by. See age.go.
	Stopwatch Stopwatch `json:"stopwatch,omitzero"`
	// Migration is where an operator last asked the older segments to go.
	Migration MigrationTarget `json:"migration,omitzero"`
	// LostTo is the end of the last gap. See loss.go.
	LostTo batch.Position `json:"lost_to,omitempty"`
	// SourceCounts is set in a copy of another log. See source.go.
	SourceCounts SourceCounts `json:"source_counts,omitzero"`

	// Rebuild is drawn anew whenever a rebuild replaces all the segments at once.
	Rebuild uint64 `json:"rebuild,omitempty"`
	// Restores are the IDs of the restores that the log has come through, with the latest last and the others in no order.
	Restores []uint64 `json:"restores,omitempty"`
	// Branches say where it went on after its promotion and after each of those, with the latest last. See branch.go.
	Branches []Branch `json:"branches,omitempty"`
	// Recovery is set from a restore until the log goes on. See restore.go.
	Recovery *Recovery `json:"recovery,omitempty"`
	// TrimPaused is set from a restore until an operator confirms the log, since the restore may have lost a
	// cursor or brought back an older policy. It holds back every trim, as a cursor at the trim point would.
	TrimPaused bool `json:"trim_paused,omitempty"`
	// Inherited are the archives that the log used, or was about to, before its last restore. Another cluster may own it there.
	Inherited []string `json:"inherited,omitempty"`
}

// DefaultSegmentBytes is the size at which a segment rolls, unless its layout says otherwise.
const DefaultSegmentBytes = 512 << 20

// A Layout says what kind of segment the log opens.
type Layout struct {
	Protocol     string `json:"protocol"`
	Replicas     int    `json:"replicas"`
	Stripes      int    `json:"stripes,omitempty"`
	SegmentBytes uint64 `json:"segment_bytes"`
	Pin          Pin    `json:"pin,omitempty"`
	// Witnessed is set if an operator has chosen the commit rule [api.CommitWitnessed]. Earlier releases drop it, and have that rule by default.
	Witnessed bool `json:"witnessed,omitempty"`
	// FastCommit is how they record their own fast rule. It is kept for nodes that go back, and never set anew.
	FastCommit bool `json:"fast_commit,omitempty"`
	// Compress is set if the sequencer compresses batches. It needs cluster version 5.
	Compress bool `json:"compress,omitempty"`
	// Thin is set once an operator has confirmed that sealed segments, too, are to have no more copies than Replicas. It needs cluster version 2.
	Thin bool `json:"thin,omitempty"`
}

// CommitRule names the layout's commit rule at a cluster version, as the API does.
func (l Layout) CommitRule(v version.Version) string {
	if l.Witnessed || v < version.V5 && !l.FastCommit {
		return api.CommitWitnessed
	}
	return api.CommitFast
}

// Codec names the layout's compression, as the API does.
func (l Layout) Codec() string {
	if l.Compress {
		return api.CompressZstd
	}
	return api.CompressNone
}

// A Pin names the nodes that every segment prefers, best first. They are separated by commas, so that layouts can be compared.
type Pin string

// PinTo returns the pin of some nodes.
func PinTo(nodes ...string) Pin { return Pin(strings.Join(nodes, ",")) }

// Nodes returns none for the empty pin.
func (p Pin) Nodes() []string {
	return strings.FieldsFunc(string(p), func(r rune) bool { return r == ',' })
}

// A SwapRequest is stored before anything is sealed, so that whoever finishes the
// handover knows where it was going.
type SwapRequest struct {
	ID     uint64 `json:"id"`
	Layout Layout `json:"layout"`
	// Nodes are preferred for the next segment, and the first as its sequencer.
	Nodes []string `json:"nodes,omitempty"`
	// Pin, in a swap request that is yet to be stored, says whether the log is to be pinned to Nodes or unpinned.
	// If it is nil, the layout takes the pin that the log has.
	Pin *bool `json:"-"`
	// Commit, in a swap request that is yet to be stored, names the commit rule. If it is empty, the layout takes the rule that the log has.
	Commit string `json:"-"`
	// Compress likewise names the codec.
	Compress string `json:"-"`
	By       string `json:"by,omitempty"`
	// Reason is set if the request is not an operator's.
	Reason string `json:"reason,omitempty"`
	// Gap is set if a standby's next segment is to begin after a gap of its source. See source.go.
	Gap *SourceGap `json:"gap,omitempty"`
	// Source, in the request that creates a log, makes that a standby.
	Source *Source `json:"-"`
	// Marked gives that standby a [Branch] for its promotion. It needs cluster version 3.
	Marked bool `json:"-"`
}

// A Segment is a range of positions and the loglet that holds it.
type Segment struct {
	Number uint64 `json:"number"`
	// Attempt tells apart the successors that have had this number. Each replaced the one before it.
	Attempt uint64 `json:"attempt,omitempty"`
	// ID is unique across logs and clusters. Every batch carries it.
	ID    uint64         `json:"id"`
	Start batch.Position `json:"start"`
	// StartTime is the log's time at the end of the previous segment. No entry of this one is earlier.
	StartTime batch.Time `json:"start_time,omitempty"`
	// Fence and Generation are the log's at Start, or at that of a later segment which a restore did not find. They outlive a lost checkpoint.
	Fence      uint64 `json:"fence,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	// End is set once the segment is sealed. The loglet may hold batches beyond
	// it, but nobody ever asks for them. A segment that ends at offset 0 is empty.
	End *batch.Boundary `json:"end,omitempty"`
	// Sealed is when, by the clock of the node that did it. That clock may be wrong, so this is only a hint.
	Sealed time.Time `json:"sealed,omitzero"`
	// Date is a time by which the segment had been sealed, according to a majority of the nodes' clocks.
	// Stamp is the stopwatch's reading then. Both are set soon after the seal, and until then the segment has no age.
	Date  time.Time     `json:"date,omitzero"`
	Stamp time.Duration `json:"stamp,omitempty"`
	// NextCheckpoint is the size of the checkpoint that the next segment begins with, if that is large. It is set with the date.
	NextCheckpoint uint64 `json:"next_checkpoint,omitempty"`

	Placement loglet.Placement `json:"placement"`
	// Whole is set once every copy is known to hold all of the segment. Until
	// then each batch is on a majority, but any one copy may have holes.
	Whole bool `json:"whole,omitempty"`
	// Copies is how many the segment had before it moved to a protocol that chooses their number itself, if that was over three.
	Copies int `json:"copies,omitempty"`
	// Moving is a placement that is being filled, to take over. Nobody reads it.
	Moving *loglet.Placement `json:"moving,omitempty"`
	// Salvager is set while that is being filled for an accepted loss, which repair must leave alone.
	Salvager *Salvager `json:"salvager,omitempty"`
	// Shortened is set if an accepted loss has made it end sooner than the next segment's description may say.
	Shortened bool `json:"shortened,omitempty"`
	// Holes are the positions from the first to the last that were given up inside the segment. A restore forgets them.
	Holes Holes `json:"holes,omitzero"`
	// Salvages counts the times that it has been copied with more fillers. A copy from before the last has entries that were given up.
	Salvages int `json:"salvages,omitempty"`
	// Version counts the revisions of the sealed segment. See [Chain.Revise].
	Version int `json:"version,omitempty"`

	// AcceptedEnd is where an operator lets the open segment end, if no seal can say.
	AcceptedEnd *batch.Boundary `json:"accepted_end,omitempty"`
	// FirstHole is where the first batch is missing, if there is one before that end.
	FirstHole *batch.Boundary `json:"first_hole,omitempty"`
	// Abandoned counts the successors that may have gone on after an accepted loss, and were then given up themselves.
	Abandoned uint64 `json:"abandoned,omitempty"`
	// Contested is set once a successor that was given up has been replaced. No seal can then say where the segment ends.
	Contested bool `json:"contested,omitempty"`
	// Restored is how far the segment is known to go, if a rebuild has not found its successor. For the
	// open segment of a log that is no longer recovering, that is its end. See restore.go.
	Restored *batch.Boundary `json:"restored,omitempty"`
	// Unseen is set in a stand-in for a segment of which a rebuild knows only the number, and which may have had entries.
	Unseen bool `json:"unseen,omitempty"`
	// Sought is set in a sealed segment of which a rebuild has not found every batch. See sought.go.
	Sought bool `json:"sought,omitempty"`
	// Remnant is set in a stand-in if a copy of it was found whose first batch, with the description, is damaged.
	// Nothing says where that begins, so no reader gets it. An accepted loss keeps what is intact of it.
	Remnant *loglet.Placement `json:"remnant,omitempty"`
	// Unproven is what a restore has found besides, and what would be given up with this segment's loss.
	Unproven []Unproven `json:"unproven,omitempty"`

	// Sequencer is the only process that may append, and only in this Incarnation.
	Sequencer   string `json:"sequencer"`
	Incarnation uint64 `json:"incarnation"`
	// Standby keeps the deduplication table warm, and is first to take over.
	Standby string `json:"standby,omitempty"`

	Origin Origin `json:"origin"`
	// Source is set in every segment of a log that was made as a copy of another.
	Source *Source `json:"source,omitempty"`
}

// Open returns the open segment.
func (c *Chain) Open() *Segment { return c.Segments.last }

// Segment returns the segment with a number, or nil if the chain does not have it.
func (c *Chain) Segment(number uint64) *Segment {
	if number < c.First || number-c.First >= uint64(c.Segments.Len()) {
		return nil
	}
	return c.Segments.At(int(number - c.First))
}

// Holding returns the segment that holds a position or, beyond the sealed ones,
// the open segment. The position must not be below the trim point. If it is in a
// gap, the segment is the one that follows.
func (c *Chain) Holding(p batch.Position) *Segment {
	return c.Segments.At(sort.Search(c.Segments.Len()-1, func(i int) bool { return p < c.Segments.At(i).End.Position }))
}

// Empty reports whether the segment was sealed with nothing in it. Its placement
// is then garbage, and remains only as history.
func (s *Segment) Empty() bool { return s.End != nil && s.End.Offset == 0 }

// WroteAll reports whether every position in the segment is known to be one that it gave out itself.
// A restore's stand-in, and the fillers of an accepted loss, may cover those of other segments.
func (s *Segment) WroteAll() bool { return !s.Unplaced() && s.Salvages == 0 }

// Beginning is the boundary before the segment's first batch.
func (s *Segment) Beginning() batch.Boundary {
	return batch.Boundary{Position: s.Start, Time: s.StartTime}
}
