// Package archive keeps sealed segments in S3-compatible storage or a folder.
//
// A segment is these objects, named after its placement's ID, under the URL in its
// location. The first two digits of the ID keep a folder's listings short.
//
//	ID[:2]/ID.000000 ...  parts, each a few megabytes of blocks
//	ID[:2]/ID.index       where the blocks are; written last
//
// The objects are a function of the batches alone, so two nodes that fill the same
// placement write the same bytes, and it does not matter whose land.
package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// readTimeout bounds a request for a few blocks, and writeTimeout one that carries a part.
	readTimeout  = 5 * time.Second
	writeTimeout = 30 * time.Second
	// maxRead bounds what one read fetches.
	maxRead = 4 << 20
	// cachedIndexes is how many segments can be read at once without fetching an index again.
	cachedIndexes = 64
)

// A Store is one node's way to the archives. It implements [loglet.Store].
type Store struct {
	loop    *loop.Loop
	blobs   map[string]blob.Store // by location
	indexes map[uint64]index      // by placement
	cached  []uint64              // oldest first
}

var _ loglet.Store = (*Store)(nil)

// New returns the store of a node.
func New(l *loop.Loop) *Store {
	return &Store{loop: l, blobs: map[string]blob.Store{}, indexes: map[uint64]index{}}
}

func prefix(p loglet.Placement) string          { return fmt.Sprintf("%02x/%016x.", p.ID>>56, p.ID) }
func indexName(p loglet.Placement) string       { return prefix(p) + "index" }
func partName(p loglet.Placement, n int) string { return fmt.Sprintf("%s%06d", prefix(p), n) }

// Place implements [loglet.Store]. The storage decides how many copies there are.
func (s *Store) Place(r loglet.Request) (loglet.Placement, error) {
	if err := blob.Check(r.Location); err != nil {
		return loglet.Placement{}, api.Errorf(api.Error_INVALID, "%v", err)
	}
	return loglet.Placement{ID: s.loop.NewID(), Location: r.Location}, nil
}

func (s *Store) open(t *loop.Task, p loglet.Placement) (blob.Store, error) {
	if blobs := s.blobs[p.Location]; blobs != nil {
		return blobs, nil
	}
	blobs, err := loop.Block(t, readTimeout, func(ctx context.Context) (blob.Store, error) { return blob.Open(ctx, p.Location) })
	if err == nil {
		s.blobs[p.Location] = blobs
	}
	return blobs, err
}

// Read implements [loglet.Store].
func (s *Store) Read(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, error) {
	blobs, err := s.open(t, p)
	if err != nil {
		return nil, err
	}
	x := s.indexes[p.ID]
	if x == nil {
		if x, err = fetchIndex(t, blobs, p); err != nil {
			return nil, err
		}
		s.cache(p.ID, x)
	}
	blocks := x.covering(r.From, r.To, min(r.Limit, maxRead))
	if len(blocks) == 0 {
		return nil, fmt.Errorf("%s in %s has no batch %d", indexName(p), p.Location, r.From)
	}
	batches, err := loop.Block(t, readTimeout, func(ctx context.Context) ([][]byte, error) {
		first, last := blocks[0], blocks[len(blocks)-1]
		name := partName(p, int(first.Part))
		data, err := blobs.GetRange(ctx, name, int64(first.Position), int64(last.Position+last.Size-first.Position))
		if err != nil {
			return nil, err
		}
		batches, err := decodeBlocks(blocks, data)
		if err != nil {
			return nil, fmt.Errorf("%s in %s: %w", name, p.Location, err)
		}
		return batches, nil
	})
	if err != nil {
		return nil, err
	}
	batches = batches[r.From-blocks[0].From:]
	n := 0
	for ; n < len(batches) && loglet.Offset(n) < r.To-r.From && (n == 0 || r.Limit > 0); n++ {
		r.Limit -= len(batches[n])
	}
	return batches[:n], nil
}

func (s *Store) cache(id uint64, x index) {
	if s.indexes[id] != nil {
		return
	}
	if s.indexes[id], s.cached = x, append(s.cached, id); len(s.cached) > cachedIndexes {
		delete(s.indexes, s.cached[0])
		s.cached = s.cached[1:]
	}
}

func fetchIndex(t *loop.Task, blobs blob.Store, p loglet.Placement) (index, error) {
	return loop.Block(t, readTimeout, func(ctx context.Context) (index, error) {
		r, err := blobs.Get(ctx, indexName(p))
		if err != nil {
			return nil, err
		}
		defer r.Close()
		data, err := io.ReadAll(r)
		if err != nil {
			return nil, err
		}
		x, err := decodeIndex(data)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", loglet.ErrSpoiled, err)
		}
		return x, nil
	})
}

// Fill implements [loglet.Store]. One that was interrupted starts again.
func (s *Store) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	blobs, err := s.open(t, p)
	if err != nil {
		return err
	}
	if _, err := fetchIndex(t, blobs, p); !errors.Is(err, blob.ErrNotFound) {
		return err
	}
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
				if err := put(partName(p, n), part); err != nil {
					return err
				}
			}
		}
	}
	return put(indexName(p), [][]byte{l.index.encode()})
}

// Delete implements [loglet.Store]. It goes backwards through the listing, so
// that the index never outlives a part.
func (s *Store) Delete(t *loop.Task, p loglet.Placement) error {
	blobs, err := s.open(t, p)
	if err != nil {
		return err
	}
	objects, err := loop.Block(t, readTimeout, func(ctx context.Context) ([]blob.Object, error) { return blobs.List(ctx, prefix(p)) })
	for i := len(objects) - 1; i >= 0 && err == nil; i-- {
		err = t.Block(readTimeout, func(ctx context.Context) error { return blobs.Delete(ctx, objects[i].Name) })
	}
	return err
}
