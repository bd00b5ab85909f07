package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Each batch has its own checksum, and names its segment and its offset. So damage to an index costs no batch, and damage to
// a block only those that it touches: the others are found by a search of the part (scan.go). A read does that when no location has the block
// whole. Readers, repair and an accepted loss therefore agree on what is left, and a fill writes a lost index again.

const (
	// The findings of cachedSearches searches are kept, which is all of two full segments, for searchLasts at most.
	cachedSearches = 128
	searchLasts    = 10 * time.Minute
	// sectorBytes is how much of a file is given up around a byte that the medium cannot read.
	sectorBytes = 4 << 10
)

// A searchKey names an object, and the segment that was looked for in it.
type searchKey struct {
	location string
	part     blob.Object
	segment  uint64
}

// A search is the islets that were found in one object.
type search struct {
	searchKey
	at     time.Time
	islets []islet
}

// listParts lists a segment's parts in order, each followed by the copies that takeovers have kept of it.
func listParts(t *loop.Task, blobs blob.Store, site loglet.Placement) ([]blob.Object, error) {
	objects, err := list(t, blobs, prefix(site))
	return slices.DeleteFunc(objects, func(o blob.Object) bool {
		_, isPart := partNumber(site, o.Name)
		return !isPart
	}), err
}

// salvage is Read at one location, with no trust in its blocks. It returns nothing if the first batch is not to be had there.
// The index says only where to look first, since it may be another segment's.
func (s *Store) salvage(t *loop.Task, site loglet.Placement, r loglet.Range) ([][]byte, error) {
	blobs, x, err := s.openIndex(t, site)
	if err != nil && !lasting(err) {
		return nil, err
	}
	likeliest := 0
	for _, e := range x {
		if e.From <= r.From {
			likeliest = int(e.Part)
		}
	}
	number := func(part blob.Object) int {
		n, _ := partNumber(site, part.Name)
		return n
	}
	distance := func(part blob.Object) int { return max(number(part)-likeliest, likeliest-number(part)) }
	parts, err := listParts(t, blobs, site)
	slices.SortStableFunc(parts, func(a, b blob.Object) int { return cmp.Compare(distance(a), distance(b)) })
	for len(parts) > 0 {
		part := parts[0]
		parts = parts[1:]
		islets, failure := s.search(t, blobs, site, x, part)
		if errors.Is(failure, blob.ErrStalled) {
			return nil, failure
		}
		err = errors.Join(err, failure)
		for _, i := range slices.Backward(islets) {
			if r.From < i.From || i.To <= r.From {
				continue
			}
			batches, err := fetch(t, readPatience, func(ctx context.Context) ([][]byte, error) { return i.read(ctx, blobs, part.Name, stampOf(site)) })
			if err != nil {
				s.forget(site, part)
				return nil, fmt.Errorf("%s in %s: %w", part.Name, site.Location, err)
			}
			return within(batches[r.From-i.From:], r), nil
		}
		// Parts are in the order of their batches, so a read of a lost batch need not fetch them all.
		hasEarlier := slices.ContainsFunc(islets, func(i islet) bool { return i.proven && i.From < r.From })
		hasLater := slices.ContainsFunc(islets, func(i islet) bool { return i.proven && i.From > r.From })
		parts = slices.DeleteFunc(parts, func(other blob.Object) bool {
			_, searched := s.searched(site, other)
			return !searched && (hasEarlier && number(other) < number(part) || hasLater && number(other) > number(part))
		})
	}
	return nil, err
}

func (i islet) read(ctx context.Context, blobs blob.Store, name string, stamp stamp) ([][]byte, error) {
	data, err := blobs.GetRange(ctx, name, int64(i.position), int64(i.size))
	if err != nil {
		return nil, err
	}
	if le.PutUint32(data, i.firstLength); crc32.Checksum(data, castagnoli) != i.sum {
		return nil, fmt.Errorf("batches %d to %d fail their checksum: %w", i.From, i.To, chain.ErrDamagedObject)
	}
	return splitBatches(stamp, data), nil
}

// Held serves [loglet.Held]. It searches all the parts at each location anew.
func (s *Store) Held(t *loop.Task, p loglet.Placement, _ loglet.Offset) (held []loglet.Span, _ error) {
	for _, site := range chain.Sites(p) {
		spans, err := s.heldAt(t, site)
		if err != nil {
			return nil, err
		}
		held = append(held, spans...)
	}
	return held, nil
}

func (s *Store) heldAt(t *loop.Task, site loglet.Placement) (held []loglet.Span, _ error) {
	blobs, err := s.open(t, site)
	if err != nil {
		return nil, err
	}
	x, unindexed := fetchIndex(t, blobs, site)
	parts, unlisted := listParts(t, blobs, site)
	switch answers := unindexed == nil || lasting(unindexed); {
	case unlisted != nil && answers:
		return nil, fmt.Errorf("%s answers, but does not list %s*: %w", site.Location, prefix(site), unlisted)
	case unlisted != nil:
		return nil, nil // The whole location fails. Like a node that is down, it may be gone for good, and only the operator knows.
	case len(parts) > 0 && !answers:
		return nil, fmt.Errorf("%s has parts that may be intact, but %s cannot be read (remove that if it is lost): %w", site.Location, indexName(site), unindexed)
	}
	for _, part := range parts {
		if !site.Unproven { // Those are asked for once for each hole, right after the search that found the holes.
			s.forget(site, part)
		}
		islets, err := s.search(t, blobs, site, x, part)
		if err != nil {
			return nil, fmt.Errorf("%s answers, but does not send %s (remove that if it is lost): %w", site.Location, part.Name, err)
		}
		for _, i := range islets {
			held = append(held, i.Span)
		}
	}
	return held, nil
}

// search returns the islets of a part, without those that are not proven unless the placement asks for them.
func (s *Store) search(t *loop.Task, blobs blob.Store, site loglet.Placement, x index, part blob.Object) ([]islet, error) {
	islets, err := s.searchOnce(t, blobs, site, x, part)
	return slices.DeleteFunc(slices.Clone(islets), func(i islet) bool { return !i.proven && !site.Unproven }), err
}

// searchOnce remembers what it finds. A node makes one search at a time, since each takes the whole part into memory.
func (s *Store) searchOnce(t *loop.Task, blobs blob.Store, site loglet.Placement, x index, part blob.Object) ([]islet, error) {
	for ; ; s.searchEnded.Wait(t) {
		if islets, ok := s.searched(site, part); ok {
			return islets, nil
		} else if !s.searching {
			break
		}
	}
	s.searching = true
	defer func() {
		s.searching = false
		s.searchEnded.Broadcast()
	}()
	islets, err := fetch(t, readPatience, func(ctx context.Context) ([]islet, error) {
		data := make([]byte, part.Size)
		if err := readAround(ctx, blobs, part.Name, 0, data); err != nil {
			return nil, err
		}
		number, _ := partNumber(site, part.Name)
		sums, err := readDigests(ctx, blobs, site)
		if err != nil {
			return nil, err
		}
		scan := newScan(site, x, number, data)
		scan.digests = sums
		return scan.run(ctx)
	})
	if err == nil {
		s.searches = append(s.searches[max(0, len(s.searches)+1-cachedSearches):], search{searchKey{site.Location, part, site.Segment}, t.Now(), islets})
	}
	return islets, err
}

func (s *Store) searched(site loglet.Placement, part blob.Object) ([]islet, bool) {
	for _, done := range s.searches {
		if done.searchKey == (searchKey{site.Location, part, site.Segment}) && s.loop.Since(done.at) < searchLasts {
			return done.islets, true
		}
	}
	return nil, false
}

func (s *Store) forget(site loglet.Placement, part blob.Object) {
	s.searches = slices.DeleteFunc(s.searches, func(done search) bool { return done.location == site.Location && done.part == part })
}

// readAround fills data from an object, and leaves zeros where the medium fails.
func readAround(ctx context.Context, blobs blob.Store, name string, offset int, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	got, err := blobs.GetRange(ctx, name, int64(offset), int64(len(data)))
	if copy(data, got); !mediumFailed(err) {
		return err
	} else if len(data) <= sectorBytes {
		return nil
	}
	half := max(1, len(data)/sectorBytes/2) * sectorBytes
	if err := readAround(ctx, blobs, name, offset, data[:half]); err != nil {
		return err
	}
	return readAround(ctx, blobs, name, offset+half, data[half:])
}
