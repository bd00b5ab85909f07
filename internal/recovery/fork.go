package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// An operator who accepts the loss of a restored log's end gives up all that had been written below the gap, on whichever machine. That
// is why the furthest history counts, and the others are left out. But it says nothing of what was written there afterwards: by a later
// restore that had none of these machines, or by the live cluster if this was a rehearsal. Only the operator knows which is wanted then.
//
// The clocks say what came afterwards, so a wrong one may stop a restore needlessly. They never choose a history.

// clockAllowance is how far a sequencer's clock may be behind the log's time, before the log's own past looks like another history.
const clockAllowance = time.Minute

// A sighting is one source's word on how far a log had got.
type sighting struct {
	// source is a node, or is empty for the chain in the store.
	source string
	// restores are those that the log had come through, with the latest last. A description names only that.
	restores         []uint64
	position, lostTo batch.Position
	// written is the log's time there, and opened is when the segment was, if that is known.
	written, opened time.Time
	// whole is set if the source knew of no later segment.
	whole bool
	// borneOut is set for a node whose open segment's description agrees on the last restore. Version 0.1.0 records none.
	borneOut bool
}

func (s sighting) restore() uint64 {
	if len(s.restores) == 0 {
		return 0
	}
	return s.restores[len(s.restores)-1]
}

// sightings lists what the nodes and the store have of each log, by its ID. The store comes last.
func (e *evidence) sightings(t *loop.Task) map[uint64][]sighting {
	all := map[uint64][]sighting{}
	for _, node := range slices.Sorted(maps.Keys(e.answered)) {
		for _, r := range e.answered[node].manifest.Logs {
			s := sighting{node, r.Restores, r.Open.End.Position, r.LostTo, r.Open.End.Time.UTC(), time.Time{}, true, false}
			if open := e.segments[r.Open.ID]; open != nil && open.description != nil {
				s.borneOut = open.description.Lineage && open.description.Restore == s.restore()
			}
			all[r.ID] = append(all[r.ID], s)
		}
	}
	for id, l := range e.logs {
		for i, s := range l.described {
			t.Breathe(i)
			for _, c := range s.copies {
				if d := s.description; d.Restore != 0 && d.Salvages == 0 { // A copy with fillers names the restore that wrote those.
					all[id] = append(all[id], sighting{c.node, []uint64{d.Restore}, d.Segment.Start, d.LostTo, d.Segment.StartTime.UTC(), d.Segment.Origin.Time, false, false})
				}
			}
		}
		if c := l.known; c != nil {
			past := slices.DeleteFunc(slices.Clone(c.Restores), func(id uint64) bool { return id == e.restore })
			open := c.Open()
			all[id] = append(all[id], sighting{"", past, open.Restored.Position, c.LostTo, open.Restored.Time.UTC(), open.Origin.Time, true, false})
		}
	}
	return all
}

// fork describes the two histories that some sightings of a log show, or is empty if they have one.
func fork(seen []sighting) string {
	var furthest sighting
	for _, s := range seen {
		if s.position > furthest.position {
			furthest = s
		}
	}
	if furthest.restore() == 0 || chain.EraOf(furthest.lostTo) == 0 {
		return ""
	}
	var (
		lineage []uint64
		wentOn  time.Time
		holders []string
	)
	for _, s := range seen {
		if !slices.Contains(s.restores, furthest.restore()) {
			continue
		}
		lineage, holders = append(lineage, s.restores...), append(holders, s.source)
		if at := latest(s.written, s.opened); s.position >= furthest.lostTo && !s.opened.IsZero() && (wentOn.IsZero() || at.Before(wentOn)) {
			wentOn = at
		}
	}
	var (
		rivals []string
		last   time.Time
	)
	for _, s := range seen {
		if s.position >= furthest.lostTo || slices.Contains(s.restores, furthest.restore()) {
			continue
		}
		active := latest(s.written, s.opened)
		if s.restore() != 0 && !slices.Contains(lineage, s.restore()) {
			if !active.After(cmp.Or(wentOn, furthest.written)) {
				continue
			}
		} else if !s.whole || wentOn.IsZero() || s.written.Sub(wentOn) < clockAllowance {
			continue
		}
		rivals, last = append(rivals, s.source), latest(last, active)
	}
	if len(rivals) == 0 {
		return ""
	}
	return fmt.Sprintf("the one in %s had a loss accepted and went on at position %d, and the one in %s was written below that afterwards, at %s",
		sources(holders), furthest.lostTo, sources(rivals), last.UTC().Format(time.RFC3339))
}

// rehearsed describes the two histories if the chain of a backup has come through a restore that no node has, and a node has been written since.
// Such a chain need have no gap, and the log would take its trim point.
func rehearsed(seen []sighting) string {
	backup := seen[len(seen)-1]
	var rivals []string
	for _, s := range seen[:len(seen)-1] {
		if backup.restore() == 0 || slices.Contains(s.restores, backup.restore()) {
			return ""
		} else if s.whole && s.written.Sub(latest(backup.written, backup.opened)) >= clockAllowance {
			rivals = append(rivals, s.source)
		}
	}
	if len(rivals) == 0 {
		return ""
	}
	return fmt.Sprintf("the one in the backup has come through a restore, perhaps a rehearsal, and the one in %s has not, and was written afterwards", sources(rivals))
}

// outlived describes the two histories if a node has come through some restore, and another has not, and was written after that had opened a segment.
// The clocks may show that, or the positions: a restore goes on at or beyond all that had been committed before it.
// That needs no gap either. A restored history that has got further leaves the other out: see [evidence.dropAbandoned].
func outlived(seen []sighting) string {
	var checked []uint64
	for _, record := range seen {
		restore := record.restore()
		if !record.whole || record.source == "" || restore == 0 || slices.Contains(checked, restore) {
			continue
		}
		checked = append(checked, restore)
		var (
			wentOn          time.Time
			holders, rivals []string
			furthest        sighting
		)
		low, high, start := record.position, record.position, batch.Position(math.MaxUint64)
		for _, s := range seen {
			if slices.Contains(s.restores, restore) {
				low, high, holders = min(low, s.position), max(high, s.position), append(holders, s.source)
				if at := latest(s.written, s.opened); !s.whole && (wentOn.IsZero() || at.Before(wentOn)) {
					wentOn = at
				}
				if !s.whole {
					start = min(start, s.position)
				}
			}
		}
		for _, s := range seen {
			if s.whole && !wentOn.IsZero() && !slices.Contains(s.restores, restore) {
				if s.position >= furthest.position {
					furthest = s
				}
				ancestor := s.restore() == 0 || slices.Contains(record.restores, s.restore())
				if s.written.Sub(wentOn) >= clockAllowance || ancestor && s.borneOut && s.position > start {
					rivals = append(rivals, s.source)
				}
			}
		}
		if leftOut := furthest.restore() != 0 && (furthest.position > high || furthest.position == low && low == high); len(rivals) > 0 && !leftOut {
			return fmt.Sprintf("the one in %s has come through a restore, perhaps a rehearsal, and the one in %s has not, and was written afterwards", sources(holders), sources(rivals))
		}
	}
	return ""
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func sources(names []string) string {
	if names = slices.Compact(slices.Sorted(slices.Values(names))); names[0] == "" {
		names = append(names[1:], "the restored metadata")
	}
	return strings.Join(names, ", ")
}

// namesakes describes two logs of one name, of which neither was deleted, if new disks have joined a store that had gone back. That store let a
// program make its log again, and the later of the two would take the name.
func (e *evidence) namesakes() string {
	strangers := slices.DeleteFunc(slices.Clone(e.diskLost), func(name string) bool { return !e.replaced(name) })
	if len(strangers) == 0 {
		return ""
	}
	taken := map[string]bool{}
	for _, id := range slices.Sorted(maps.Keys(e.logs)) {
		if l := e.logs[id]; len(l.records) > 0 && l.deletedAt == nil {
			if taken[l.name] {
				return fmt.Sprintf("log %q has two histories: it was made again after the metadata store had gone back, and %s had joined that on new disks. "+
					"Stop every node, move away those data directories, and run 'switchyard metadata restore' again", l.name, sources(strangers))
			}
			taken[l.name] = true
		}
	}
	return ""
}

// rivalMethod answers with [Witness.Rival].
var rivalMethod = rpc.Method[rpc.Nothing, string]{Name: "rebuild.rival"}

func (r *Rebuilder) serveRival(*loop.Task, string, *rpc.Nothing) (*string, error) {
	if r.witness == nil {
		return new(""), nil
	}
	return new(r.witness.Rival()), nil
}

// rivals describes two disks that refute each other. That shows two histories even if no log has been written since they parted.
// A node that has one fails its comparison, so no other need be asked.
func (r *Rebuilder) rivals(t *loop.Task, e *evidence) string {
	answering := slices.Sorted(maps.Keys(e.answered))
	for _, name := range answering {
		rival, err := r.serveRival(t, "", nil)
		if name != r.Name {
			if e.answered[name].comparedWithAll(answering) || !r.peers.Get(name).Up {
				continue
			}
			rival, err = rivalMethod.Call(t, r.Endpoint, name, &rpc.Nothing{}, compareTimeout)
		}
		if err == nil && *rival != "" {
			return fmt.Sprintf("the cluster has two histories: the disks of %s and %s have each heard more from the other than that holds. %s", name, *rival, chooseAHistory)
		}
	}
	return ""
}

const chooseAHistory = "Stop every node, move away any data directory that has the history which you do not want, " +
	"and run 'switchyard metadata restore' again, with a backup of the other or with none"

// refuseFork fails if some log has two histories. No log is rebuilt then, since one that was idle has two as well and does not show it. Each
// that has a chain is told why, for good: that chain may be of either history, and so may the nodes that the store has been told to wait for.
func (r *Rebuilder) refuseFork(t *loop.Task, e *evidence) error {
	store, why := r.logs.Store, ""
	e.addChains(store)
	seen := e.sightings(t)
	// A rehearsal that has changed one log may show only in another, which it had merely rebuilt.
	suspect := slices.ContainsFunc(slices.Collect(maps.Values(e.logs)), (*logEvidence).mayBeRehearsed)
	for _, id := range slices.Sorted(maps.Keys(seen)) {
		if l := e.logs[id]; l.known != nil && l.known.Recovery.Forked != "" {
			why = l.known.Recovery.Forked
			break
		} else if why == "" && l.wanted(store) {
			found := cmp.Or(fork(seen[id]), outlived(seen[id]))
			if found == "" && l.known != nil && !l.known.Recovery.Inventoried {
				if backup := &seen[id][len(seen[id])-1]; suspect {
					backup.restores = slices.Concat(backup.restores, l.known.Recovery.Tentative)
				}
				found = rehearsed(seen[id])
			}
			if found != "" {
				why = fmt.Sprintf("log %q has two histories: %s. %s", l.name, found, chooseAHistory)
			}
		}
	}
	if why == "" {
		why = cmp.Or(e.namesakes(), r.rivals(t, e))
	}
	if why == "" {
		return nil
	}
	for _, c := range store.Chains() {
		if c.Recovering() && c.Recovery.Forked == "" {
			next := *c
			next.Recovery = new(*c.Recovery)
			next.Recovery.Forked = why
			if err := store.Replace(t, c, &next, nil); err != nil && !errors.Is(err, metastore.ErrChanged) {
				return err
			}
		}
	}
	return errors.New(why)
}

// mayBeAnotherHistory reports whether a recovering chain has missed a record's last restore, may be a rehearsal's, or has gone on beyond a gap that the record has not
// crossed. What that chain has given up must not get into the record, whose history may be the one that is kept.
func mayBeAnotherHistory(c *chain.Chain, record LogRecord) bool {
	n, reached := len(record.Restores), record.Open.End.Position
	unattested := slices.ContainsFunc(c.Recovery.Unattested, func(id uint64) bool { return !slices.Contains(record.Restores, id) })
	return unattested || n > 0 && !slices.Contains(c.Restores, record.Restores[n-1]) || c.Resumed() > reached || chain.EraOf(c.LostTo) > chain.EraOf(reached)
}
