// Package keeper looks after sealed segments. Nothing waits for it: appends and
// handovers go on whether or not it keeps up.
package keeper

import (
	"log/slog"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/chain"
	"github.com/switchyard-log/switchyard/internal/metastore"
	"github.com/switchyard-log/switchyard/internal/peers"
	"github.com/switchyard-log/switchyard/internal/rpc"
	"github.com/switchyard-log/switchyard/internal/sequencer"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// sweepEvery is how often garbage that could not be deleted at once is tried again.
const sweepEvery = 10 * time.Second

// A Keeper is one node's share of that work.
type Keeper struct {
	*rpc.Endpoint

	logs       *virtuallog.Logs
	peers      *peers.Table
	sequencers *sequencer.Host
	logger     *slog.Logger

	dropping map[*virtuallog.Log]bool
	dirty    bool // there may be new garbage
	wake     loop.Signal
}

// New starts a node's keeper.
func New(e *rpc.Endpoint, logs *virtuallog.Logs, peers *peers.Table, sequencers *sequencer.Host, logger *slog.Logger) *Keeper {
	k := &Keeper{Endpoint: e, logs: logs, peers: peers, sequencers: sequencers, logger: logger, dropping: map[*virtuallog.Log]bool{}}
	logs.OnChange(k.chainChanged)
	e.Go(k.sweep)
	return k
}

// chainChanged has a log's sequencer drop the segments that trimming has passed,
// because only it knows that its own checkpoint is committed.
func (k *Keeper) chainChanged(log *virtuallog.Log) {
	own := k.sequencers.Sequencer(log)
	if log.Deleted && log.Chain.Open().Sequencer == k.Name {
		k.sweepSoon()
	}
	if own == nil || own.Started.IsZero() || k.dropping[log] || log.Chain.Drop(own.Segment.Number) == nil {
		return
	}
	k.dropping[log] = true
	k.Go(func(t *loop.Task) {
		defer delete(k.dropping, log)
		for log.Chain.Drop(own.Segment.Number) != nil {
			if log.Update(t, func(c *chain.Chain) (*chain.Change, error) { return c.Drop(own.Segment.Number), nil }) != nil {
				return
			}
			k.sweepSoon()
		}
	})
}

func (k *Keeper) sweepSoon() {
	k.dirty = true
	k.wake.Broadcast()
}

// sweep deletes garbage: at once on the node that made it, and now and then on the first node that is up.
func (k *Keeper) sweep(t *loop.Task) {
	for {
		if !k.dirty {
			k.wake.WaitFor(t, sweepEvery)
		}
		first := slices.IndexFunc(k.peers.All(), func(p *peers.Peer) bool { return p.Up })
		if !k.dirty && (first < 0 || k.peers.All()[first].Name != k.Name) {
			continue
		}
		k.dirty = false
		garbage, _ := k.logs.Store.Garbage(t)
		for _, g := range garbage {
			if err := k.collect(t, g); err != nil {
				k.logger.Debug("cannot delete a dead segment yet", "error", err)
			}
		}
	}
}

func (k *Keeper) collect(t *loop.Task, g metastore.Garbage) error {
	store, err := k.logs.Protocols.Store(g.Placement.Protocol)
	if err != nil {
		return err
	}
	// A retired node's copy went with it. One that is down is asked again when it is back.
	whole := true
	placement := g.Placement.Filter(func(m loglet.Member) bool {
		node, _ := k.logs.Store.Node(m.Node)
		up := k.peers.Get(m.Node).Up
		whole = whole && (up || node.State == metastore.Retired)
		return up
	})
	if err := store.Delete(t, placement); err != nil || !whole {
		return err
	}
	return k.logs.Store.Collected(t, g)
}
