// Package archive keeps sealed segments in S3-compatible storage or a directory.
//
// A segment is these objects, named after its placement's ID, under the URL in its
// location. The first two digits of the ID keep a directory's listings short.
//
//	ID[:2]/ID.v5.000000 ...         parts, each a few megabytes of blocks
//	ID[:2]/ID.v5.index              where the blocks are; written last, and can be made again from the parts
//	ID[:2]/ID.f7.tags-000000 ...    which batches have which tags; a scrub makes them again (tags.go)
//	NAME.kept.CLUSTER               a copy of either that a takeover made, since it was being deleted (keep.go)
//	NAME.kept.cut-SUM               a copy of a part with batches that were given up, made before a repair wrote over it (fill.go)
//	owners/LOG                      the cluster that may write and delete the segments of the log with that ID
//	owners/notice.LOG.ID.SECONDS    from when the owner means to delete a segment (notice.go)
//	owners/LOG.deleting.ID.CLUSTER  while that cluster deletes a segment
//	owners/probe.ID                 for a moment, to show that all nodes see the same location
//
// Format 4 has no "v5." in its names, and gets ID[:2]/ID.digests from its first scrub (digests.go).
// Formats 6 and 7 name their parts like ID[:2]/ID.f6.000000, so that a build which would misread their records never searches them.
// Its index keeps the name of format 5, so that such a build finds the segment, and says that it does not know the format.
//
// The objects are a function of the batches and the placement, so two nodes that fill the same
// placement write the same bytes, and it does not matter whose land. A placement with
// a mirror has the same objects there too. A read takes them from either location.
package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	_ "github.com/switchyard-log/switchyard/blob/s3" // for s3:// URLs
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// maxRead bounds what one read fetches.
	maxRead = 4 << 20
	// maxLocation bounds a URL, which the metadata store keeps once for each segment.
	maxLocation = 1024
	// cachedIndexes is how many segments can be read at once without fetching an index again.
	cachedIndexes = 64
)

// A Cluster is what a store has to know of the cluster that its node is in.
type Cluster interface {
	// ClusterVersion decides the format of new placements, which every node must be able to read.
	ClusterVersion() version.Version
	// Chains returns the cluster's logs.
	Chains() []*chain.Chain
	// MayHaveInherited reports whether a log may have used some archive before this cluster was restored.
	MayHaveInherited(log uint64, isArchive func(location string) bool) bool
	// Ancestors names the clusters that this one was restored from. It is called away from the loop.
	Ancestors() []string
}

// A Store is one node's way to the archives. It implements [loglet.Store].
type Store struct {
	loop    *loop.Loop
	cluster string
	known   Cluster
	blobs   map[string]blob.Store // by location
	indexes map[indexKey]index
	cached  []indexKey // oldest first
	// failed is the location at which a read last failed. Its mirror is asked first,
	// so that a location which is down does not cost every read a timeout.
	failed string

	searches    []search // oldest first
	searching   bool
	searchEnded loop.Signal
}

type indexKey struct {
	location  string
	placement uint64
}

var _ loglet.Store = (*Store)(nil)

// New returns the store of a node in the cluster with that ID.
func New(l *loop.Loop, id string, cluster Cluster) *Store {
	return &Store{loop: l, cluster: id, known: cluster, blobs: map[string]blob.Store{}, indexes: map[indexKey]index{}}
}

// prefix begins the names of all of a placement's objects, in any format.
func prefix(p loglet.Placement) string { return fmt.Sprintf("%02x/%016x.", p.ID>>56, p.ID) }

// stem adds the format, which a restore must know even if the index is gone and the parts are damaged.
func stem(p loglet.Placement) string {
	switch a := chain.ArchivedOf(p); {
	case a.Columns:
		return prefix(p) + "f7."
	case a.Wide:
		return prefix(p) + "f6."
	case a.Stamped:
		return prefix(p) + "v5."
	}
	return prefix(p)
}

// indexName comes after the names of the parts in a listing.
func indexName(p loglet.Placement) string {
	if chain.ArchivedOf(p).Stamped {
		return prefix(p) + "v5.index"
	}
	return prefix(p) + "index"
}

func partName(p loglet.Placement, n int) string { return fmt.Sprintf("%s%06d", stem(p), n) }

// partNumber is the inverse of partName. It takes a kept copy's name too.
func partNumber(p loglet.Placement, name string) (int, bool) {
	n, err := strconv.Atoi(strings.TrimPrefix(originalName(name), stem(p)))
	return n, err == nil
}

// Place implements [loglet.Store]. The storage decides how many copies each location keeps.
func (s *Store) Place(r loglet.Request) (loglet.Placement, error) {
	return s.PlaceLog(0, chain.Destination{Location: r.Location})
}

// PlaceLog implements [chain.Archive].
func (s *Store) PlaceLog(log uint64, to chain.Destination) (loglet.Placement, error) {
	v := s.known.ClusterVersion()
	p := chain.Archived{Log: log, Mirror: to.Mirror, Stamped: v >= version.V2, Wide: v >= version.V3, Columns: v >= version.V5}.At(s.loop.NewID(), to.Location)
	for _, site := range chain.Sites(p) {
		if len(site.Location) > maxLocation {
			return loglet.Placement{}, api.Errorf(api.Error_INVALID, "an archive's URL has at most %d bytes", maxLocation)
		}
		if err := blob.Check(site.Location); err != nil {
			return loglet.Placement{}, api.Errorf(api.Error_INVALID, "%v", err)
		}
	}
	if blob.Same(to.Location, to.Mirror) {
		return loglet.Placement{}, api.Errorf(api.Error_INVALID, "an archive cannot be its own mirror")
	}
	return p, nil
}

func (s *Store) open(t *loop.Task, p loglet.Placement) (blob.Store, error) {
	if blobs := s.blobs[p.Location]; blobs != nil {
		return blobs, nil
	}
	used := s.directoriesInUse()
	blobs, err := loop.Block(t, readPatience, func(ctx context.Context) (blob.Store, error) { return openAmong(ctx, p.Location, used) })
	if err == nil {
		s.blobs[p.Location] = blobs
	}
	return blobs, err
}

// Read implements [loglet.Store].
func (s *Store) Read(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, error) {
	var damaged []loglet.Placement
	batches, err := atAnySite(t, s, p, func(blobs blob.Store, site loglet.Placement, x index) ([][]byte, error) {
		return readBlocks(t, blobs, site, x, r)
	}, func(site loglet.Placement) { damaged = append(damaged, site) })
	for i := 0; err != nil && r.From < r.To && i < len(damaged); i++ {
		salvaged, failure := s.salvage(t, damaged[i], r)
		if len(salvaged) > 0 {
			return salvaged, nil
		} else if failure != nil {
			err = fmt.Errorf("%v; and the search for the batch failed: %w: %v", err, chain.ErrOutOfReach, failure) // Nothing says any longer that it is lost.
		}
	}
	return batches, err
}

// atAnySite tries a read at each of a placement's locations, with the index that is there. It reports each location that may be damaged.
func atAnySite[T any](t *loop.Task, s *Store, p loglet.Placement, read func(blob.Store, loglet.Placement, index) (T, error), suspect func(loglet.Placement)) (value T, err error) {
	sites := chain.Sites(p)
	if p.Location == s.failed {
		slices.Reverse(sites)
	}
	var errs []error
	for _, site := range sites {
		blobs, x, err := s.openIndex(t, site)
		if err == nil {
			value, err = read(blobs, site, x)
		}
		if err == nil {
			return value, nil
		}
		if blobs != nil && lasting(err) {
			s.uncache(indexKey{site.Location, site.ID}) // It may be another segment's, and be mended soon.
			suspect(site)
		}
		s.failed, errs = site.Location, append(errs, classify(err))
	}
	return value, errors.Join(errs...)
}

// openIndex returns the location even if its index cannot be read.
func (s *Store) openIndex(t *loop.Task, site loglet.Placement) (blob.Store, index, error) {
	blobs, err := s.open(t, site)
	if err != nil {
		return nil, nil, err
	}
	key := indexKey{site.Location, site.ID}
	x := s.indexes[key]
	if x == nil {
		if x, err = fetchIndex(t, blobs, site); err != nil {
			return blobs, nil, err
		}
		s.cache(key, x)
	}
	return blobs, x, nil
}

// readBlocks is Read at one location, whose index is x.
func readBlocks(t *loop.Task, blobs blob.Store, p loglet.Placement, x index, r loglet.Range) ([][]byte, error) {
	blocks := x.covering(r.From, r.To, min(r.Limit, maxRead))
	if len(blocks) == 0 || r.From >= r.To {
		return nil, fmt.Errorf("%s in %s has no batch %d: %w", indexName(p), p.Location, r.From, blob.ErrNotFound)
	}
	batches, err := fetch(t, readPatience, func(ctx context.Context) ([][]byte, error) {
		first, last := blocks[0], blocks[len(blocks)-1]
		name := partName(p, int(first.Part))
		data, err := getRange(ctx, blobs, name, first.Position, last.Position+last.Size-first.Position)
		if err != nil {
			return nil, err
		}
		batches, err := decodeBlocks(p, blocks, data)
		if err != nil {
			return nil, fmt.Errorf("%s in %s: %w", name, p.Location, err)
		}
		return batches, nil
	})
	if err != nil {
		return nil, err
	}
	return within(batches[r.From-blocks[0].From:], r), nil
}

// within shortens some batches, which begin where a range does, to its end and its limit.
func within(batches [][]byte, r loglet.Range) [][]byte {
	n := 0
	for ; n < len(batches) && loglet.Offset(n) < r.To-r.From && (n == 0 || r.Limit > 0); n++ {
		r.Limit -= len(batches[n])
	}
	return batches[:n]
}

func (s *Store) cache(key indexKey, x index) {
	if s.indexes[key] != nil {
		return
	}
	s.indexes[key], s.cached = x, append(s.cached, key)
	if len(s.cached) > cachedIndexes {
		delete(s.indexes, s.cached[0])
		s.cached = s.cached[1:]
	}
}

func (s *Store) uncache(key indexKey) {
	delete(s.indexes, key)
	s.cached = slices.DeleteFunc(s.cached, func(other indexKey) bool { return other == key })
}

func fetchIndex(t *loop.Task, blobs blob.Store, p loglet.Placement) (index, error) {
	return fetch(t, readPatience, func(ctx context.Context) (index, error) {
		data, err := originalOrKept(ctx, blobs, indexName(p), func(name string) ([]byte, error) { return readAll(ctx, blobs, name) })
		if err != nil {
			return nil, err
		}
		x, err := decodeIndex(p, data)
		if err != nil {
			return nil, fmt.Errorf("%s in %s: %w", indexName(p), p.Location, err)
		}
		return x, nil
	})
}

// Delete implements [loglet.Store].
func (s *Store) Delete(t *loop.Task, p loglet.Placement) error {
	var errs []error
	for _, site := range chain.Sites(p) {
		errs = append(errs, s.deleteSite(t, site))
	}
	return errors.Join(errs...)
}

// deleteSite goes backwards through the listing, so that the index never outlives a part.
func (s *Store) deleteSite(t *loop.Task, p loglet.Placement) error {
	blobs, err := s.open(t, p)
	if err != nil {
		return err
	}
	objects, err := listGarbage(t, blobs, p)
	if err == nil && len(objects) > 0 {
		err = s.markForDeletion(t, blobs, p)
	}
	for i := len(objects) - 1; i >= 0 && err == nil; i-- {
		err = remove(t, blobs, objects[i].Name)
	}
	if err == nil { // Or else a deletion may yet land.
		_ = remove(t, blobs, s.markName(p)) // One that stays does no harm.
		_ = removeAll(t, blobs, segmentNotices(p))
	}
	return err
}
