package configdb

import (
	"context"
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb/internal/mvcc"
	"github.com/switchyard-log/switchyard/replica"
)

// A database in a copy of another's log lacks whatever was written there after the fork, and its clients may have seen those revisions. So it begins with
//
//	opFork | the furthest position that the source is known to have reached (8 bytes)
//
// The source may itself have been forked since, any number of times, and the copy has no trace of that. So the revision after a fork
// depends on the time alone, on a scale that no database outruns, and a later fork is beyond every earlier one.
// From then on a correction goes by that scale too. By its position it would be days ahead, once a lost end has moved the positions on.
// A replica that does not know the command stops there, and refuses later snapshots by their version.

// revisionsPerMicrosecond is that scale. It reaches [LargestImport] in the year 2112.
const revisionsPerMicrosecond = 1 << 10

// maxForkedPosition keeps the revisions that a position accounts for from overflowing.
const maxForkedPosition = 1 << 55

// Fork raises the revision of a database in a forked, restored or promoted log beyond all that its
// source can have given out, compacts its history, and empties its list of members.
// It implies [Upgrade]. No replica starts in such a log until then. It keeps every key, and may be repeated.
func Fork(ctx context.Context, log *client.Log) error {
	bounds, err := log.Bounds(ctx)
	if err != nil {
		return err
	} else if bounds.Copy == nil {
		return fmt.Errorf("log %q is not a copy of another", log.Name())
	}
	log = log.Only(bounds.LogId)
	if err := Upgrade(ctx, log); err != nil {
		return err
	}
	_, err = replica.Submit(ctx, log, appendNumbers([]byte{byte(opFork)}, bounds.Copy.Report.GetTail()))
	return err
}

// Forked makes the machine a [replica.ForkKeeper]. A fork counts as a correction. Any other
// correction in a copy that was not forked brings a fork with it: see [machine.DoubtInFork].
// An opForkByMargin leaves the version as it was, and has leaps count from a revision as an import does.
func (m *machine) Forked(promotedAt uint64) bool {
	return m.store.LastCorrection().Position > promotedAt && (m.store.Version() >= mvcc.ForkedVersion || m.store.Imported())
}

// fork applies an opFork. The members are the source's replicas, and this database's own add themselves.
func (m *machine) fork(c *replica.Command[result], reached uint64) {
	m.store.RemoveMembers()
	m.store.RaiseVersion(mvcc.ForkedVersion)
	if !m.aimAtTime(c.Time, c.Position) {
		m.forkByMargin(c, reached)
		return
	}
	m.store.Reached(c.Position + 1)
	m.store.Leap(0, beyondPosition(c.Position))
	m.store.Corrected()
}

// forkAgain applies an opFork without its number, which stands in for one that was left out.
// The correction has given the keys behind that one lower revisions than they had, so every key moves.
func (m *machine) forkAgain(c *replica.Command[result]) {
	m.fork(c, 0)
	m.store.MoveAll(beyondPosition(c.Position))
}

// aimAtTime has a forked database's leap beyond a position end at the revision of a time.
// It cannot if the log's time stands still, or an operator has put the revision ahead of it.
func (m *machine) aimAtTime(at time.Time, position uint64) bool {
	revision := revisionsPerMicrosecond * min(max(0, at.UnixMicro()), LargestImport/revisionsPerMicrosecond)
	if m.store.Version() < mvcc.ForkedVersion || revision <= max(m.store.Stats().Revision, beyondPosition(position)) {
		return false
	}
	m.store.CountFrom(revision - beyondPosition(position))
	return true
}

// forkByMargin passes the revision by a margin. The source may have made a correction, which took its revision as far as its time and position account for.
func (m *machine) forkByMargin(c *replica.Command[result], reached uint64) {
	m.store.Fork(max(0, c.Time.UnixMicro()) + beyondPosition(min(max(c.Position, reached), maxForkedPosition)))
}
