package virtuallog

import (
	"cmp"
	"iter"
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A Filter is the tags that a reader wants, in order and each once. A nil one wants every entry.
type Filter []batch.Tag

// NewFilter returns the filter for some tags, or nil if there are none.
func NewFilter(tags []uint64) (f Filter) {
	for _, tag := range tags {
		f = append(f, batch.Tag(tag))
	}
	slices.Sort(f)
	return slices.Compact(f)
}

func (f Filter) has(tag batch.Tag) bool {
	if len(f) == 1 {
		return f[0] == tag
	}
	_, found := slices.BinarySearch(f, tag)
	return found
}

// A Run is neighbouring entries of a parcel that have one tag. It is small, since a batch may have thousands.
type Run struct {
	Tag batch.Tag
	// First is the index of its first entry. From and To are places in the parcel's entries.
	First, Count, From, To int32
}

// usualRuns is enough for a full batch of entries of 1 KB.
const usualRuns = 256

// Select appends to runs, in the log's order, those of the parcel that a filter wants. It is called on the loop.
//
// A scan of history has its parcels to itself, and passes over each once. But all the shards that follow a log through
// this node share one. So the second to come sorts its runs by tag, and from then on a reader pays only for its own.
func (p *Parcel) Select(runs []Run, f Filter) []Run {
	if p.Compressed() { // It would have been expanded if the reader wanted any of it.
		return runs
	}
	if !p.selected {
		p.selected = true
		if !p.hasAny(f) {
			return runs
		}
		for run := range p.runs() {
			if f.has(run.Tag) {
				runs = append(runs, run)
			}
		}
		return runs
	}
	if p.grouped == nil {
		p.grouped = slices.AppendSeq(make([]Run, 0, min(len(p.Tags)/batch.TagSize, usualRuns)), p.runs())
		slices.SortFunc(p.grouped, func(a, b Run) int { return cmp.Compare(a.Tag, b.Tag) })
	}
	// Each list leaps to where the other is, so the work goes by the shorter one.
	before := len(runs)
	for rest := p.grouped; len(f) > 0 && len(rest) > 0; {
		switch tag := rest[0].Tag; {
		case tag == f[0]:
			runs, rest = append(runs, rest[0]), rest[1:]
		case tag < f[0]:
			i, _ := slices.BinarySearchFunc(rest, f[0], func(r Run, tag batch.Tag) int { return cmp.Compare(r.Tag, tag) })
			rest = rest[i:]
		default:
			i, _ := slices.BinarySearch(f, tag)
			f = f[i:]
		}
	}
	slices.SortFunc(runs[before:], func(a, b Run) int { return cmp.Compare(a.First, b.First) })
	return runs
}

// hasAny looks only at the tags, and so needs no entries.
func (p *Parcel) hasAny(f Filter) bool {
	if len(p.Tags) == 0 {
		return f.has(0)
	}
	for i := range len(p.Tags) / batch.TagSize {
		if f.has(p.Tags.At(i)) {
			return true
		}
	}
	return false
}

func (p *Parcel) runs() iter.Seq[Run] {
	return func(yield func(Run) bool) {
		count := int32(p.End.Position - p.Start.Position)
		for run := (Run{}); run.First < count; run = (Run{First: run.First + run.Count, From: run.To}) {
			run.Tag, run.Count = p.Tags.At(int(run.First)), 1
			for run.First+run.Count < count && p.Tags.At(int(run.First+run.Count)) == run.Tag {
				run.Count++
			}
			entries := p.Entries[run.From:]
			if run.First+run.Count < count {
				entries, _ = entries.Cut(int(run.Count))
			}
			if run.To = run.From + int32(len(entries)); !yield(run) {
				return
			}
		}
	}
}
