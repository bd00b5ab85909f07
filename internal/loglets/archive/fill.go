package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Fill implements [loglet.Store]. It reads and checks all that each location has already, and
// writes the whole segment to one that lacks anything. So one call makes a new copy, finishes an
// interrupted one, and repairs a damaged one. With a source that only fails, it is a scrub.
//
// Writing over a damaged copy is safe even while that copy is read or is the source, because each
// object is replaced atomically, and by the bytes that it should have had.
func (s *Store) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	var errs []error
	for _, site := range chain.Sites(p) {
		errs = append(errs, s.fillSite(t, site, length, source))
	}
	return errors.Join(errs...)
}

func (s *Store) fillSite(t *loop.Task, site loglet.Placement, length loglet.Offset, source loglet.Source) error {
	blobs, err := s.open(t, site)
	if err != nil {
		return err
	}
	flaw := check(t, blobs, site, length)
	// A scrub thus also replaces an owner's record that has been lost, before another cluster finds it missing.
	if err := s.Claim(t, site, ""); flaw == nil || errors.Is(flaw, errFormat) {
		return flaw
	} else if err != nil {
		return err
	}
	if err = write(t, blobs, site, length, source); err != nil && !errors.Is(flaw, blob.ErrNotFound) {
		return fmt.Errorf("%w: %w: %w", loglet.ErrCorrupt, flaw, err)
	}
	return err
}

// check reads every block below length, against an index that is fetched for the purpose.
func check(t *loop.Task, blobs blob.Store, site loglet.Placement, length loglet.Offset) error {
	x, err := fetchIndex(t, blobs, site)
	for at := loglet.Offset(0); err == nil && at < length; {
		var batches [][]byte
		batches, err = readBlocks(t, blobs, site, x, loglet.Range{From: at, To: length, Limit: maxRead})
		at += loglet.Offset(len(batches))
	}
	return err
}

// Held serves [loglet.Held]. It reads each location's blocks, and searches the parts that have a damaged one, or no index.
func (s *Store) Held(t *loop.Task, p loglet.Placement, from loglet.Offset) (held []loglet.Span, _ error) {
	for _, site := range chain.Sites(p) {
		spans, err := s.heldAt(t, site, from)
		if err != nil {
			return nil, err
		}
		held = append(held, spans...)
	}
	return held, nil
}

func (s *Store) heldAt(t *loop.Task, site loglet.Placement, from loglet.Offset) (held []loglet.Span, _ error) {
	const attempts = 2
	blobs, x, err := s.openIndex(t, site)
	if blobs != nil && lasting(err) {
		return s.salvageable(t, blobs, site, nil, from)
	} else if err != nil && s.hasParts(t, site) {
		return nil, fmt.Errorf("%s has parts that may be intact, but %s cannot be read (remove that if it is lost): %w", site.Location, indexName(site), err)
	}
	for at, failures := from, 0; len(x) > 0 && at < x[len(x)-1].To; {
		batches, err := readBlocks(t, blobs, site, x, loglet.Range{From: at, To: math.MaxInt64, Limit: maxRead})
		if err == nil {
			held = append(held, loglet.Span{From: at, To: at + loglet.Offset(len(batches))})
			at, failures = held[len(held)-1].To, 0
			continue
		}
		blocks := x.covering(at, math.MaxInt64, math.MaxInt) // the rest of its part
		if failures++; failures < attempts && !errors.Is(err, context.DeadlineExceeded) {
			continue
		}
		if !damaged(t, blobs, site, blocks, err) {
			if _, gone := fetchIndex(t, blobs, site); gone != nil && !lasting(gone) {
				break // The whole location fails, and may for good.
			}
			return nil, unsent(site, partName(site, int(blocks[0].Part)), err)
		}
		spans, err := s.salvageable(t, blobs, site, x, at)
		if err != nil {
			return nil, err
		}
		held, at, failures = append(held, spans...), blocks[len(blocks)-1].To, 0
	}
	return held, nil
}

func unsent(site loglet.Placement, name string, err error) error {
	return fmt.Errorf("%s answers, but does not send %s (remove that if it is lost): %w", site.Location, name, err)
}

// hasParts reports whether a location answers, and lists any of a segment's parts.
func (s *Store) hasParts(t *loop.Task, site loglet.Placement) bool {
	blobs, err := s.open(t, site)
	if err != nil {
		return false
	}
	parts, _ := listParts(t, blobs, site)
	return len(parts) > 0
}

// damaged reports whether a read of the last blocks of a part has failed for a reason that will last, and not because the store is busy or out of reach.
func damaged(t *loop.Task, blobs blob.Store, site loglet.Placement, blocks []entry, err error) bool {
	if lasting(err) {
		return true
	} else if errors.Is(err, context.DeadlineExceeded) {
		return false
	}
	block := blocks[len(blocks)-1]
	copies, err := list(t, blobs, partName(site, int(block.Part)))
	return err == nil && !slices.ContainsFunc(copies, func(o blob.Object) bool { return o.Size >= int64(block.Position)+int64(block.Size) })
}

// write puts every part, and then the index.
func write(t *loop.Task, blobs blob.Store, site loglet.Placement, length loglet.Offset, source loglet.Source) error {
	put := func(name string, pieces [][]byte) error {
		return t.Block(writeTimeout, func(ctx context.Context) error {
			return blobs.Put(ctx, name, bytes.NewReader(bytes.Join(pieces, nil)))
		})
	}
	var l layout
	for l.next < length {
		batches, err := source(t, l.next, length)
		if err != nil {
			return err
		}
		for _, b := range batches {
			if n, part := l.add(b, l.next+1 == length); part != nil {
				if err := put(partName(site, n), part); err != nil {
					return err
				}
			}
		}
	}
	return put(indexName(site), [][]byte{l.index.encode()})
}
