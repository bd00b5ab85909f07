package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// The disks and the backup have agreed on the restore's parent before any node speaks: see package lineage. But an archive may show one more
// history, and so may a machine that has been left out. That may be a rehearsal, or a real restore of which all the disks here are older copies.
// The bytes are the same, so no log is rebuilt until the operator has said which it is.

// checkHistories fails, and tells each recovering chain why, while the restore waits for that choice.
func (r *Rebuilder) checkHistories(t *loop.Task, e *evidence) error {
	store := r.logs.Store
	e.addChains(store)
	var logs []*logEvidence
	for _, id := range slices.Sorted(maps.Keys(e.logs)) {
		if l := e.logs[id]; l.wanted(store) && (l.ours || l.invited(store)) {
			logs = append(logs, l)
		}
	}
	question := ""
	if err := r.learnParentsLine(t, logs); errors.Is(err, metastore.ErrLeftOut) {
		question = err.Error()
	} else if err != nil {
		return err
	}
	e.findLine(t, store.Restoration().Descent, logs)

	var shown []lineage.Input
	for _, l := range logs {
		shown = e.appendHistories(t, l, shown)
	}
	// The first disks to answer may be stale ones. What does not follow from them may follow from the rest, so that question must not outlast this round.
	var provisional []lineage.Input
	if i := slices.IndexFunc(shown, func(in lineage.Input) bool { return in.ID == lineage.Detached }); i >= 0 && (len(e.silent) > 0 && len(e.missing()) > 1 || r.awaitsLateNode(e)) {
		provisional = append(provisional, shown[i])
		shown = slices.Delete(shown, i, i+1)
	}
	for _, l := range logs { // Whatever answers next may bring the link that is missing.
		if unlinked := e.unlinkedSegments(l, false); len(unlinked) > 0 {
			provisional = append(provisional, lineage.Input{ID: lineage.Detached, Source: fmt.Sprintf("log %q in %s", l.name, unlinked[0].whereabouts())})
			break
		}
	}
	unnoted := slices.DeleteFunc(shown, func(in lineage.Input) bool {
		onlyProof := in.ID == e.descent.Parent() && !e.descent.HasParent()
		return e.answers(in) && !onlyProof || store.Restoration().HasNoted(in)
	})
	if len(unnoted) > 0 { // The other nodes must wait too, though they may not reach the archive.
		if err := store.NoteHistories(t, unnoted...); err != nil {
			return err
		}
	}
	if question == "" && (store.Holding() || len(logs) > 0) {
		question = e.question(slices.Concat(store.Restoration().Others, provisional))
	}
	for _, c := range store.Chains() {
		if c.Recovering() && c.Recovery.Unchosen != question {
			if err := r.annotate(t, c, func(recovery *chain.Recovery) { recovery.Unchosen = question }); err != nil {
				return err
			}
		}
	}
	if question != "" {
		return errors.New(question)
	}
	return nil
}

// annotate makes one attempt to change why a chain is recovering.
func (r *Rebuilder) annotate(t *loop.Task, c *chain.Chain, edit func(*chain.Recovery)) error {
	next := *c
	next.Recovery = new(*c.Recovery)
	edit(next.Recovery)
	return r.logs.Store.Replace(t, c, &next, nil)
}

// learnParentsLine adds the parent's timeline to the inputs, if no disk or backup is of the parent. That names its ancestors.
func (r *Rebuilder) learnParentsLine(t *loop.Task, logs []*logEvidence) error {
	descent := r.logs.Store.Restoration().Descent
	var found lineage.Descent
	for _, l := range logs {
		for _, timeline := range l.timelines {
			if timeline.History.ID == descent.Parent() && len(timeline.History.Ancestors) > 0 {
				found.Inputs = append(found.Inputs, timeline.History)
			}
		}
	}
	if descent.HasParent() || len(found.Inputs) == 0 {
		return nil
	}
	return r.logs.Store.JoinRestoration(t, found)
}

// findLine sets [evidence.line]. Earlier versions recorded no line, but a segment's link proves that its predecessor's history is an ancestor.
func (e *evidence) findLine(t *loop.Task, descent lineage.Descent, logs []*logEvidence) {
	e.descent, e.line = descent, map[uint64]bool{0: true, e.restore: true}
	for _, id := range descent.Line() {
		e.line[lineage.Number(id)] = true
	}
	for _, l := range logs {
		for _, id := range l.restores() {
			e.line[id] = true
		}
	}
	for known := 0; known < len(e.line); {
		known = len(e.line)
		for _, l := range logs {
			for i, s := range l.described {
				t.Breathe(i)
				if d := s.description; d.Restore != 0 && e.line[d.Restore] && d.Previous != nil {
					if before := e.segments[d.Previous.ID]; before != nil && before.description != nil && before.description.Salvages == 0 {
						e.line[before.description.Restore] = true
					}
				}
			}
		}
	}
}

// appendHistories adds each history that a log's timelines, segments and chain show to a list, unless it is there.
func (e *evidence) appendHistories(t *loop.Task, l *logEvidence, shown []lineage.Input) []lineage.Input {
	add := func(id, source string, ancestors ...string) {
		if !slices.ContainsFunc(shown, func(in lineage.Input) bool { return in.ID == id }) {
			shown = append(shown, lineage.Input{ID: id, Source: fmt.Sprintf("log %q in %s", l.name, source), Ancestors: ancestors})
		}
	}
	for _, timeline := range l.timelines {
		if !timeline.Original {
			add(timeline.History.ID, timeline.History.Source, timeline.Parent)
		}
	}
	for i, s := range l.described {
		t.Breathe(i)
		if s.description.Restore != 0 {
			add(lineage.ID(s.description.Restore), s.whereabouts())
		}
		for _, p := range s.stored {
			if p.description.Restore != 0 { // A copy with fillers names the history that wrote those.
				add(lineage.ID(p.description.Restore), PlaceName(chain.DestinationOf(p.Placement)))
			}
		}
	}
	if unnamed := l.unnamed(); len(unnamed) > 0 {
		add(lineage.Unnamed, unnamed[0].whereabouts())
	}
	if detached := e.detachedSegments(l); len(detached) > 0 {
		add(lineage.Detached, detached[0].whereabouts())
	} else if e.detachedBackup(l) {
		add(lineage.Detached, "the backup")
	}
	return shown
}

func (s *traces) whereabouts() string {
	if len(s.copies) > 0 {
		return "the segments of " + s.copies[0].node
	}
	return PlaceName(chain.DestinationOf(s.stored[0].Placement))
}

// answers reports whether the restore's line or the operator's choices say what to do with an input.
func (e *evidence) answers(in lineage.Input) bool {
	d := e.descent
	ancestor := slices.Contains(d.From, in.ID) || lineage.Number(in.ID) != 0 && e.line[lineage.Number(in.ID)]
	return in.ID == d.Parent() || slices.Contains(slices.Concat(d.Ignore, d.Ignored()), in.ID) || ancestor && (!in.Disk || len(d.From) > 0)
}

// question says which choice the restore waits for, if any, given the histories that any node has noted.
func (e *evidence) question(noted []lineage.Input) string {
	parent := e.descent.Parent()
	if parent != "" && !e.descent.HasParent() && !slices.ContainsFunc(noted, func(in lineage.Input) bool { return in.ID == parent }) {
		return fmt.Sprintf("the restore was told to go on from history %s, and no disk, backup or archive that has answered is of that: "+
			"restore and start its machines, or restore again with its backup, with its --archive, or with another --from", parent)
	}
	var others []string
	for i, in := range noted {
		switch {
		case e.answers(in), in.ID == lineage.Detached && slices.ContainsFunc(noted[:i], func(asked lineage.Input) bool { return asked.ID == in.ID }):
		case in.Disk && e.line[lineage.Number(in.ID)]: // The other disks have joined this restore, so they now go by its ID.
			return fmt.Sprintf("the restore has been given two histories: %s is of %s, and the other disks are of %s, which was restored from that, for real or in a rehearsal. "+
				"%s, with --from %s to go on from the other disks, or with --from %[2]s to go back to that one", in.Source, in.ID, parent, lineage.Again, lineage.ID(e.restore))
		case in.ID == lineage.Detached:
			why := "it does not follow from these disks: either they are older copies or the later ones are lost, or copies of them were started without a restore"
			if len(e.silent) > 0 {
				why += fmt.Sprintf(". First start %s if you can, since it may follow from their disks", strings.Join(e.silent, " and "))
			}
			others = append(others, fmt.Sprintf("%s is of history %s (%s)", in.Source, in.ID, why))
		case len(in.Ancestors) == 1 && in.Ancestors[0] != "":
			others = append(others, fmt.Sprintf("%s is of history %s, which was restored from %s", in.Source, in.ID, in.Ancestors[0]))
		default:
			others = append(others, fmt.Sprintf("%s is of history %s", in.Source, in.ID))
		}
	}
	if len(others) == 0 {
		return ""
	}
	return fmt.Sprintf("the restore has been given two histories: %s, and the rest is not. %s, with --from ID to go on from such a history, "+
		"or with --ignore ID if it was a rehearsal or a copy, or has been given up. Nothing of the other is deleted", strings.Join(others, "; "), lineage.Again)
}

// ruleOutLostHistory leaves the log unresolved if it has gone on in a history of which no node has a trace. The disks that have
// answered are all from before that, however well they agree with each other.
func (w *walk) ruleOutLostHistory() {
	for _, id := range w.head.Restores {
		onDisk := slices.ContainsFunc(w.records, func(record LogRecord) bool { return slices.Contains(record.Restores, id) }) ||
			slices.ContainsFunc(w.described, func(s *traces) bool { return s.description.Restore == id && !s.onlyArchived() })
		if id != w.e.restore && !onDisk && len(w.records) > 0 {
			w.leaveUnresolved("it went on in history %s, and no disk that has answered remembers that", lineage.ID(id))
		}
	}
	if d := w.e.descent; d.LostParent() { // A backup or an archive need not show that of every log.
		w.leaveUnresolved("it may have gone on in history %s, and no disk that has answered remembers that", d.Parent())
	}
}
