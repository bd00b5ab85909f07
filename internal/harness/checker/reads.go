package checker

// checkReads checks that each read is consecutive, and ends where it should or
// for a reason that is true.
func (c *checker) checkReads() {
	next := make([]uint64, len(c.Reads))
	positions := make([][]uint64, len(c.Reads))
	for i, r := range c.Reads {
		positions[i] = r.Positions
		if next[i] = nowhere; r.HasFrom {
			next[i] = r.From
		}
	}
	for _, got := range c.chunks.all() {
		r := c.Reads[got.Read]
		if r.Tags != nil {
			positions[got.Read] = c.checkFiltered(got, r.Tags, positions[got.Read])
		} else {
			c.report.EntriesRead += got.Count
		}
		if want := next[got.Read]; want == nowhere && (r.HasSince || r.HasLast) {
			c.checkStart(got.Read, r, got.At, got.Position)
		} else if want == nowhere {
			c.checkTrimPoint("a read", got.At, got.Position)
		} else if got.Position != want {
			c.fail(NoGaps, got.At, "read %d went on at position %d instead of %d", got.Read, got.Position, want)
		}
		next[got.Read] = got.Position + got.Count
		if to := r.end(); next[got.Read] > to {
			c.fail(ReadsFinish, got.At, "read %d went past its end at %d, to %d", got.Read, to, next[got.Read])
		}
	}
	for i, r := range c.Reads {
		c.checkReadEnd(ReadID(i), r, next[i])
	}
}

// checkReadEnd checks how a read ended, when next was the position due.
func (c *checker) checkReadEnd(id ReadID, r read, next uint64) {
	if next == nowhere && r.Code == ok && (r.HasSince || r.HasLast || r.HasLimit && r.Limit == 0) {
		c.checkEmpty(id, r)
		return
	}
	if next == nowhere {
		// It got nothing, and may have started anywhere up to here.
		next = min(c.trimAsked(r.Ended), c.tail)
		if r.Code == trimmed {
			next = 0
		} else if r.Code == ok && !r.Follow && c.knownBeyond(next) >= r.Began {
			return
		}
	}
	switch {
	case r.Ended == never:
		c.fail(ReadsFinish, r.Began, "read %d never got past position %d; the tail is %d", id, next, c.tail)
	case r.Code == ok && next >= r.end(), r.Code == unknown, r.Code == refused:
	case r.Code == ok && r.Follow:
		c.fail(ReadsFinish, r.Ended, "read %d was to follow the log, and stopped at position %d", id, next)
	case r.Code == ok:
		c.checkTail("the end of a read", r.Began, next)
	case r.Code == pastTail && r.Value < next:
		c.checkTail("a read that was past the tail", r.Began, r.Value)
	case r.Code == trimmed && r.Value > next:
		c.checkTrimPoint("a read", r.Ended, r.Value)
	default:
		c.fail(HonestErrors, r.Ended, "read %d failed at position %d with %v %d", id, next, r.Code, r.Value)
	}
}
