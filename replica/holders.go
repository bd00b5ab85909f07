package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
)

// holders says, by name, how far each other replica has come.
//
// Suppose that the replica which holds most is paused, cut off or slow to restart while the others are at a gap. No delay
// is long enough for it. So one that has said that it is further on is waited for until it says otherwise, and so is one
// that has reported or enrolled lately. Only [Vouch] ends that wait. A replica that is outvoted, or has left, counts as holding nothing.
type holders map[string]uint64

// anywhere is the position of a replica that has not said where it is.
const anywhere = math.MaxUint64

func (h holders) expect(name string) {
	if _, known := h[name]; !known {
		h[name] = anywhere
	}
}

func (h holders) anyBeyond(position uint64) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(h)), func(p uint64) bool { return p > position })
}

// before counts those that are known to be further on than a replica, or as far and with an earlier name.
func (h holders) before(own report) (n int) {
	for name, position := range h {
		if position != anywhere && (position > own.Position || position == own.Position && name < own.Name) {
			n++
		}
	}
	return n
}

func (h holders) unheard() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h)), func(name string) bool { return h[name] != anywhere })
}

func (h holders) heard() map[string]uint64 {
	heard := maps.Clone(h)
	maps.DeleteFunc(heard, func(_ string, position uint64) bool { return position == anywhere })
	return heard
}

// callRoll reads the log from the gap to the tail, and finds out which replicas to expect. The
// words of stuck replicas are there too, so a restart of this one forgets nobody.
func (c *crossing[R]) callRoll() error {
	if !c.config.SingleReplica {
		c.expectAll(c.roll())
	}
	return c.ahead.extend(c.ctx, c.config.Log, func(position uint64, k kind, body []byte) {
		switch {
		case k == kindSaved:
			other, _ := parseMessage[saved](body)
			c.noteSaved(other)
			c.heardVouches.hear(position, other)
		case (k == kindStuck || k == kindReport) && !c.config.SingleReplica:
			if other, ok := parseMessage[stuck](body); ok && other.Name != c.config.Name {
				c.note(k, other)
			}
		}
	})
}

func (c *crossing[R]) noteSaved(s saved) {
	if s.Left != "" {
		c.noteLeft(s.Left)
	}
	if s.Size > 0 {
		c.written = max(c.written, s.Position)
	}
}

func (c *crossing[R]) noteLeft(name string) {
	c.left[name] = c.ahead.next
	delete(c.others, name)
}

var errNoStore = errors.New("the database has snapshots, and this replica has no store: give it theirs, or start a replica that has one")

// lookElsewhere goes by the log and its cursors to find the furthest snapshot that this replica's store may lack.
func (c *crossing[R]) lookElsewhere(held holdings) error {
	cursors, err := c.config.Log.Cursors(c.ctx, "")
	if err != nil {
		return err
	}
	if !c.config.SingleReplica {
		c.cursors = slices.Sorted(maps.Keys(cursors))
	}
	maps.DeleteFunc(cursors, func(name string, _ uint64) bool { return !api.GuardsSnapshots(name) || flagPattern.MatchString(name) })
	if c.config.Snapshots == nil && (len(cursors) > 0 || c.written > 0) {
		return errNoStore
	}
	if c.elsewhere = slices.Max(append(slices.Collect(maps.Values(cursors)), c.written)); c.elsewhere <= held.newest() {
		c.elsewhere = 0
	}
	untouched, err := c.storeIsUntouched(c.ctx, held)
	c.storeLacks = untouched || max(cursors[c.config.Cursor], c.volume.newest.Load().Position) > held.newest()
	return err
}

// note takes in another replica's word.
func (c *crossing[R]) note(k kind, other stuck) {
	switch {
	case c.left[other.Name] > 0:
	case other.Outvoted:
		c.others[other.Name] = 0
	case k == kindStuck || other.Position > c.gap.From:
		c.others[other.Name] = other.Position
	default: // The report is on an old check, and its replica may have gone on.
		c.others.expect(other.Name)
	}
	c.expectAll(other.Unheard)
	c.stores[other.Store] = true
}

// namesakeMark makes a name under which no replica is ever heard.
const namesakeMark = " (a second replica has this name)"

// noteNamesake has all replicas wait if two machines have one name, since they would take one's word for the other's.
// The first word may be the last of this replica's previous life.
func (c *crossing[R]) noteNamesake(other stuck) {
	if c.namesake == other.Incarnation {
		c.others.expect(other.Name + namesakeMark)
	}
	c.namesake = other.Incarnation
}

// notePeer remembers a replica for as long as the check on which it has reported is open. The lock is held for writing.
func (r *Replica[R]) notePeer(other report) {
	if r.left[other.Name] > 0 { // Its last report has landed late.
		return
	} else if other.Name != r.config.Name {
		r.Peers[other.Name] = other.Position
	} else if other.Named && other.Incarnation != r.proposals.proposer && other.Position > r.startTail { // That is no earlier life of this one.
		r.Peers[other.Name+namesakeMark] = other.Position
	}
	r.Checks.forgetClosed(r.Peers)
	r.Checks.forgetClosed(r.left)
}

// rollName is the object in the store that names the replicas as of the last snapshot. A replica that
// starts from it cannot learn the name of one whose later reports are all inside a gap.
const rollName = "replicas"

// rollOf names a cluster's own copy, which a rehearsal that shares the store does not replace.
// A replica without a name writes only that, since a live cluster of 0.2.0 has only the other.
func rollOf(cluster uint64) string { return fmt.Sprintf("%s-%016x", rollName, cluster) }

// roll names this replica and its peers. The caller holds the lock, or follows the log.
func (r *Replica[R]) roll() []string {
	names := slices.Sorted(maps.Keys(r.Peers))
	if !r.config.SingleReplica {
		names = append(names, r.config.Name)
	}
	return names
}

func (r *Replica[R]) writeRoll(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	list, _ := json.Marshal(names)
	if err := r.config.Snapshots.Put(ctx, rollOf(r.lineage.Load().own), bytes.NewReader(list)); err != nil || !r.named {
		return err
	}
	return r.config.Snapshots.Put(ctx, rollName, bytes.NewReader(list))
}

// damagedRoll stands for the names that cannot be read.
const damagedRoll = "(the store's list is damaged)"

// readRoll expects the replicas that the store names, unless this one has seen enough checks since
// to have forgotten any that reported on none.
func (c *crossing[R]) readRoll() error {
	if c.config.Snapshots == nil || c.config.SingleReplica {
		return nil
	}
	enrolled, err := c.enrolments(c.ctx)
	if err != nil {
		return err
	}
	started := map[string]uint64{}
	for _, e := range enrolled {
		if started[e.Name] = max(started[e.Name], e.Position); e.Left {
			c.noteLeft(e.Name)
		}
	}
	c.Checks.forgetClosed(started)
	c.expectAll(slices.Collect(maps.Keys(started)))
	if len(c.Checks) >= openChecks {
		return nil
	}
	l, more := c.lineage.Load(), []string{rollName}
	found, err := c.expectRoll(rollOf(l.own))
	if !found {
		for _, ancestor := range l.ancestors {
			more = append(more, rollOf(ancestor))
		}
	}
	for i := 0; i < len(more) && err == nil; i++ {
		_, err = c.expectRoll(more[i])
	}
	return err
}

func (c *crossing[R]) expectRoll(object string) (found bool, _ error) {
	list, err := c.readObject(c.ctx, object)
	if errors.Is(err, blob.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	names, ok := parseMessage[[]string](list)
	if !ok {
		names = []string{damagedRoll}
	}
	c.expectAll(names)
	return true, nil
}

func (r *Replica[R]) readObject(ctx context.Context, name string) (data []byte, _ error) {
	body, err := r.config.Snapshots.Get(ctx, name)
	if err == nil {
		defer body.Close()
		data, err = io.ReadAll(body)
	}
	if err != nil {
		return nil, fmt.Errorf("read the store's object %q: %w", name, err)
	}
	return data, nil
}

func (c *crossing[R]) expectAll(names []string) {
	for _, name := range names {
		if name != c.config.Name && c.left[name] == 0 {
			c.others.expect(name)
		}
	}
}
