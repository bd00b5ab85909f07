package chain

// An operator may let a restored log go on without giving up what it lacks. Those positions stay
// open for a node or an archive that comes late: see search.go in package recovery. Until they are
// found, trimmed or given up, no copy that may hold them is moved, dropped or set aside.

// Seeks reports whether a restore may yet find more of a sealed segment.
func (c *Chain) Seeks(s *Segment) bool {
	if s.End == nil || s.Empty() {
		return false
	}
	lacking := s.Sought || s.Unplaced() && s.AcceptedEnd == nil
	return lacking && s.End.Position > c.Trim || c.StandInAfter(s) != nil
}

// Seeking reports whether the chain [Chain.Seeks] any of its segments. It calls breathe for each.
func (c *Chain) Seeking(breathe func(int)) bool {
	if len(c.Restores) == 0 {
		return false
	}
	for s := range c.Segments.All() {
		if breathe(int(s.Number-c.First) + 1); c.Seeks(s) {
			return true
		}
	}
	return false
}

// StandInAfter returns the stand-in that adjoins a sealed segment, unless that is trimmed or given up.
// The segment then ends at its commit point, and its copies may have the stand-in's first positions.
func (c *Chain) StandInAfter(s *Segment) *Segment {
	if now := c.Segment(s.Number); now == nil || now.End == nil || s.Restored == nil {
		return nil
	}
	next := c.NextWritten(s)
	if !next.Unplaced() || next.Start > s.End.Position || next.AcceptedEnd != nil || next.End != nil && next.End.Position <= c.Trim {
		return nil
	}
	return next
}
