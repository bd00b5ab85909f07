package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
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
	sums, flaw := check(t, &tagger{blobs: blobs, site: site, length: length, mayWrite: func(t *loop.Task) error { return s.Claim(t, site, "") }})
	if flaw != nil && !lasting(flaw) {
		return classify(flaw)
	}
	if flaw == nil {
		// A scrub thus also replaces an owner's record that has been lost, before another cluster finds it missing.
		if s.Claim(t, site, "") == nil && len(sums) > 0 {
			_ = sums.store(t, blobs, site) // A location may be read-only or full, and the segment is intact.
		}
		return nil
	}
	if _, err := s.claimable(t, blobs, site, ""); err != nil {
		return err
	}
	// The claim waits until there is something to write. An owner's record would make a bare mount point pass for the archive.
	claiming := func(t *loop.Task, from, to loglet.Offset) ([][]byte, error) {
		batches, err := source(t, from, to)
		if err == nil && from == 0 {
			err = s.Claim(t, site, "")
		}
		return batches, err
	}
	defer s.uncache(indexKey{site.Location, site.ID})
	if err = write(t, blobs, site, length, claiming); err != nil && !errors.Is(flaw, blob.ErrNotFound) {
		return fmt.Errorf("%w: %w: %w", loglet.ErrCorrupt, flaw, err)
	}
	return err
}

// Confirm implements [chain.Archive]. A Fill that finds every object there writes nothing, and the last Put may have failed at its sync.
func (s *Store) Confirm(t *loop.Task, site loglet.Placement) error {
	blobs, err := s.open(t, site)
	if err != nil {
		return err
	}
	return request(t, writePatience, func(ctx context.Context) error {
		_, err := originalOrKept(ctx, blobs, indexName(site), func(name string) ([]byte, error) { return nil, blob.Confirm(ctx, blobs, name) })
		return err
	})
}

// check reads every block below length, against an index that is fetched for the purpose. In format 4 it returns the batches' digests.
// It mends the index of tags as it goes.
func check(t *loop.Task, tags *tagger) (sums digests, _ error) {
	blobs, site, length := tags.blobs, tags.site, tags.length
	x, err := fetchIndex(t, blobs, site)
	for at := loglet.Offset(0); err == nil && at < length; {
		var batches [][]byte
		batches, err = readBlocks(t, blobs, site, x, loglet.Range{From: at, To: length, Limit: maxRead})
		for _, b := range batches {
			_ = tags.add(t, at, b) // A location may be read-only or full, and the segment is intact.
			at++
		}
		if before := sums; err == nil && !chain.ArchivedOf(site).Stamped {
			sums, err = fetch(t, readPatience, func(context.Context) (digests, error) { return before.with(batches...), nil })
		}
	}
	return sums, err
}

// keepCutOff copies a part that is about to be written over, if it has intact batches from length on. An accepted loss has cut those off.
func keepCutOff(t *loop.Task, blobs blob.Store, site loglet.Placement, number int, length loglet.Offset) error {
	listed, err := list(t, blobs, partName(site, number))
	if err != nil || len(listed) == 0 || listed[0].Name != partName(site, number) {
		return err
	}
	part := listed[0]
	return request(t, writePatience, func(ctx context.Context) error {
		data := make([]byte, part.Size)
		if err := readAround(ctx, blobs, part.Name, 0, data); err != nil {
			return err
		}
		islets, err := newScan(site, nil, number, bytes.Clone(data)).run(ctx)
		if err != nil || !slices.ContainsFunc(islets, func(i islet) bool { return i.To > length }) {
			return err
		}
		return blobs.Put(ctx, fmt.Sprintf("%s%scut-%08x", part.Name, keptInfix, crc32.Checksum(data, castagnoli)), bytes.NewReader(data))
	})
}

// write puts every part, and then the index.
func write(t *loop.Task, blobs blob.Store, site loglet.Placement, length loglet.Offset, source loglet.Source) error {
	put := func(name string, pieces [][]byte) error {
		return request(t, writePatience, func(ctx context.Context) error {
			return blobs.Put(ctx, name, bytes.NewReader(bytes.Join(pieces, nil)))
		})
	}
	l, tags := layout{stamp: stampOf(site)}, tagger{blobs: blobs, site: site, length: length}
	for l.next < length {
		batches, err := source(t, l.next, length)
		if err != nil {
			return err
		}
		for _, b := range batches {
			// In an older format, a read by tag would pass over the batch.
			if header, ok := batch.Header(b); ok && header.InColumns() && !chain.ArchivedOf(site).Columns {
				return fmt.Errorf("batch %d has tags or is compressed, which %s in %s is too old a format for", l.next, indexName(site), site.Location)
			}
			if n, part := l.add(b, l.next+1 == length); part != nil {
				if l.next == length {
					if err := keepCutOff(t, blobs, site, n, length); err != nil {
						return err
					}
				}
				if err := put(partName(site, n), part); err != nil {
					return err
				}
			}
			if err := tags.add(t, l.next-1, b); err != nil {
				return err
			}
		}
	}
	return put(indexName(site), [][]byte{l.index.encode(site, !tags.tagged)})
}
