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
	"github.com/switchyard-log/switchyard/blob"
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
		return r.flag.Load() != nil || r.foundByStore() || r.config.SingleReplica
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

func (r *Replica[R]) foundByStore() bool {
	return r.enrolled.Load() && api.GuardsSnapshots(r.config.Cursor) && !r.apart.Load()
}

// lookForPeers finds out whether a store with the usual cursor is really the others', which a mistyped URL or a volume that is not mounted is not.
// It reports whether that is settled. The store's list counts only at the start, since this replica may write it later.
func (r *Replica[R]) lookForPeers(ctx context.Context, starting bool) (shared bool) {
	if r.config.Cursor != api.SnapshotsCursor || r.config.SingleReplica {
		return true
	}
	r.mu.RLock()
	alone := len(r.Peers) == 0
	r.mu.RUnlock()
	if alone && !starting || !r.enrolled.Load() {
		return false
	}
	ctx = blob.WithPatience(ctx, restartPatience)
	var names []string
	if starting {
		for _, object := range []string{rollName, rollOf(r.lineage.Load().own)} {
			list, _ := r.readObject(ctx, object) // Whatever fails here only costs a flag.
			listed, _ := parseMessage[[]string](list)
			names = append(names, listed...)
		}
	}
	enrolled, _ := r.enrolments(ctx)
	for _, e := range enrolled {
		names = append(names, e.Name)
	}
	shared = slices.ContainsFunc(names, func(name string) bool { return name != r.config.Name })
	r.apart.Store(!shared && !alone)
	return shared
}

// dropNeedlessFlag lowers the flag once the store has taken its place.
func (r *Replica[R]) dropNeedlessFlag() {
	if r.flag.Load() != nil && r.foundByStore() {
		r.flagging <- struct{}{}
		defer func() { <-r.flagging }()
		r.lowerFlag(r.ctx)
	}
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

func (r *Replica[R]) lowerFlag(ctx context.Context) {
	if cursor := r.flag.Swap(nil); cursor != nil && flagPattern.FindString(*cursor) != commonFlag {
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
