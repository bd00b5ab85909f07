package virtuallog

import (
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A Log is one log, as one node sees it.
type Log struct {
	// Chain is the newest that this node has heard of, and Changed says when it is replaced.
	Chain   *chain.Chain
	Changed loop.Signal
	// Opened is when this node heard of the open segment.
	Opened  time.Time
	Deleted bool
	// StandIn is a successor whose begin has failed, and which answers tail checks in place of the open segment's sequencer.
	StandIn *chain.Segment

	logs *Logs
	// commitPoint is how much of the open segment is known to be committed.
	commitPoint batch.Boundary
	growth      growth
	// behind counts the slots that followers read far from the tail. One that reads everything has them all.
	behind    int
	advanced  loop.Signal
	poll      *loop.Task
	following following
	// invited is a successor that is taking over, and whose begin is not known to have committed.
	invited *chain.Segment
	// uninvited is set once that one has failed an append.
	uninvited bool
	// asking is the question whether the successor has taken over.
	asking *loop.Task

	// The open segment's sequencer has been failing this node between these times.
	troubleFrom, troubleTo time.Time
	service                service
	// nextInquiry is when this node may next ask whether that is because the log has moved.
	nextInquiry time.Time
	// paced is when [Log.Pace] was last called.
	paced time.Time
	// used is when this node last saw a sign that the log has callers.
	used time.Time
	heat heat
	// stirred is the last [Log.Stir], or zero if the log is not among [Logs.Awake].
	stirred time.Time

	// The store has been asked about the log so many times, and last answered that one of them.
	asked, answered uint64
	refresh         *loop.Task
	refreshed       loop.Signal
}

// Name is the log's name.
func (l *Log) Name() string { return l.Chain.Name }

// Update changes the log's chain. See [metastore.Store.Update].
func (l *Log) Update(t *loop.Task, edit func(*chain.Chain) (*chain.Change, error)) error {
	_, err := l.logs.Store.Update(t, l.Name(), l.Chain.ID, edit)
	return err
}

// Refresh waits until the log is as the store had it at some time during the call.
// However many wait, the node asks at most once in every timeouts.StaleChain.
func (l *Log) Refresh(t *loop.Task) error {
	return t.Within(storeTimeout, func(t *loop.Task) error {
		for needed := l.asked + 1; l.answered < needed && !l.Deleted; l.refreshed.Wait(t) {
			l.recheckChain()
		}
		return nil
	})
}

// Gone is the error for a call on a log that is Deleted. While nodes are silent, one round of a
// rebuild may give the name to another log and the next give it back, so that is not yet a deletion.
func (l *Log) Gone() error {
	if l.Chain.Recovering() && l.logs.Store.Chain(l.Name()) != nil {
		return api.Errorf(api.Error_UNKNOWN, "the restore has found another log named %q", l.Name())
	}
	return metastore.NoSuchLog(l.Name())
}

// CommitPoint is the last boundary of the open segment that this node knows to be committed.
func (l *Log) CommitPoint() batch.Boundary { return l.commitPoint }

// Publish takes note of a commit point that the sequencer of the segment with that ID gave out.
func (l *Log) Publish(segment uint64, commitPoint batch.Boundary) {
	if segment == l.Chain.Open().ID && commitPoint.Offset > l.commitPoint.Offset {
		if commitPoint.Position > l.commitPoint.Position {
			l.NoteUse()
			l.heat.add(l.used)
		}
		l.commitPoint = commitPoint
		l.measureGrowth()
		l.Progress()
		l.advanced.Broadcast()
	}
}

// Keep copies batches of the segment with that ID into the node's cache. The caller has checked them.
func (l *Log) Keep(segment uint64, batches ...batch.Batch) {
	for _, b := range batches {
		if l.logs.cache.has(segment, b.Start().Offset) {
			continue
		}
		if p, err := pack(b); err == nil { // Otherwise whoever reads the batch gets the error.
			l.logs.cache.add(segment, p, loglet.Follow)
			p.Buffer.Release()
		}
	}
}

// NoteUse notes that the log has a caller, at this node or another.
func (l *Log) NoteUse() {
	l.used = l.logs.Now()
	l.stir(l.used)
}

// InUse reports whether the log has lately taken an entry or kept a caller waiting, as far as this node knows.
func (l *Log) InUse() bool { return l.logs.Since(l.used) < timeouts.Read }

// Progress notes that the sequencer has served this node.
func (l *Log) Progress() { l.troubleFrom = time.Time{} }

// Trouble notes that it has not.
func (l *Log) Trouble() {
	if l.Troubled() == 0 {
		l.troubleFrom = l.logs.Now().Add(-time.Nanosecond)
	}
	l.troubleTo = l.logs.Now()
	l.NoteUse()
	if l.Troubled() > timeouts.StaleChain && !l.troubleTo.Before(l.nextInquiry) {
		l.nextInquiry = l.troubleTo.Add(l.Pace(timeouts.StaleChain) - timeouts.StaleChain) // Both pause for that long by themselves.
		l.recheckChain()
		l.askSuccessor()
	}
}

// Troubled is how long the sequencer has been failing this node, if it still is.
func (l *Log) Troubled() time.Duration {
	if l.troubleFrom.IsZero() || l.logs.Since(l.troubleTo) > timeouts.Read {
		return 0
	}
	return l.troubleTo.Sub(l.troubleFrom)
}

// recheckChain rereads the chain in the background, in case the watch is behind.
func (l *Log) recheckChain() {
	if !l.refresh.Running() {
		l.refresh = l.logs.Go(func(t *loop.Task) {
			l.asked++
			if _, err := l.logs.Store.Refresh(t, l.Name()); err == nil { // If the trouble lasts, so does the rechecking.
				l.answered = l.asked
				l.refreshed.Broadcast()
			}
			t.Sleep(timeouts.StaleChain)
			t.Soon(l.refreshed.Broadcast)
		})
	}
}

// awaitMore waits until more is committed or the chain changes. However many
// readers wait, the node has one question out to the sequencer.
func (l *Log) awaitMore(t *loop.Task) error {
	l.Poll()
	return l.awaitNews(t)
}

// awaitNews is awaitMore for a caller that has seen to it that the sequencer will answer.
func (l *Log) awaitNews(t *loop.Task) error {
	if l.Deleted {
		return l.Gone()
	}
	l.advanced.Wait(t)
	return l.checkFollowing()
}

func (l *Log) checkFollowing() error {
	if l.Troubled() > timeouts.Read {
		return api.Errorf(api.Error_UNKNOWN, "this node cannot follow the sequencer of log %q", l.Name())
	}
	return nil
}

// Poll asks the sequencer for a later commit point, unless this node is doing so already.
func (l *Log) Poll() {
	if f := &l.following; !l.Deleted && !l.poll.Running() && !(f.watch.Running() && f.watched == loglet.AllSlots) {
		l.poll = l.logs.Go(func(t *loop.Task) { l.askCommitPoint(t, 0) })
	}
}

func (l *Log) askCommitPoint(t *loop.Task, slots loglet.Slots) {
	defer l.advanced.Broadcast()
	open := l.Chain.Open().ID
	commitPoint, err := l.logs.source.CommitPoint(t, l, l.commitPoint.Offset, slots)
	if err != nil {
		l.Trouble()
		t.Sleep(l.Pace(min(time.Millisecond+l.Troubled()/2, 200*time.Millisecond)))
		return
	}
	l.Progress()
	l.Publish(open, commitPoint)
}

// Seal seals a segment's loglet and returns an end for it. It is only a
// proposal: another sealer may find another, and the chain decides between them.
//
// An end below a commit point that this node has seen is refused, whatever the loglet says:
// a disk has lost something unnoticed, and a replica that was not heard may still have it.
func (l *Log) Seal(t *loop.Task, s *chain.Segment) (batch.Boundary, error) {
	end, err := l.seal(t, s)
	if err == nil && s.ID == l.Chain.Open().ID && end.Offset < l.commitPoint.Offset {
		return batch.Boundary{}, fmt.Errorf("the seal found %d batches, but %d were committed: a replica has lost some", end.Offset, l.commitPoint.Offset)
	}
	return end, err
}

func (l *Log) seal(t *loop.Task, s *chain.Segment) (batch.Boundary, error) {
	protocol, err := l.logs.Protocols.Loglet(s.Placement.Protocol)
	if err != nil {
		return batch.Boundary{}, err
	}
	var (
		tail  loglet.Offset
		early *loop.Future[batch.Boundary]
	)
	if teller, ok := protocol.(tailTeller); ok {
		tail, err = teller.SealAndTell(t, s.Placement, func(tail loglet.Offset) {
			early = loop.Spawn(t, func(t *loop.Task) (batch.Boundary, error) { return l.boundaryAt(t, s, tail) })
		})
	} else {
		tail, err = protocol.Seal(t, s.Placement)
	}
	if err != nil {
		return s.Beginning(), err
	}
	if early != nil {
		if end, err := early.Wait(t); err == nil {
			return end, nil
		}
	}
	return l.boundaryAt(t, s, tail)
}

// A tailTeller is a loglet that knows a seal's tail before that is durable. Appends wait for the seal, so the last batch is read meanwhile.
type tailTeller interface {
	SealAndTell(t *loop.Task, p loglet.Placement, tell func(tail loglet.Offset)) (loglet.Offset, error)
}

// boundaryAt returns the boundary after so many batches of a segment. The standby of a quiet log has it already.
func (l *Log) boundaryAt(t *loop.Task, s *chain.Segment, tail loglet.Offset) (batch.Boundary, error) {
	switch {
	case tail == 0:
		return s.Beginning(), nil
	case s.ID == l.Chain.Open().ID && tail == l.commitPoint.Offset:
		return l.commitPoint, nil
	}
	last, err := l.logs.ReadSegment(t, s, loglet.Range{From: tail - 1, To: tail, Limit: 1})
	if err != nil {
		return batch.Boundary{}, fmt.Errorf("reading the last batch: %w", err)
	}
	return last[0].End(), nil
}
