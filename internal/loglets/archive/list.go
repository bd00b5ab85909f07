package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

var _ loglet.Lister = (*Store)(nil)

// listsAtOnce is how many of an archive's 256 prefixes are listed together.
const listsAtOnce = 16

// Locations implements [loglet.Lister]. There are none but those in placements.
func (s *Store) Locations() []string { return nil }

// List implements [loglet.Lister]. It lists the placements that have an index or any part.
func (s *Store) List(t *loop.Task, location string) ([]loglet.Placement, error) {
	blobs, err := s.open(t, loglet.Placement{Location: location})
	if err != nil {
		return nil, err
	}
	var all []loglet.Placement
	for first := 0; first < 256; first += listsAtOnce {
		found := make([][]blob.Object, listsAtOnce)
		failures := make([]error, listsAtOnce)
		_ = loop.Each(t, found, func(t *loop.Task, i int, _ []blob.Object) error {
			found[i], failures[i] = fetch(t, writePatience, func(ctx context.Context) ([]blob.Object, error) {
				return blobs.List(ctx, fmt.Sprintf("%02x/", first+i))
			})
			return nil
		})
		if err := cmp.Or(failures...); err != nil { // The others would only repeat it.
			return nil, err
		}
		for _, object := range slices.Concat(found...) {
			p, ok := placementOf(location, object.Name)
			if !ok || len(all) > 0 && all[len(all)-1].ID == p.ID {
				continue
			}
			if originalName(object.Name) == indexName(p) { // No part is left whose name tells a later format from format 5.
				for _, format := range laterFormats {
					if _, err := fetchIndex(t, blobs, format.At(p.ID, location)); err == nil {
						p = format.At(p.ID, location)
						break
					}
				}
			}
			all = append(all, p)
		}
	}
	return all, nil
}

// laterFormats are those whose index has the name of one in format 5.
var laterFormats = []chain.Archived{{Stamped: true, Wide: true, Columns: true}, {Stamped: true, Wide: true}}

// placementOf returns the placement of which an object is the index or a part.
func placementOf(location, name string) (loglet.Placement, bool) {
	var id uint64
	if _, err := fmt.Sscanf(name[len("00/"):], "%16x", &id); err == nil {
		for _, format := range append([]chain.Archived{{Stamped: true}, {}}, laterFormats...) {
			p := format.At(id, location)
			if _, isPart := partNumber(p, name); isPart || originalName(name) == indexName(p) {
				return p, true
			}
		}
	}
	return loglet.Placement{}, false
}

// Inspect implements [loglet.Lister]. Only a fill writes an archive, so all of it is committed.
// An index that is damaged or missing is an error, beside which the extent is that of the parts. If the error is
// [blob.ErrNotFound], the segment may go on beyond that extent: the copy may be unfinished, or half deleted.
func (s *Store) Inspect(t *loop.Task, p loglet.Placement) (loglet.Extent, error) {
	blobs, err := s.open(t, p)
	if err != nil {
		return loglet.Extent{}, err
	}
	x, err := fetchIndex(t, blobs, p)
	if lasting(err) {
		tail, failure := s.searchedTail(t, blobs, p)
		return loglet.Extent{Tail: tail, Commit: tail}, cmp.Or(failure, err)
	} else if err != nil || len(x) == 0 {
		return loglet.Extent{}, classify(err)
	}
	return loglet.Extent{Tail: x[len(x)-1].To, Commit: x[len(x)-1].To}, nil
}

// Committed implements [loglet.Prover]. An archive holds only what was given to a fill.
func (s *Store) Committed(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	extent, err := s.Inspect(t, p)
	return extent.Commit, err
}

// searchedTail returns the offset after the last intact batch in a segment's parts.
func (s *Store) searchedTail(t *loop.Task, blobs blob.Store, site loglet.Placement) (tail loglet.Offset, _ error) {
	parts, err := listParts(t, blobs, site)
	if err != nil {
		return 0, err
	}
	for _, part := range parts {
		islets, err := s.search(t, blobs, site, nil, part)
		if err != nil {
			return 0, err
		}
		for _, i := range islets {
			tail = max(tail, i.To)
		}
	}
	return tail, nil
}
