package replica

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/switchyard-log/switchyard/api"
)

// holders says, by name, how far each other replica has said that it has come. One that is outvoted
// counts as holding nothing. This only guides the operator's choice, since there may be more replicas.
type holders map[string]uint64

// before counts those that are further on than a replica, or as far and with an earlier name.
func (h holders) before(own report) (n int) {
	for name, position := range h {
		if position > own.Position || position == own.Position && name < own.Name {
			n++
		}
	}
	return n
}

// furthest names the replica that none is [holders.before], which may be the given one.
func (h holders) furthest(own report) string {
	best := own
	if own.Outvoted {
		best.Position = 0
	}
	for name, position := range h {
		if position > best.Position || position == best.Position && name < best.Name {
			best.Name, best.Position = name, position
		}
	}
	return best.Name
}

// readToTail reads the log from the gap on, and finds out where the other replicas were last heard.
func (c *crossing[R]) readToTail() error {
	return c.ahead.extend(c.ctx, c.config.Log, func(position uint64, k kind, body []byte) {
		switch k {
		case kindSaved:
			other, _ := parseMessage[saved](body)
			c.noteSaved(other)
			c.heardVouches.hear(position, other)
		case kindStuck, kindReport:
			if other, ok := parseMessage[report](body); ok && other.Name != c.config.Name {
				c.note(k, other)
			}
		}
	})
}

func (c *crossing[R]) noteSaved(s saved) {
	if s.Size > 0 {
		c.written = max(c.written, s.Position)
	}
}

// note takes in another replica's word. A report on an old check says nothing of where its replica is now.
func (c *crossing[R]) note(k kind, other report) {
	if other.Outvoted {
		c.others[other.Name] = 0
	} else if k == kindStuck || other.Position > c.gap.From {
		c.others[other.Name] = other.Position
	}
}

var errNoStore = errors.New("the database has snapshots, and this replica has no store: give it theirs, or start a replica that has one")

// lookElsewhere goes by the log and its cursors to find the furthest snapshot that this replica's store lacks.
func (c *crossing[R]) lookElsewhere(held holdings) error {
	cursors, err := c.config.Log.Cursors(c.ctx, api.SnapshotsCursor)
	if err != nil {
		return err
	}
	maps.DeleteFunc(cursors, func(name string, at uint64) bool { return !api.GuardsSnapshots(name) || at == math.MaxInt64 })
	if c.config.Snapshots == nil && (len(cursors) > 0 || c.written > 0) {
		return errNoStore
	}
	known := append(slices.Collect(maps.Values(cursors)), c.written, c.volume.newest.Load().Position)
	if c.elsewhere = slices.Max(known); c.elsewhere <= held.newest() {
		c.elsewhere = 0
	}
	return nil
}
