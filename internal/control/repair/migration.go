package repair

import (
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
	p, err := k.place(to, log.Chain, serving)
	if err == nil && !to.Holds(*p) { // They would be copied over and over, and never arrive.
		return api.Errorf(api.Error_INVALID, "protocol %q takes no location", to.Protocol)
	}
	return err
}

// Send has the sealed segments that lie wholly before a position moved. It returns
// where the first of the others starts.
func (k *Repairer) Send(t *loop.Task, log *virtuallog.Log, to chain.Destination, before batch.Position) (batch.Position, error) {
	stays := log.Chain.Holding(before)
	target := chain.MigrationTarget{Destination: to, Below: stays.Number}
	return stays.Start, log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.SetMigration(target), nil })
}

// Sending says how far a log has got towards its migration target.
func (k *Repairer) Sending(t *loop.Task, log *virtuallog.Log) (Progress, error) {
	c := log.Chain
	if c.Migration.Protocol == "" {
		return Progress{}, api.Errorf(api.Error_INVALID, "no segments of log %q are to be moved; that may have been cancelled", c.Name)
	}
	var p Progress
	for s := range c.Segments.All() {
		t.Breathe(int(s.Number - c.First))
		if k.migrationTarget(c, s) == (chain.Destination{}) {
			continue
		}
		p.add(s)
		if k.outOfReach(s.Placement) && len(p.Stuck) < maxProblems {
			p.Stuck = append(p.Stuck, k.describeMissing(c, s, s))
		}
	}
	p.Done = p.Segments == 0
	if !p.Done {
		p.Stuck = append(p.Stuck, k.gather(t, topic{Log: c.Name})...)
	}
	return p, nil
}
