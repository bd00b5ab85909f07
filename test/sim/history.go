package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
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
	// entered are the histories of the disks that have joined, and current the machines that knew every open segment as the last store was lost.
	entered []string
	current []*machine
}

// chooseParent names the history that is being lost, if it was itself restored. Some disk may have missed that, or may be put back to before it.
func (w *world) chooseParent(restored *store) {
	if w.store.descent != nil && w.store.descent.Parent() != "" {
		restored.from = []string{w.store.history}
	}
}

// answerQuestions restores again if the status asks for that, as it may when several machines are absent: those may have been
// all the parent's, or all that were up to date. It returns the absent machines that may still return.
func (w *world) answerQuestions(t *loop.Task, absent []*machine) []*machine {
	if parent := w.store.descent.Parent(); w.asks(t, "or with another --from") {
		if slices.Contains(w.store.entered, parent) || w.store.backup.ID == parent {
			w.violate("the restore asks for another parent, though it has a disk or a backup of %s", parent)
		}
		w.restoreAgain(t)
		absent = slices.DeleteFunc(slices.Clone(absent), func(m *machine) bool { // The operator moves away a disk of the history that was not chosen.
			manifest, _ := recovery.ReadManifest(m.manifest)
			return slices.Contains(manifest.Written(), parent)
		})
	}
	if len(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !w.mayBeMissing(m) })) > 1 && w.asks(t, "is of history "+lineage.Detached) {
		if i := slices.IndexFunc(w.store.current, func(m *machine) bool { return !m.absent && !w.mayBeMissing(m) }); i >= 0 && !w.asksBelowALostSegment(t) {
			w.violate("the restore asks about a clone, though %s is up to date", w.store.current[i].name)
		}
		w.restoreAgain(t, lineage.Detached)
	}
	return absent
}

// asksBelowALostSegment reports whether the restore asks about a log in which an archived segment is followed by one that was only on
// missing machines. No link then leads back to the archived segment, even from a machine that is up to date, so the question is due.
func (w *world) asksBelowALostSegment(t *loop.Task) bool {
	present := func(name string) bool { return !w.mayBeMissing(w.machine(name)) }
	for _, name := range slices.Sorted(maps.Keys(w.audit.lost)) {
		afterArchived := false
		for s := range w.audit.lost[name].Segments.All() {
			if nodes := s.Placement.Nodes(); afterArchived && len(nodes) > 0 && !slices.ContainsFunc(nodes, present) && w.asks(t, fmt.Sprintf("two histories: log %q in", name)) {
				return true
			}
			afterArchived = s.Placement.Protocol == api.ArchiveProtocol || s.Moving != nil && s.Moving.Protocol == api.ArchiveProtocol
		}
	}
	return false
}

// isCurrent reports whether a machine's manifest names the open segment of every log.
func (w *world) isCurrent(m *machine) bool {
	manifest, _ := recovery.ReadManifest(m.manifest)
	return !w.audit.truth.Restoring() && !slices.ContainsFunc(w.audit.truth.Chains(), func(c *chain.Chain) bool {
		return !slices.ContainsFunc(manifest.Logs, func(r recovery.LogRecord) bool { return r.Open.ID == c.Open().ID })
	})
}

// asks reports whether a restore gets nowhere, and some machine's status has a text.
func (w *world) asks(t *loop.Task, text string) bool {
	// The question may come up only once every log has been found.
	refused := func(c *chain.Chain) bool { return strings.Contains(fmt.Sprint(c.Refusal()), text) }
	for began := w.now; w.audit.truth.Inventoried() != nil || slices.ContainsFunc(w.audit.truth.Chains(), refused); t.Sleep(200 * time.Millisecond) {
		if w.now-began > excusedLimit {
			return slices.ContainsFunc(w.machines, func(m *machine) bool {
				problems, _ := ask(t, m, 10*time.Second, func(t *loop.Task, n *node) ([]string, error) { return n.engine.Problems(t), nil })
				return strings.Contains(fmt.Sprint(problems), text)
			})
		}
	}
	return false
}

func (w *world) restoreAgain(t *loop.Task, from ...string) {
	w.replaceStore(w.fillStore(t, nil))
	w.store.from = append(w.store.from, from...)
	for _, m := range w.machines {
		m.powered = true // As in [world.acceptLosses].
		m.start()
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
	store.entered = append(store.entered, m.history)
	m.charter = store.charter
	return true
}
