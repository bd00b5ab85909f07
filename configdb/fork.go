package configdb

import (
	"context"
	"fmt"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/replica"
)

// A database in a copy of another's log lacks whatever was written there after the fork, and its clients may have seen those revisions. So it begins with
//
//	opFork | the furthest position that the source is known to have reached (8 bytes)
//
// The source may itself have been forked since, any number of times, and the copy has no trace of that. So the revision after a fork
// depends on the time alone, on a scale that no database outruns, and a later fork is beyond every earlier one.
// No replica has started when the command is appended, so it needs no version of its own. One that does not know it stops there.

// revisionsPerMicrosecond is that scale. It reaches [LargestImport] in the year 2112.
const revisionsPerMicrosecond = 1 << 10

// maxForkedPosition keeps the revisions that a position accounts for from overflowing.
const maxForkedPosition = 1 << 55

// Fork raises the revision of a database in a forked, restored or promoted log beyond all that its
// source can have given out, compacts its history, and empties its list of members.
// It implies [Upgrade]. Call it before any replica starts.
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

// fork applies an opFork. The members are the source's replicas, and this database's own add themselves.
func (m *machine) fork(c *replica.Command[result], reached uint64) {
	m.store.RemoveMembers()
	revision := revisionsPerMicrosecond * min(max(0, c.Time.UnixMicro()), LargestImport/revisionsPerMicrosecond)
	if accounted := beyondPosition(c.Position); revision > max(m.store.Stats().Revision, accounted) {
		m.store.ForkTo(revision, accounted)
	} else { // The log's time stands still, or an operator has put the revision ahead of it.
		m.forkByMargin(c, reached)
	}
}

// forkByMargin passes the revision by a margin. The source may have made a correction, which took its revision as far as its time and position account for.
func (m *machine) forkByMargin(c *replica.Command[result], reached uint64) {
	m.store.Fork(max(0, c.Time.UnixMicro()) + beyondPosition(min(max(c.Position, reached), maxForkedPosition)))
}
