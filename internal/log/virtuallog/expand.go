package virtuallog

import (
	"context"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A node reads, caches and sends a compressed batch as it is stored. Only for a reader that takes no frames, or that wants
// a part of the batch, does it expand the parcel. A megabyte of frames may hold a gigabyte of zeros, so it does that
// for one page at a time, just before the reader takes it. Followers share the result through the cache.

const (
	// maxExpanded bounds the plain bytes of such a page. The largest batch fits.
	maxExpanded = loglet.MaxBatch
	// To expand more than maxExpandedOnLoop bytes takes longer than to hand them to another thread.
	maxExpandedOnLoop = 16 << 10
)

// mustExpand reports whether the reader cannot be sent a parcel as it is. So no reader ever gets an entry from outside its range.
func (s *scan) mustExpand(p *Parcel) bool {
	if s.Filter != nil {
		return p.Compressed() && p.hasAny(s.Filter)
	}
	return p.Compressed() && (!s.Frames || p.Start.Position < s.first || p.End.Position > s.To)
}

// held is the memory that some parcels take while the reader is given them.
func (s *scan) held(parcels []*Parcel) int {
	plain := 0
	for _, p := range parcels {
		if s.mustExpand(p) {
			plain += p.Frame.Plain
		}
	}
	return size(parcels) + min(plain, maxExpanded)
}

// nextPage returns the first of some parcels, in a form that the reader takes. If they are expanded, the caller has a reference to each.
func (s *scan) nextPage(t *loop.Task, sp *span, parcels []*Parcel) (page []*Parcel, expanded bool, _ error) {
	if n := slices.IndexFunc(parcels, s.mustExpand); n < 0 {
		return parcels, false, nil
	} else if n > 0 {
		return parcels[:n], false, nil
	}
	from, n := parcels[0].Start.Offset, 1
	for bytes := parcels[0].PlainBytes(); n < len(parcels) && parcels[n].Start.Offset == from+loglet.Offset(n); n++ {
		if bytes += parcels[n].PlainBytes(); bytes > maxExpanded || (s.Frames || s.Filter != nil) && !s.mustExpand(parcels[n]) {
			break
		}
	}
	wanted := loglet.Range{From: from, To: from + loglet.Offset(n), Limit: maxExpanded, Priority: loglet.Priority{Class: sp.class}}
	page, err := s.logs.cache.load(t, ^sp.cacheKey, wanted, s.Follow, func(r loglet.Range) ([]*Parcel, error) {
		return expandAll(t, parcels[:r.To-r.From])
	})
	if err != nil {
		return nil, false, api.Errorf(api.Error_UNKNOWN, "cannot read segment %d of log %q: %v", sp.from.Segment, s.Name(), err)
	}
	return page, true, nil
}

// expandAll returns parcels that are not compressed, with a reference to each.
func expandAll(t *loop.Task, parcels []*Parcel) ([]*Parcel, error) {
	parcels, bytes := slices.Clone(parcels), 0
	for _, p := range parcels {
		p.Buffer.Retain() // The task may be cancelled while another thread still reads them.
		bytes += p.Frame.Plain
	}
	all := func(context.Context) (_ []*Parcel, err error) {
		for i, p := range parcels {
			if parcels[i], err = p.expand(); err != nil {
				return nil, err
			}
		}
		return parcels, nil
	}
	if bytes <= maxExpandedOnLoop {
		return all(context.Background())
	}
	return loop.Block(t, timeouts.Read, all)
}

// expand trades the caller's reference to a parcel for one to a parcel that is not compressed.
func (p *Parcel) expand() (_ *Parcel, err error) {
	if !p.Compressed() {
		return p, nil
	}
	defer p.Buffer.Release()
	plain := &Parcel{Start: p.Start, End: p.End, Spans: p.Spans, Tags: p.Tags, Saved: p.Frame.Plain - len(p.Frame.Data)}
	plain.size = p.size + plain.Saved
	plain.Entries, err = p.Frame.Expand(plain.room(p.Frame.Room()))
	return plain, err
}
