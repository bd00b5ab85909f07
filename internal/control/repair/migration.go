package repair

import (
	"cmp"
	"math"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// maxLocation bounds a destination's URL, which each of the log's segments repeats in its description.
const maxLocation = 2048

// Check fails if a log's segments could not be placed at a destination. A node that
// is away counts, for the move can wait until it is back or has been replaced.
func (k *Repairer) Check(log *virtuallog.Log, to chain.Destination) error {
	if len(to.Location) > maxLocation {
		return api.Errorf(api.Error_INVALID, "a location has at most %d bytes, not %d", maxLocation, len(to.Location))
	}
	var serving []loglet.Member
	for _, c := range k.placer.Candidates() {
		if n, _ := k.logs.Store.Node(c.Node); n.State == metastore.Serving {
			serving = append(serving, c.Member)
		}
	}
	p, err := k.place(to, log.Chain, log.Chain.Layout.Replicas, log.Chain.Layout.Stripes, serving)
	if err == nil && !to.Holds(*p) { // They would be copied over and over, and never arrive.
		return api.Errorf(api.Error_INVALID, "protocol %q takes no location", to.Protocol)
	}
	return err
}

// An Order is one operator's request to move a log's segments. A chain records only the last.
type Order struct {
	chain.MigrationTarget
	LogID   uint64
	Before  batch.Position // where the first segment that stays starts
	Swapped bool           // The later segments are to be at the destination too.
}

// Send has the sealed segments that lie wholly before a position moved.
func (k *Repairer) Send(t *loop.Task, log *virtuallog.Log, to chain.Destination, before batch.Position) (Order, error) {
	stays := log.Chain.Holding(before)
	target := chain.MigrationTarget{Destination: to, Below: stays.Number}
	order := Order{MigrationTarget: target, LogID: log.Chain.ID, Before: stays.Start}
	err := log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.SetMigration(target), nil })
	if api.AsError(err).GetCode() == api.Error_STALE && sentAlready(log.Chain, target) {
		err = nil
	}
	return order, err
}

// sentAlready reports whether a target would add nothing to the chain's, as for a retry that comes after a handover.
func sentAlready(c *chain.Chain, target chain.MigrationTarget) bool {
	if c.Migration.Destination != target.Destination || c.Migration.Below > target.Below {
		return false
	}
	for number := max(c.First, c.Migration.Below); number < target.Below; number++ {
		if !target.Holds(c.Segment(number).Placement) {
			return false
		}
	}
	return true
}

// Sending says how far a log has got towards its migration target.
func (k *Repairer) Sending(t *loop.Task, log *virtuallog.Log) (Progress, error) {
	return k.Following(t, log, Order{MigrationTarget: log.Chain.Migration})
}

// Following says how far a log has got with an order. It fails if a segment is not where the order wants it, and is no longer on its way there.
func (k *Repairer) Following(t *loop.Task, log *virtuallog.Log, order Order) (Progress, error) {
	c := log.Chain
	if c.Migration.Protocol == "" {
		return Progress{}, api.Errorf(api.Error_INVALID, "no segments of log %q are to be moved; that may have been cancelled", c.Name)
	}
	if order.Swapped {
		order.Below = math.MaxUint64
	}
	var p Progress
	for s := range c.Segments.All() {
		t.Breathe(int(s.Number - c.First))
		if !k.sends(order.MigrationTarget, s) {
			continue
		}
		if now := k.migrationTarget(c, s); now.Protocol != order.Protocol || now.Location != order.Location || order.Mirror != "" && now.Mirror != order.Mirror {
			return Progress{}, api.Errorf(api.Error_SUPERSEDED, "this move will not finish, since a later swap, migration or archiving has taken its place: "+
				"segment %d of log %q is on %s, and is not to move to %s", s.Number, c.Name, s.Placement.Protocol, cmp.Or(order.Location, order.Protocol))
		}
		p.add(s)
		if k.outOfReach(s.Placement) && len(p.Stuck) < maxProblems {
			p.Stuck = append(p.Stuck, k.describeMissing(c, s, s).String())
		}
	}
	p.Done = p.Segments == 0
	if !p.Done {
		p.Stuck = append(p.Stuck, k.gather(t, topic{Log: c.Name})...)
	}
	return p, nil
}
