package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// AnnounceDeletion has the nodes record that a log is about to be deleted. Its copies outlive
// it for a while, and a rebuild would otherwise take them for a log that is still wanted.
//
// It fails unless two nodes have saved it, since a restore may do without either of them. It waits for a bad
// disk only to make up the two: a handover meanwhile would make the announcement void.
func (b *Recorder) AnnounceDeletion(t *loop.Task, log, open uint64) error {
	var sound, degraded []string
	for _, p := range b.peers.All() {
		if b.peers.DiskFailedFor(p.Name) > 0 {
			degraded = append(degraded, p.Name)
		} else if p.Up || p.Name == b.Name {
			sound = append(sound, p.Name)
		}
	}
	recorded := 0
	announce := func(t *loop.Task, _ int, node string) error {
		_, err := deletionMethod.Call(t, b.Endpoint, node, &Deletion{log, open}, announceTimeout)
		if err == nil {
			recorded++
		}
		return err
	}
	_ = loop.Each(t, sound, announce)
	if recorded < 2 {
		_ = loop.Each(t, degraded, announce)
	} else {
		b.Go(func(t *loop.Task) { _ = loop.Each(t, degraded, announce) })
	}
	if recorded < 2 && len(b.logs.Store.Nodes()) >= 3 {
		return fmt.Errorf("two nodes must record a log's deletion, and %s found only %d that could", b.Name, recorded)
	}
	return nil
}

// recordFences keeps what a restored store has yet to learn from this manifest, beside all that it has.
func (b *Recorder) recordFences(t *loop.Task) {
	store := b.logs.Store
	var unknown metastore.LeftFences
	if store.Restoring() {
		unknown = store.UnknownFences(t, b.manifest.Fences)
	}
	b.manifest.Fences = append(store.LeftFences(), unknown...)
}

// restoreFences gives the store those of each node that has answered. No name is free for a new log until all have.
func (r *Rebuilder) restoreFences(t *loop.Task, e *evidence) error {
	for _, name := range slices.Sorted(maps.Keys(e.answered)) {
		manifest := &e.answered[name].manifest
		if err := r.logs.Store.RestoreFences(t, manifest.Fences); err != nil {
			return err
		}
		manifest.Fences = nil // Later rounds have the same inventory.
	}
	return nil
}

// rollIfAbandoned has a log that outlives the announcement of its deletion open a later segment.
// Only that shows a rebuild that the deletion never happened, and it keeps a late one from happening unannounced.
func (b *Recorder) rollIfAbandoned(d Deletion) {
	b.Go(func(t *loop.Task) {
		for t.Sleep(abandonedAfter); ; t.Sleep(abandonedAfter) {
			i, live := slices.BinarySearchFunc(b.manifest.Logs, d.Log, func(record LogRecord, id uint64) int { return cmp.Compare(record.ID, id) })
			if !live || b.manifest.Logs[i].Open.Number > d.Number {
				return
			}
			if log := b.logs.Get(b.manifest.Logs[i].Name); log != nil {
				request := chain.SwapRequest{ID: t.NewID(), By: b.Name, Reason: "a deletion was abandoned"}
				_ = log.Update(t, func(c *chain.Chain) (*chain.Change, error) {
					if c.ID != d.Log || c.Open().Number > d.Number || c.Recovery != nil {
						return nil, nil
					}
					return c.Roll(c.Open().ID, request), nil
				})
			}
		}
	})
}
