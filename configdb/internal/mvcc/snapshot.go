package mvcc

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

// A snapshot is signed varints, and strings that follow their length:
//
//	format revision compacted imported
//	the database's version
//	the last correction's position and revision
//	number of takes,    each: the key's hash, after
//	number of members,  each: id name url
//	number of pending,  each: id, number of parts, each part
//	number of leases,   each: id ttl since began
//	number of versions, each: key value created modified count lease
//
// First come the versions that were live just before the compacted revision, in
// key order, and then history.
const (
	snapshotFormat = 5
	// unversionedFormat lacks the database's version. It is written for as long as that is [FirstVersion], so that older replicas can read it.
	unversionedFormat = 4
	// placelessFormat lacks the correction and the takes too.
	placelessFormat = 3
	// undatedFormat lacks began too. An import has no use for those.
	undatedFormat = 2
)

// LongestValue bounds the keys and values that a snapshot can hold.
const LongestValue = 16 << 20

// An image is the content of a snapshot.
type image struct {
	format, version               int64
	revision, compacted, imported int64
	corrected                     Place
	takes                         []take
	members                       []Member
	pending                       []pending
	leases                        []lease
	versions                      []*version
}

// Snapshot captures the store as it is, and returns a function that writes that
// out, once, while the store moves on. Release must be called in any case.
//
// Nothing is copied: versions are immutable, and stay in place until pruned. They are gathered
// at once, since pruning waits for that, and a store that hangs may never ask for the bytes.
func (s *Store) Snapshot() (write func(io.Writer) error, release func()) {
	im, gather, unpin := s.capture()
	var gathering sync.WaitGroup
	gathering.Go(func() {
		defer unpin()
		gather()
	})
	return func(w io.Writer) error {
		gathering.Wait()
		return im.write(w)
	}, gathering.Wait
}

// capture returns an image that lacks its versions until gather has run.
func (s *Store) capture() (im *image, gather, release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	im = &image{format: snapshotFormat, revision: s.revision, compacted: s.compacted, imported: s.imported, members: s.members, pending: s.pending, leases: make([]lease, 0, len(s.leases.byID))}
	im.corrected, im.takes, im.version = s.corrected, s.takes, s.version
	if s.version == FirstVersion {
		im.format = unversionedFormat
	}
	for _, l := range s.leases.byID {
		im.leases = append(im.leases, lease{Term: l.Term, ttl: l.ttl, began: l.began})
	}
	// While the pin holds, this part of history is not written to either.
	past, history := s.pin(s.compacted), s.history.from(s.history.index(s.compacted))
	most := len(s.records) + s.history.length
	return im, func() {
		im.versions = slices.AppendSeq(make([]*version, 0, most), past.scan(span{end: unbounded}, im.compacted-1))
		im.versions = slices.AppendSeq(im.versions, history)
	}, past.release
}

func (im *image) write(to io.Writer) error {
	w := bufio.NewWriterSize(to, 64<<10)
	numbers := func(numbers ...int64) {
		for _, n := range numbers {
			w.Write(binary.AppendVarint(w.AvailableBuffer(), n))
		}
	}
	text := func(data []byte) {
		numbers(int64(len(data)))
		w.Write(data)
	}
	numbers(im.format, im.revision, im.compacted, im.imported)
	if im.format > unversionedFormat {
		numbers(im.version)
	}
	if im.format > placelessFormat {
		numbers(int64(im.corrected.Position), im.corrected.Revision, int64(len(im.takes)))
		for _, t := range im.takes {
			numbers(int64(t.keyHash), int64(t.after))
		}
	}
	numbers(int64(len(im.members)))
	for _, m := range im.members {
		numbers(int64(m.ID))
		text([]byte(m.Name))
		text([]byte(m.URL))
	}
	numbers(int64(len(im.pending)))
	for _, p := range im.pending {
		numbers(int64(p.id), int64(len(p.parts)))
		for _, part := range p.parts {
			text(part)
		}
	}
	numbers(int64(len(im.leases)))
	for _, l := range im.leases {
		numbers(l.Lease, l.ttl, int64(l.Since))
		if im.format > undatedFormat {
			numbers(l.began)
		}
	}
	numbers(int64(len(im.versions)))
	for i, v := range im.versions {
		numbers(int64(len(v.record.key)))
		w.WriteString(v.record.key)
		text(v.value)
		numbers(v.created, v.modified, v.count, v.lease)
		im.versions[i] = nil
	}
	return w.Flush() // It reports the first error of any write.
}

// Restore replaces the store's content with a snapshot's, or fails and changes
// nothing. Watches go on from where they were, if the snapshot's history reaches
// that far back. Every lease gets its whole TTL again.
func (s *Store) Restore(from io.Reader) error {
	restored, err := readState(&decoder{r: bufio.NewReaderSize(from, 64<<10)})
	if err != nil {
		return fmt.Errorf("read the snapshot: %w", err)
	}
	s.replace(restored)
	return nil
}

// Reset empties the store.
func (s *Store) Reset() { s.replace(newState()) }

func (s *Store) replace(with state) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range s.watches.groups {
		s.watches.rouseGroup(g, s.revision+1)
	}
	s.state = with
}

func readState(d *decoder) (state, error) {
	s := newState()
	format := d.number()
	if d.err == nil && (format < undatedFormat || format > snapshotFormat) {
		return s, fmt.Errorf("its format is %d, and this version knows only %d to %d", format, undatedFormat, snapshotFormat)
	}
	s.revision, s.compacted, s.imported = d.number(), d.number(), d.number()
	s.pruned = max(0, s.compacted-1)
	if format > unversionedFormat {
		if s.version = d.number(); s.version > NewestVersion {
			return s, fmt.Errorf("the database's version is %d, and this replica knows only up to %d", s.version, NewestVersion)
		}
	}
	if format > placelessFormat {
		s.corrected = Place{uint64(d.number()), d.number()}
		for n := d.number(); n > 0 && d.err == nil; n-- {
			s.takes = append(s.takes, take{uint64(d.number()), uint64(d.number())})
		}
	}
	for n := d.number(); n > 0 && d.err == nil; n-- {
		s.members = append(s.members, Member{uint64(d.number()), string(d.bytes()), string(d.bytes())})
	}
	s.setMembers(s.members)
	for n := d.number(); n > 0 && d.err == nil; n-- {
		p := pending{id: uint64(d.number())}
		for parts := d.number(); parts > 0 && d.err == nil; parts-- {
			p = p.with(d.bytes())
		}
		s.pending = append(s.pending, p)
	}
	for n := d.number(); n > 0 && d.err == nil; n-- {
		id, ttl, since := d.number(), d.number(), d.number()
		l := &lease{Term: Term{id, uint64(since)}, ttl: ttl}
		if format > undatedFormat {
			l.began = d.number()
		}
		s.leases.add(l)
	}
	for n := d.number(); n > 0 && d.err == nil; n-- {
		v := &version{record: s.recordOf(d.bytes()), value: d.bytes()}
		v.created, v.modified, v.count, v.lease = d.number(), d.number(), d.number(), d.number()
		if v.modified < s.compacted {
			s.install(v)
		} else {
			s.add(v)
		}
	}
	return s, d.err
}

// A decoder returns zeros after its first error.
type decoder struct {
	r   *bufio.Reader
	err error
}

func (d *decoder) number() (n int64) {
	if d.err == nil {
		n, d.err = binary.ReadVarint(d.r)
	}
	return n
}

func (d *decoder) bytes() []byte {
	n := d.number()
	if d.err == nil && (n < 0 || n > LongestValue) {
		d.err = errors.New("a string has an impossible length")
	}
	if d.err != nil || n == 0 {
		return nil
	}
	data := make([]byte, n)
	_, d.err = io.ReadFull(d.r, data)
	return data
}
