package sim

import (
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/loop"
)

// firstHistory is the ID of a cluster that has not been restored.
var firstHistory = lineage.ID(1)

// A charter is what a data directory remembers of the history that it last joined.
type charter struct {
	history string
	// descent is nil in the first history. It is shared with the store, which a node follows.
	descent *lineage.Descent
}

// A restoreCommand is what the operator runs on each machine before it starts on a restored store.
type restoreCommand struct {
	backup       lineage.Input
	from, ignore []string
}

// chooseParent names the history that is being lost, if it was itself restored. Some disk may have missed that, or may be put back to before it.
func (w *world) chooseParent(restored *store) {
	if w.store.descent != nil && w.store.descent.Parent() != "" {
		restored.from = []string{w.store.history}
	}
}

// enter takes the machine into the store's history, as package node does before a node speaks. It reports false if the machine is left out.
func (m *machine) enter() bool {
	w, store := m.w, m.w.store
	if m.history == store.history || store.descent == nil {
		m.charter = store.charter
		return true
	}
	manifest, _ := recovery.ReadManifest(m.manifest)
	disk := lineage.Disk(m.name, m.history, m.descent, manifest.Written())
	own, err := lineage.Begin(store.from, store.ignore, disk, store.backup)
	if m.leftOut = err; err == nil {
		*store.descent, err = store.descent.With(own)
		m.leftOut = err
		w.outside.loop.Go(func(t *loop.Task) {
			if err != nil {
				must(metastore.NoteHistories(t, omniscient{store}, disk))
			} else if err := metastore.JoinRestoration(t, omniscient{store}, own); err != nil {
				w.violate("%s has joined a restore that refuses it: %v", m.name, err)
			}
		})
	}
	if m.leftOut != nil {
		w.tracef(Outline, m.name, "is left out: %v", m.leftOut)
		return false
	}
	m.charter = store.charter
	return true
}
