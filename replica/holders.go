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
// that has a [Config.Name] and has reported lately. Only [Vouch] ends that wait. An outvoted replica counts as holding nothing.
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
	return c.ahead.extend(c.ctx, c.config.Log, func(_ uint64, k kind, body []byte) {
		switch {
		case k == kindSaved:
			other, _ := parseMessage[saved](body)
			c.noteWritten(other)
		case (k == kindStuck || k == kindReport) && !c.config.SingleReplica:
			// A replica without a name may have reported long before the loss, and will not come back under that one.
			if other, ok := parseMessage[stuck](body); ok && other.Name != c.config.Name && (other.Named || other.Since > 0) {
				c.note(k, other)
			}
		}
	})
}

func (c *crossing[R]) noteWritten(s saved) {
	if s.Size > 0 {
		c.written = max(c.written, s.Position)
	}
}

var errNoStore = errors.New("the database has snapshots, and this replica has no store: give it theirs, or start a replica that has one")

// lookElsewhere goes by the log and its cursors to find the furthest snapshot that this replica's store may lack.
func (c *crossing[R]) lookElsewhere(held holdings) error {
	cursors, err := c.config.Log.Cursors(c.ctx, api.SnapshotsCursor)
	if err != nil {
		return err
	}
	maps.DeleteFunc(cursors, func(name string, _ uint64) bool { return !api.GuardsSnapshots(name) })
	if c.config.Snapshots == nil && (len(cursors) > 0 || c.written > 0) {
		return errNoStore
	}
	if c.elsewhere = slices.Max(append(slices.Collect(maps.Values(cursors)), c.written)); c.elsewhere <= held.newest() {
		c.elsewhere = 0
	}
	c.storeLacks = max(cursors[c.config.Cursor], c.stored.Load()) > held.newest()
	return nil
}

// note takes in another replica's word.
func (c *crossing[R]) note(k kind, other stuck) {
	switch {
	case other.Outvoted:
		c.others[other.Name] = 0
	case k == kindStuck || other.Position > c.gap.From:
		c.others[other.Name] = other.Position
	default: // The report is on an old check, and its replica may have gone on.
		c.others.expect(other.Name)
	}
	c.expectAll(other.Unheard)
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

// notePeer remembers a named replica for as long as the check on which it has reported is open. The lock is held for writing.
func (r *Replica[R]) notePeer(other report) {
	if other.Named && other.Name != r.config.Name {
		r.Peers[other.Name] = other.Position
	} else if other.Named && other.Incarnation != r.proposals.proposer && other.Position > r.startTail { // That is no earlier life of this one.
		r.Peers[other.Name+namesakeMark] = other.Position
	}
	r.Checks.forgetClosed(r.Peers)
}

// rollName is the object in the store that names the replicas as of the last snapshot. A replica that
// starts from it cannot learn the name of one whose later reports are all inside a gap.
const rollName = "replicas"

// roll names this replica and its peers. The caller holds the lock, or follows the log.
func (r *Replica[R]) roll() []string {
	names := slices.Sorted(maps.Keys(r.Peers))
	if r.named && !r.config.SingleReplica {
		names = append(names, r.config.Name)
	}
	return names
}

func (r *Replica[R]) writeRoll(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	list, _ := json.Marshal(names)
	return r.config.Snapshots.Put(ctx, rollName, bytes.NewReader(list))
}

// readRoll expects the replicas that the store names, unless this one has seen enough checks since its snapshot
// to have forgotten any that reported on none.
func (c *crossing[R]) readRoll() error {
	if c.config.Snapshots == nil || c.config.SingleReplica || len(c.Checks) >= openChecks {
		return nil
	}
	var list []byte
	body, err := c.config.Snapshots.Get(c.ctx, rollName)
	if err == nil {
		defer body.Close()
		list, err = io.ReadAll(body)
	}
	if errors.Is(err, blob.ErrNotFound) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the store's object %q: %w", rollName, err)
	}
	names, ok := parseMessage[[]string](list)
	if !ok {
		names = []string{"(the store's list is damaged)"}
	}
	c.expectAll(names)
	return nil
}

func (c *crossing[R]) expectAll(names []string) {
	for _, name := range names {
		if name != c.config.Name {
			c.others.expect(name)
		}
	}
}
