package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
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

// Held serves [loglet.Held]. It reads each location's blocks, and passes over those that are missing or damaged.
func (s *Store) Held(t *loop.Task, p loglet.Placement, from loglet.Offset) (held []loglet.Span, _ error) {
	const attempts = 2
	for _, site := range chain.Sites(p) {
		blobs, x, err := s.openIndex(t, site)
		if err != nil && s.hasParts(t, site) {
			return nil, fmt.Errorf("%s has parts that may be intact, but %s cannot be read: %w", site.Location, indexName(site), err)
		}
		for at, failures := from, 0; err == nil && len(x) > 0 && at < x[len(x)-1].To; {
			var batches [][]byte
			if batches, err = readBlocks(t, blobs, site, x, loglet.Range{From: at, To: math.MaxInt64, Limit: maxRead}); err == nil {
				held = append(held, loglet.Span{From: at, To: at + loglet.Offset(len(batches))})
				at, failures = held[len(held)-1].To, 0
				continue
			}
			block := x.covering(at, at+1, 0)[0]
			if failures++; failures < attempts && !errors.Is(err, context.DeadlineExceeded) {
				err = nil
			} else if damaged(t, blobs, site, block, err) {
				at, failures, err = block.To, 0, nil
			} else if _, gone := fetchIndex(t, blobs, site); gone == nil { // Or else the whole location fails, and may for good.
				return nil, fmt.Errorf("%s answers, but does not send %s (remove that if it is lost): %w", site.Location, partName(site, int(block.Part)), err)
			}
		}
	}
	return held, nil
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

// listParts lists a segment's parts in order, each followed by the copies that takeovers have kept of it.
func listParts(t *loop.Task, blobs blob.Store, site loglet.Placement) ([]blob.Object, error) {
	objects, err := list(t, blobs, prefix(site))
	return slices.DeleteFunc(objects, func(o blob.Object) bool { return originalName(o.Name) == indexName(site) }), err
}

// damaged reports whether a block's read has failed for a reason that will last, and not because the store is busy or out of reach.
func damaged(t *loop.Task, blobs blob.Store, site loglet.Placement, block entry, err error) bool {
	if failure, ok := errors.AsType[*fs.PathError](err); ok && failure.Op == "read" || errors.Is(err, blob.ErrNotFound) || errors.Is(err, chain.ErrDamagedObject) {
		return true
	} else if errors.Is(err, context.DeadlineExceeded) {
		return false
	}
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
