package sim

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
)

// A restore that forgot every commit point would report a larger loss, and the operator would accept it. So the auditor
// does not take the restore's word. It reads the disks that are present and sound, and works out what must not be given up.

// A remnant is what those disks hold of a segment that had taken over.
type remnant struct {
	segment *chain.Segment
	// ends has the end of each batch that can be reached from the first, and that was in the log.
	ends []batch.Boundary
	// proven is how many of those a commit point on the disks, or the begin of a successor which has one, shows to be final.
	proven loglet.Offset
}

// remnants reads the disks, while all the machines are down. It leaves out the copies
// that repair has made, so a restore may keep more than it demands.
func (a *auditor) remnants(name string) (all []*remnant) {
	lost := a.lost[name]
	if lost == nil {
		return nil
	}
	byID := map[uint64]*remnant{}
	var links []chain.Link
	for _, id := range slices.Sorted(maps.Keys(a.bySegment)) {
		d := a.bySegment[id]
		if d.logID != lost.ID || !d.acknowledged() {
			continue
		}
		batches, commit := a.surviving(d.placement)
		length := d.committed
		if d.segment.End != nil {
			length = d.segment.End.Offset
		}
		r := &remnant{segment: d.segment}
		for _, b := range batches[:min(int(length), len(batches))] {
			r.ends = append(r.ends, b.End())
		}
		r.proven = min(commit, loglet.Offset(len(r.ends)))
		if all, byID[id] = append(all, r), r; r.proven == 0 {
			continue
		}
		description, err := chain.ReadDescription(batches[0])
		if must(err); description.Previous != nil {
			links = append(links, *description.Previous)
		}
	}
	for _, link := range links {
		if r := byID[link.ID]; r != nil {
			r.proven = min(link.End.Offset, loglet.Offset(len(r.ends)))
		}
	}
	return all
}

// surviving returns a placement's batches up to the first that no present and sound disk has, and the commit point on those disks.
func (a *auditor) surviving(p loglet.Placement) (batches []batch.Batch, commit loglet.Offset) {
	all := stripes(p)
	if len(all) == 0 {
		held := a.w.central.segments[p.ID]
		if held == nil {
			return nil, 0
		}
		for _, unpack := range held.batches {
			batches = append(batches, unpack(nil))
		}
		return batches, held.commit
	}
	width, found := loglet.Offset(len(all)), map[loglet.Offset]batch.Batch{}
	for i, stripe := range all {
		var highest loglet.Offset
		for _, member := range stripe.Members {
			m := a.w.machine(member.Node)
			if n, _ := a.truth.Node(m.name); m.absent || m.lossy || n.State == metastore.Retired {
				continue // An operator who retires a node before it has answered gives up its disk.
			}
			reports, err := disk.CheckFS(m.fs.Crash(nil), disk.CheckOptions{Only: member.Copy, Visit: func(at loglet.Offset, raw []byte) {
				found[at*width+loglet.Offset(i)] = bytes.Clone(raw)
			}})
			must(err)
			for report := range reports {
				if len(report.Stored) > 1 || len(report.Stored) == 1 && report.Stored[0].To-report.Stored[0].From > 1 {
					highest = max(highest, report.Commit) // A single batch does not show which stripe its commit point counts.
				}
			}
		}
		if stops := highest*width + loglet.Offset(i); i == 0 || stops < commit {
			commit = stops
		}
	}
	for b := found[0]; b != nil; b = found[loglet.Offset(len(batches))] {
		batches = append(batches, b)
	}
	return batches, commit
}

// checkLoss holds a log whose loss has been accepted against its remnants. It must have kept each entry
// that they prove to be final, and each of their other entries must be in the log or in an operator's file.
func (a *auditor) checkLoss(name string, remnants []*remnant) {
	w, c := a.w, a.truth.Chain(name)
	type place struct {
		segment  uint64
		position batch.Position
	}
	saved := map[place]bool{}
	for file, lines := range w.unproven {
		for line := range bytes.Lines(lines) {
			var e repair.UnprovenEntry
			if must(json.Unmarshal(line, &e)); strings.HasPrefix(file, name+"-") {
				saved[place{e.Segment, e.Position}] = true
			}
		}
	}
	trim := min(c.Trim, max(a.lost[name].Trim, a.lost[name].TrimAsked)) // A trim that was held back goes on once the log is confirmed.
	for _, r := range remnants {
		if len(r.ends) == 0 {
			continue
		}
		kept := r.segment.Start
		if s := c.Segment(r.segment.Number); s != nil && s.ID == r.segment.ID {
			if s.End == nil && s.AcceptedEnd == nil {
				continue // A seal is to end it.
			}
			kept = cmp.Or(s.End, s.AcceptedEnd).Position
		}
		kept = max(kept, trim, r.segment.Start) // A missing stretch has the ID of its last segment, and an earlier start.
		if r.proven > 0 && kept < r.ends[r.proven-1].Position {
			w.violate("log %s has given up positions from %d on, and the disks prove segment %d up to %d", name, kept, r.segment.Number, r.ends[r.proven-1].Position)
		}
		for p := kept; p < r.ends[len(r.ends)-1].Position; p++ {
			w.reach(UnprovenSaved)
			if !saved[place{r.segment.Number, p}] {
				w.violate("log %s has given up position %d, which is intact in segment %d, and no file has it", name, p, r.segment.Number)
				return
			}
		}
	}
}

// noteLosses checks the bounds that an accepted loss has just given to sealed segments, and remembers them for the restores to come.
func (a *auditor) noteLosses(old, c *chain.Chain) {
	for s := range c.Segments.All() {
		was, from, d := old.Segment(s.Number), a.givenUpFrom[s.ID], a.bySegment[s.ID]
		switch {
		case was == nil || was.End == nil || s.End == nil || from == nil || d == nil:
		case s.End.Offset < was.End.Offset:
			if a.cutAt[s.ID] = s.End.Offset; s.End.Position < min(*from, was.End.Position) && s.End.Position > c.Trim || c.LostTo < was.End.Position {
				a.w.violate("segment %d of log %s is cut at %d, and the operator gave it up from %d", s.Number, c.Name, s.End.Position, *from)
			}
		case was.Unplaced() && !s.Unplaced():
			// A stand-in whose remnant has been kept begins with a hole, which also covers what was missing before the segment.
			covered := *from <= max(s.Start, c.Trim) && s.Holes.From == s.Start && d.segment.Start <= s.Holes.To
			trimmed := max(s.Start, d.segment.Start) <= c.Trim
			if a.widenedTo[s.ID] = s.Start; s.Start != d.segment.Start && !trimmed && !(covered && s.Start < d.segment.Start) {
				a.w.violate("segment %d of log %s began at %d, and its remnant begins at %d", s.Number, c.Name, d.segment.Start, s.Start)
			}
		}
	}
}

// widened reports whether a segment has the start that it got when its remnant was kept.
func (a *auditor) widened(s *chain.Segment) bool {
	start, ok := a.widenedTo[s.ID]
	return ok && start == s.Start
}

// restGivenUp reports whether what a sealed segment had beyond its end is in a gap, or in the hole with which a remnant begins.
func (a *auditor) restGivenUp(c *chain.Chain, s *chain.Segment) bool {
	next := c.NextWritten(s)
	return a.gapEndsAt(c, c.Segment(s.Number+1).Start) || next.Start > s.End.Position && a.gapEndsAt(c, next.Start) || next.Start == s.End.Position && a.widened(next)
}
