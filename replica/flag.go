package replica

import (
	"context"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/switchyard-log/switchyard/api"
)

// An [enrolment] reaches only those who share its store. The rest go by the log's cursors, which are metadata and so outlive its entries.
//
// A store shows by its cursor. A replica at a gap waits until one with that store has spoken, and so has named those that are enrolled there.
// A replica that is enrolled in no such store raises a flag before its first command: a cursor so far ahead that it holds no trim back.

const (
	// maxFlags bounds what replicas that never return can leave behind. Any more raise commonFlag, for which only an operator can answer.
	maxFlags   = 16
	commonFlag = "replica-0000000000000000"
)

// A flag follows the name of its principal if that may set no other cursors.
var flagPattern = regexp.MustCompile(`\breplica-[0-9a-f]{16}$`)

func flagOf(name string) string { return fmt.Sprintf("replica-%016x", xxhash.Sum64String(name)) }

// beFindable returns once the other replicas would wait for this one even if the log lost all that it has said.
func (r *Replica[R]) beFindable(ctx context.Context) error {
	findable := func() bool {
		return r.flag.Load() != nil || r.enrolled.Load() && api.GuardsSnapshots(r.config.Cursor) || r.config.SingleReplica
	}
	if findable() {
		return nil
	}
	select {
	case r.flagging <- struct{}{}:
		defer func() { <-r.flagging }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if findable() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	return insist(ctx, func() error { return r.raiseFlag(ctx) })
}

func (r *Replica[R]) raiseFlag(ctx context.Context) error {
	raised, err := r.flags(ctx)
	if err != nil {
		return err
	}
	cursor := flagOf(r.config.Name)
	if len(raised) >= maxFlags && raised[cursor] == "" {
		cursor = commonFlag
	}
	if earlier := raised[cursor]; earlier != "" {
		r.flag.Store(&earlier)
		return nil
	}
	err = r.config.Log.SetCursor(ctx, cursor, math.MaxInt64)
	if principal, ok := api.CursorPrincipal(err); ok {
		cursor = principal + "." + cursor
		err = r.config.Log.SetCursor(ctx, cursor, math.MaxInt64)
	}
	if err == nil {
		r.flag.Store(&cursor)
	}
	return err
}

// flags returns the cursor of each flag that is raised.
func (r *Replica[R]) flags(ctx context.Context) (map[string]string, error) {
	cursors, err := r.config.Log.Cursors(ctx, "")
	raised := map[string]string{}
	for cursor := range cursors {
		if flag := flagPattern.FindString(cursor); flag != "" {
			raised[flag] = cursor
		}
	}
	return raised, err
}

// lowerFlag is for a replica that can never return.
func (r *Replica[R]) lowerFlag(ctx context.Context) {
	if cursor := r.flag.Load(); cursor != nil && flagPattern.FindString(*cursor) != commonFlag {
		_ = r.config.Log.DeleteCursor(ctx, *cursor) // One that stays only makes a replica at a gap wait.
	}
}

// unanswered returns the cursors of the stores, and the flags, for which no replica that this one knows of has spoken.
func (c *crossing[R]) unanswered() []string {
	known := map[string]bool{}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(c.others)), slices.Collect(maps.Keys(c.left)), []string{c.config.Name}) {
		known[flagOf(name)] = true
	}
	return slices.DeleteFunc(slices.Clone(c.cursors), func(cursor string) bool {
		if flag := flagPattern.FindString(cursor); flag != "" {
			return known[flag]
		}
		return !api.GuardsSnapshots(cursor) || cursor == c.config.Cursor || c.stores[cursor]
	})
}
