package chain

import "github.com/switchyard-log/switchyard/internal/storage/batch"

// A Source is the log of which this one was made as a copy. Each segment passes it to the next, and has it in its description.
type Source struct {
	Cluster string `json:"cluster"`
	Log     string `json:"log"`
	ID      uint64 `json:"id"`
	// Start is the copy's first position.
	Start batch.Position `json:"start,omitempty"`
	// Follows tells copiers to leave the promotion to an operator.
	Follows bool `json:"follows,omitempty"`
	// Endpoints lead to the source's cluster, and are separated by commas. They need cluster version 4.
	Endpoints string `json:"endpoints,omitempty"`
	// Left is where the log left its source, if it had when the segment began. It outlives a lost checkpoint.
	Left *batch.Position `json:"left,omitempty"`
	// When the segment began, the copied entries ended at CopiedTo, and the last was from the source's segment with the ID
	// CopiedFrom. That checks a reader of the source who resumes there after the entry itself has been trimmed.
	CopiedTo   batch.Position `json:"copied_to,omitempty"`
	CopiedFrom uint64         `json:"copied_from,omitempty"`
}

// SourceCounts are about the highest generation and epoch that a copy has heard of from its source. They are
// stored before the copy takes in any that is much higher, so they outlive the loss of all its segments.
type SourceCounts struct {
	Generation uint64 `json:"generation,omitempty"`
	Epoch      uint64 `json:"epoch,omitempty"`
}

// RaiseSourceCounts returns nil if neither count would rise.
func (c *Chain) RaiseSourceCounts(to SourceCounts) *Change {
	change := &Change{Head: c.Head}
	change.Head.SourceCounts = SourceCounts{max(c.SourceCounts.Generation, to.Generation), max(c.SourceCounts.Epoch, to.Epoch)}
	if change.Head.SourceCounts == c.SourceCounts {
		return nil
	}
	return change
}

// Report returns the counts as a copier would have reported them.
func (s SourceCounts) Report() batch.Report {
	return batch.Report{Generation: s.Generation, Epoch: s.Epoch}
}

// A SourceGap is positions that a standby skips, because its source has lost them. The standby's sequencer
// has decided on the gap before any swap request carries it, and from then on keeps the tail at From.
type SourceGap struct {
	From batch.Position `json:"from"`
	To   batch.Position `json:"to"`
}

// FirstPosition is where the log began. It is above zero only in a copy of a log that had been trimmed.
func (c *Chain) FirstPosition() batch.Position {
	if source := c.Open().Source; source != nil {
		return source.Start
	}
	return 0
}

// Left is where the log left its source, if the open segment records that.
func (c *Chain) Left() *batch.Position {
	if source := c.Open().Source; source != nil {
		return source.Left
	}
	return nil
}

// passSource completes the segment that follows the open one, which ends at a position.
func (c *Chain) passSource(next *Segment, end batch.Position) {
	switch next.Source = c.Open().Source; {
	case next.Source == nil || next.Source.Left != nil:
	case next.Start > end: // The log has lost its own end, and perhaps a promotion with it. It is no prefix of its source any more.
		next.Source = next.Source.LeftAt(end)
	case c.Swap != nil && c.Swap.Gap != nil && c.Swap.Gap.From == end:
		next.Start = c.Swap.Gap.To
	}
}

// LeftAt returns the source as it is once the log has left it.
func (s Source) LeftAt(p batch.Position) *Source {
	s.Left = &p
	return &s
}
