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

// maxForkedPosition keeps the revisions that a position accounts for from overflowing.
const maxForkedPosition = 1 << 55

// Fork raises the revision of a database in a forked, restored or promoted log beyond all that its
// source can have given out, and compacts its history. It implies [Upgrade]. Call it before any replica starts.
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

// fork applies an opFork. The source may have made a correction, which took its revision as far as its time and position account for.
func (m *machine) fork(c *replica.Command[result], reached uint64) {
	m.store.Fork(max(0, c.Time.UnixMicro()) + beyondPosition(min(max(c.Position, reached), maxForkedPosition)))
}
