package kafka

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// A group's state is the last entry of a log of its own, whose name begins with groupPrefix. A
// gateway changes it by appending the whole state on the condition that the tail has not moved.
// So all gateways agree on who the member is, and one that has been replaced commits nothing.
const groupPrefix = "kafka-group."

// trimEvery is how many states a group's log gathers before it is trimmed.
const trimEvery = 256

type group struct {
	Member     string            `json:"member,omitempty"`
	Generation int32             `json:"generation"`
	SessionMs  int32             `json:"session_ms,omitempty"`
	Cluster    string            `json:"cluster,omitempty"` // in which the state was written
	Offsets    map[string]offset `json:"offsets,omitempty"` // by topic

	tail    uint64    // of the group's log
	written time.Time // While there is a member, nobody else writes.
}

// occupied reports whether the member has been heard from within its session. A wrong clock can
// only make a successor wait, or replace a live member, which then learns that it is out.
func (g *group) occupied() bool {
	return g.Member != "" && time.Since(g.written) < time.Duration(g.SessionMs)*time.Millisecond
}

func (g *group) check(member string, generation int32) error {
	if member == "" || member != g.Member {
		return kerr.UnknownMemberID
	} else if generation != g.Generation {
		return kerr.IllegalGeneration
	}
	return nil
}

func (c *connection) groupLog(name string) (*client.Log, error) {
	if name == "" || !logName.MatchString(groupPrefix+name) {
		return nil, refuse(kerr.InvalidGroupID, "a group's name has up to %d letters, digits, dots, dashes and underscores", 128-len(groupPrefix))
	}
	return c.log(groupPrefix + name), nil
}

// readGroup returns an empty state for a group that has no log.
func (c *connection) readGroup(ctx context.Context, name string) (*group, error) {
	log, err := c.groupLog(name)
	if err != nil {
		return nil, err
	}
	bounds, err := log.Bounds(ctx)
	g := &group{Offsets: map[string]offset{}, Cluster: bounds.GetClusterId()}
	if errors.Is(err, client.ErrNoSuchLog) || err == nil && bounds.Tail == 0 {
		return g, nil
	} else if err != nil {
		return nil, err
	}
	for e, err := range lastState(ctx, log, bounds) {
		if errors.Is(err, client.ErrTrimmed) { // Another gateway has just written and trimmed.
			return nil, kerr.CoordinatorLoadInProgress
		} else if err != nil {
			return nil, err
		} else if json.Unmarshal(e.Data, g) == nil && g.Offsets != nil {
			g.tail, g.written = max(e.Position+1, bounds.LostTo), e.Time
			// A member from before a restore may be beyond a fork, and one from before a loss may have been replaced.
			// It must join again, and resume from an offset that is checked.
			if g.Cluster != bounds.ClusterId || e.Position < bounds.LostTo {
				g.Member, g.Cluster = "", bounds.ClusterId
			}
			return g, nil
		}
	}
	return nil, refuse(kerr.InvalidRecord, "the log %q does not end with a group's state: delete it to start the group afresh", log.Name())
}

// lastState yields the last entry that can be read, if there is one. After the loss of the log's end
// that is an earlier state, whose offsets at worst repeat records.
func lastState(ctx context.Context, log *client.Log, bounds *api.TailResponse) iter.Seq2[client.Entry, error] {
	if bounds.Tail > bounds.LostTo {
		return log.Read(ctx, client.Last(1))
	}
	return func(yield func(client.Entry, error) bool) {
		var last *client.Entry
		for from := bounds.TrimPoint; from < bounds.Tail; {
			for e, err := range log.Read(ctx, client.From(from), client.To(bounds.Tail)) {
				if errors.Is(err, client.ErrLost) {
					from = api.AsError(err).Value
				} else if err != nil {
					yield(e, err)
					return
				} else {
					from, last = e.Position+1, &e
				}
			}
		}
		if last != nil {
			yield(*last, nil)
		}
	}
}

// changeGroup stores what edit makes of a group's state, unless edit fails. It calls edit again if another change comes between.
func (c *connection) changeGroup(ctx context.Context, name string, edit func(*group) error) error {
	for {
		g, err := c.readGroup(ctx, name)
		if err != nil {
			return err
		} else if err := edit(g); err != nil {
			return err
		}
		state, err := json.Marshal(g)
		if err != nil {
			return err
		}
		log := c.log(groupPrefix + name)
		position, err := log.AppendBatch(ctx, client.Batch{Entries: [][]byte{state}, ExpectTail: &g.tail})
		switch {
		case errors.Is(err, client.ErrNoSuchLog):
			if err := c.cluster.CreateLog(ctx, log.Name(), nil); err != nil && !errors.Is(err, client.ErrLogExists) {
				return err
			}
		case errors.Is(err, client.ErrWrongTail):
		case err == nil && position > 0 && position%trimEvery == 0:
			if _, err := log.Trim(ctx, position); err != nil {
				c.warn("cannot trim a group's log", "log", log.Name(), "why", err)
			}
			return nil
		default:
			return err
		}
	}
}
