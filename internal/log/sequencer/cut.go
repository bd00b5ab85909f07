package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/flow/window"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// cutSoon has the next batch cut when the window allows, and after whatever else has already arrived.
func (s *Sequencer) cutSoon() {
	if delay := s.cutDelay(); delay != window.UntilAnswered {
		s.nextCut.Set(s.host.Loop, delay, s.onNextCut)
	}
}

// cutNext cuts half of the queue, and at least one batch. So the first batches of a backlog are on their way to the disks while the
// rest is decided, and the loop's other work comes in between. A fixed share for each turn would not do: on a busy
// node a turn takes milliseconds, in which more than that share arrives, and the backlog would never drain.
func (s *Sequencer) cutNext() {
	for rest := s.queuedBytes / 2; s.cutDelay() == 0; {
		if s.cut(nil); s.queuedBytes <= rest {
			break
		}
	}
	s.cutSoon()
}

func (s *Sequencer) cutDelay() time.Duration {
	// If the last attempt committed nothing, its batches may still be queued on a saturated
	// link. Another window of them would make this one stall too, and so on for ever.
	mayAppend := s.is(Open) || s.is(Beginning) && !s.Segment.Origin.Retry
	// During a vote nothing follows the begin. A loglet may store with it that the begin has committed, which a restore would believe.
	if !mayAppend || s.draft == nil || len(s.queue) == 0 || s.Voting() && s.flights.Len() > 0 {
		return window.UntilAnswered
	}
	queued := s.queuedBytes
	if s.window.MinSpacing = minBatchSpacing; s.host.Busy() {
		s.window.MinSpacing = busyBatchSpacing
	} else if queued >= len(s.queue)*gatheredBytes {
		queued = max(queued, api.CoalesceBytes) // It counts as a full batch, which waits only for room in the window.
	}
	if s.importing() {
		return s.importDelay()
	}
	return s.window.Delay(s.host.Now(), queued)
}

// maxLatency is how long a full window may take to commit. It leaves room to open however slow the loglet is without a queue.
func (s *Sequencer) maxLatency() time.Duration {
	return max(timeouts.Queueing+s.host.peers.CommitTime(), 3*s.window.Unqueued()/2)
}

// cut decides appends until the batch is full, and sends it. It is sent even if
// it is empty: its commit is what proves the answers, such as "that is a
// duplicate", to be those of a sequencer that has not been replaced. A log with a quota, and a
// standby log, have [Sequencer.answerUnwritten] for that.
func (s *Sequencer) cut(description []byte) {
	now := s.host.Now()
	room := s.prepareDraft(now)
	ticked := s.addTick(now, room)
	whole, used := s.decideQueued(len(description))
	if used == 0 && s.mayLeaveUnwritten(now) {
		s.records = s.records[:0] // The tick waits for the next batch.
		s.answerUnwritten(whole)
		return
	}
	if ticked != 0 {
		s.lastTick, s.longestCommit = s.lastTick.Add(ticked), 0
	}
	for _, sub := range s.queue[:whole] {
		s.decided.Push(sub)
	}
	s.queue = slices.Delete(s.queue, 0, whole)
	s.send(batch.Prepare(description, s.records), whole)
	clear(s.records)
	s.records = s.records[:0]
}

// prepareDraft tells the draft the rules for one batch, and returns the room that the node has for the table.
func (s *Sequencer) prepareDraft(now time.Time) (room dedup.Room) {
	d := s.draft
	d.Ceiling, room = s.host.ceiling(s.log.Name(), s.dedupState, now)
	d.IsCopy, d.Branch, d.Admit = s.Segment.Source != nil, s.log.Chain.ID, s.admitter(now)
	d.AdminsOnly = s.log.Chain.Policy.AdminsOnly
	if s.host.logs.Store.ClusterVersion() >= version.V5 {
		room.AfterLapse, room.Settled = true, min(room.Settled, s.host.limits.Settled)
	} else {
		room.Settled = 0
	}
	d.AfterLapse = room.AfterLapse
	return room
}

// addTick begins the batch with a tick if one is due, and returns the time that it covers.
func (s *Sequencer) addTick(now time.Time, room dedup.Room) time.Duration {
	if since := s.host.peers.RunningSince(); since.After(s.lastTick) {
		s.lastTick = since // A retry has had no chance while this node was paused.
	}
	elapsed := now.Sub(s.lastTick).Truncate(dedup.TickEvery)
	if elapsed == 0 && !s.dedupState.table.NeedsTick(room) {
		return 0
	}
	tick := room.Tell(dedup.Tick(max(elapsed, 0), max(s.longestCommit, s.window.Age(now)), s.limits()))
	s.records = append(s.records, tick)
	return elapsed
}

// limits are those that the deduplication table should have, by the log's policy.
func (s *Sequencer) limits() dedup.Limits {
	limits, policy := s.dedupState.table.Limits(), s.log.Chain.Policy
	limits.Window = cmp.Or(policy.DedupWindow, s.host.limits.Window)
	limits.Bytes = cmp.Or(int(policy.DedupBytes), s.host.limits.Bytes)
	return limits
}

// decideQueued decides the queue's records in order until the batch is full, given the bytes that the batch has already.
// It returns how many submissions now have all their answers, and the bytes that the batch then has.
func (s *Sequencer) decideQueued(used int) (whole, _ int) {
	left := cutRecords
	for _, sub := range s.queue {
		s.draft.Prefetch(sub.records[:min(len(sub.records), left)])
		for ; len(sub.records) > 0; left-- {
			if left == 0 || !s.fits(&sub.records[0], used) {
				return whole, used
			}
			used += s.decideFirst(sub)
		}
		whole++
	}
	return whole, used
}

// fits reports whether a record may join a batch that has so many bytes.
func (s *Sequencer) fits(r *batch.Record, used int) bool {
	return (used == 0 || used+r.MaxSize() <= api.CoalesceBytes) && (!s.draft.IsCopy || s.sharesTime(r))
}

// decideFirst answers a submission's first undecided record, and returns the bytes that it adds to the batch.
func (s *Sequencer) decideFirst(sub *submission) int {
	r := &sub.records[0]
	sub.records, sub.bytes, s.queuedBytes = sub.records[1:], sub.bytes-r.MaxSize(), s.queuedBytes-r.MaxSize()
	answer, fresh := s.draft.Decide(r)
	sub.answers = append(sub.answers, answer)
	if r.Verdict == batch.SourceReport && !answer.Failed() {
		s.complete = max(s.complete, r.Report().Complete)
	}
	if !fresh {
		return 0
	}
	s.records = append(s.records, *r)
	return r.MaxSize()
}
