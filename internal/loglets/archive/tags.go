package archive

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/tagindex"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A segment of format 7 has an object for each chunk of package tagindex. A read needs none of them.
// One without tags has only its index's word for that.

// searchesAtOnce is how many chunks of a segment are searched together.
const searchesAtOnce = 8

func tagsPrefix(p loglet.Placement) string { return stem(p) + "tags-" }

// A tagger indexes a segment's batches as a fill writes them or a scrub reads them.
type tagger struct {
	blobs  blob.Store
	site   loglet.Placement
	length loglet.Offset
	// mayWrite, if set, is asked before an object that is missing or differs is written.
	mayWrite func(*loop.Task) error

	tags   tagindex.Builder
	chunks int
	tagged bool // some batch may have a tag
}

// add takes the batches in order.
func (g *tagger) add(t *loop.Task, offset loglet.Offset, raw []byte) error {
	if !chain.ArchivedOf(g.site).Columns {
		return nil
	}
	g.tagged = g.tagged || !tagindex.Untagged(raw)
	if g.tags.Add(offset, raw); !g.tags.Full() && (offset+1 < g.length || !g.tagged || g.tags.Bytes() == 0) {
		return nil
	}
	tags, name := g.tags, fmt.Sprintf("%s%06d", tagsPrefix(g.site), g.chunks)
	g.tags, g.chunks = tagindex.Builder{}, g.chunks+1
	chunk, err := fetch(t, readPatience, func(ctx context.Context) ([]byte, error) {
		chunk := tags.Encode(g.site.ID)
		if g.mayWrite != nil {
			if stored, err := readAll(ctx, g.blobs, name); err == nil && bytes.Equal(stored, chunk) {
				return nil, nil
			}
		}
		return chunk, nil
	})
	if err == nil && chunk != nil && g.mayWrite != nil {
		err = g.mayWrite(t)
	}
	if err != nil || chunk == nil {
		return err
	}
	return request(t, writePatience, func(ctx context.Context) error { return g.blobs.Put(ctx, name, bytes.NewReader(chunk)) })
}

// Sift implements [loglet.Sifter].
func (s *Store) Sift(t *loop.Task, p loglet.Placement, q loglet.TagQuery) ([]loglet.Run, error) {
	return atAnySite(t, s, p, func(blobs blob.Store, site loglet.Placement, _ index) (without []loglet.Run, _ error) {
		if untagged, err := isUntagged(t, blobs, site); err != nil || untagged && slices.Contains(q.Tags, 0) {
			return nil, err
		} else if untagged {
			return []loglet.Run{q.Run}, nil
		}
		objects, err := list(t, blobs, tagsPrefix(site))
		for some := range slices.Chunk(objects, searchesAtOnce) {
			_ = loop.Each(t, some, func(t *loop.Task, _ int, o blob.Object) error { // A chunk that fails proves nothing.
				runs, err := fetch(t, readPatience, func(ctx context.Context) ([]loglet.Run, error) {
					return tagindex.Search(tagindex.File{Size: o.Size, Read: func(at, size int64) ([]byte, error) {
						return blobs.GetRange(ctx, o.Name, at, size)
					}}, site.ID, q), nil
				})
				without = append(without, runs...)
				return err
			})
		}
		return tagindex.Merge(without, q.Run), err
	}, func(loglet.Placement) {})
}

func isUntagged(t *loop.Task, blobs blob.Store, site loglet.Placement) (bool, error) {
	if !chain.ArchivedOf(site).Columns {
		return true, nil
	}
	return fetch(t, readPatience, func(ctx context.Context) (bool, error) {
		data, err := originalOrKept(ctx, blobs, indexName(site), func(name string) ([]byte, error) { return readAll(ctx, blobs, name) })
		return saysUntagged(site, data), err
	})
}
