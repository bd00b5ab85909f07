package sequencer

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/metering"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// The sequencer enforces a log's quotas, because only it can tell a new append from the retry of one that has landed. Package metering does the counting.

// meter is nil if the log has no quota, while the disks have ample room.
func (s *Sequencer) meter() *metering.Meter { return s.host.Quotas.Meter(s.log) }

// admitter returns the [dedup.Draft.Admit] for one batch.
func (s *Sequencer) admitter(now time.Time) func(batch.Record) uint64 {
	s.host.Quotas.ReviewDisks()
	m := s.meter()
	if m == nil {
		return nil
	}
	return func(r batch.Record) uint64 { return uint64(m.Admit(now, &r)) }
}

// measure tells the meter how large the segment is with the batches in flight. The checkpoint
// does not count until the segment is sealed, or a log could be over its quota with nothing left to trim.
func (s *Sequencer) measure() {
	if m := s.meter(); m != nil {
		to, checkpoint := s.next, s.checkpointBytes-uint64(len(s.unwritten))
		to.Bytes, to.Offset = to.Bytes+uint64(s.stagedBytes), to.Offset+loglet.Offset(s.staged.Len())
		to.Bytes -= min(to.Bytes, checkpoint)
		to.Offset -= min(to.Offset, loglet.Offset(checkpoint/partBytes))
		m.Measure(s.Segment, s.Segment.Footprint(to))
	}
}

// measurePredecessor tells the meter where the last segment has ended, which the log's own chain says only once the begin has committed.
func (s *Sequencer) measurePredecessor(c *chain.Chain) {
	if m, last := s.meter(), c.Segment(s.Segment.Number-1); m != nil && last != nil && last.End != nil {
		m.Measure(last, last.Footprint(*last.End))
	}
}

// startMetering is called when a log gets its first quota.
func (h *Host) startMetering(log *virtuallog.Log) {
	for _, s := range []*Sequencer{h.Sequencer(log), h.Successor(log)} {
		if s != nil && s.appender != nil {
			s.measure()
		}
	}
}

// HasStoredQuota reports whether a quota limits the bytes that the log stores.
func (s *Sequencer) HasStoredQuota() bool { return s.meter().SegmentLimit() > 0 }

// fillsQuota reports whether the segment takes all that it may of a quota at a boundary.
func (s *Sequencer) fillsQuota(e batch.Boundary) bool {
	limit := s.meter().SegmentLimit()
	return limit > 0 && s.Segment.Footprint(e) >= max(limit, 64<<10, 4*(s.descriptionBytes+s.checkpointBytes))
}

// mayLeaveUnwritten reports whether a cut that has no record to write may do without a batch.
func (s *Sequencer) mayLeaveUnwritten(now time.Time) bool {
	return s.is(Open) && (s.draft.Admit != nil || s.importing()) && !s.tableNeedsTick(now, s.lastTick)
}

// tableNeedsTick reports whether the cut that is being made must be written although it has only a tick.
//
// Only a tick moves the table's clock and its limits. A full table refuses the very appends that would carry one, so
// it would stay full for good. A tick takes a block of each disk, so these are spaced: a table empties after about 64 of them.
// The time after a segment's last tick is not counted. So in a young segment they come sooner, and a fifth of its life counts however short that is.
func (s *Sequencer) tableNeedsTick(now, lastTick time.Time) bool {
	limits, elapsed := s.limits(), now.Sub(lastTick)
	spacing := time.Second
	if limits == s.dedupState.table.Limits() {
		spacing = max(spacing, limits.Window/64)
	}
	return !s.TableFull.Before(now) && elapsed >= min(spacing, max(100*time.Millisecond, 4*lastTick.Sub(s.log.Opened)))
}

// answerUnwritten answers the first submissions in the queue, which have been decided and have nothing to write.
//
// An empty batch would take a block of each disk, so a tenant's retries or a copier's reports alone could fill them. A tail check
// proves as well that the sequencer has not been replaced. It waits for the batches in flight, since the answers may rest on those.
func (s *Sequencer) answerUnwritten(count int) {
	s.log.Stir()
	decided := slices.Clone(s.queue[:count])
	s.queue = slices.Delete(s.queue, 0, count)
	for _, sub := range decided {
		reply := sub.reply
		sub.reply = func(answers []dedup.Answer, err error) {
			if err != nil {
				reply(nil, err)
			} else {
				s.checkTail(func(_ *Tail, err error) { reply(answers, err) })
			}
		}
		if flights := s.flights.Items(); len(flights) == 0 {
			sub.reply(sub.answers, nil)
		} else {
			s.decided.Push(sub)
			flights[len(flights)-1].completes++
		}
	}
}
