package mvcc

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"iter"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A Dump is the keys, their history and the leases, in etcd's terms.
type Dump struct {
	// Compacted is -1 if nothing has been.
	Compacted int64
	// TTLs has each lease's, by its ID.
	TTLs map[int64]int64
	// Versions come in the order of their revisions. A deletion has a Version of 0.
	Versions iter.Seq[*mvccpb.KeyValue]
}

// Dump returns the store's content. Writes go on while it is gathered.
func (s *Store) Dump() Dump {
	im, gather, release := s.capture()
	defer release()
	gather()
	slices.SortStableFunc(im.versions, func(a, b *version) int { return cmp.Compare(a.modified, b.modified) })
	d := Dump{Compacted: im.compacted, TTLs: map[int64]int64{}}
	for _, l := range im.leases {
		d.TTLs[l.Lease] = l.ttl
	}
	d.Versions = func(yield func(*mvccpb.KeyValue) bool) {
		for _, v := range im.versions {
			if !yield(v.keyValue()) {
				return
			}
		}
	}
	return d
}

// Encode writes the dump as a snapshot, for [Store.Import].
func (d Dump) Encode(to io.Writer) error {
	im := &image{format: undatedFormat, revision: max(1, d.Compacted), compacted: d.Compacted}
	for id, ttl := range d.TTLs {
		im.leases = append(im.leases, lease{Term: Term{Lease: id}, ttl: ttl})
	}
	// etcd compacts in the background, so versions that it owes may still be there.
	before := map[string]*version{}
	for kv := range d.Versions {
		v := &version{record: &record{key: string(kv.Key)}, value: kv.Value, created: kv.CreateRevision, modified: kv.ModRevision, count: kv.Version, lease: kv.Lease}
		im.revision = max(im.revision, v.modified)
		switch {
		case v.modified >= d.Compacted:
			im.versions = append(im.versions, v)
		case v.deletion():
			delete(before, v.record.key)
		default:
			before[v.record.key] = v
		}
	}
	im.versions = append(slices.Collect(maps.Values(before)), im.versions...)
	return im.write(to)
}

// ErrNotEmpty refuses an import.
var ErrNotEmpty = errors.New("the database has been written to, and only an empty one can take an import")

// Empty reports whether the store has never had a key, and has no lease.
func (s *Store) Empty() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.revision == 1 && len(s.leases.byID) == 0
}

// Imported reports whether the store began with an import.
func (s *Store) Imported() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.imported != 0
}

// Import fills an empty store from what [Dump.Encode] wrote, or fails and changes
// nothing. No other write may run meanwhile.
func (s *Store) Import(from io.Reader, at time.Time) error {
	if !s.Empty() {
		return ErrNotEmpty
	}
	imported, err := readState(&decoder{r: bufio.NewReaderSize(from, 64<<10)})
	if err != nil {
		return err
	}
	for _, l := range imported.leases.byID {
		l.began = at.UnixMilli()
	}
	imported.imported, imported.position, imported.takes = imported.revision, s.applying, s.takes
	imported.version = s.Version()
	imported.setMembers(s.Members())
	s.replace(imported)
	return nil
}
