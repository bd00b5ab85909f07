package embedded

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// bbolt trusts its pages. As it opens a file it walks them all, through a memory map and in a goroutine of its own, so one
// flipped bit or a short file would end the whole node, at every start. They are therefore walked with plain reads first.
//
//	page     number (8) | kind (2) | elements (2) | further pages (4) | elements, 16 bytes each | their keys and values, in turn
//	branch   offset (4) | key's length (4) | page (8)
//	leaf     is a bucket (4) | offset (4) | key's length (4) | value's length (4)
//	bucket   root page (8) | sequence (8) | the only page, if the root is zero
//	meta     at 16 of pages 0 and 1: ... | page size (4, at 8) | root page (8, at 16) | pages (8, at 40) | commit (8, at 48) | FNV-1a (8, at 56)

const (
	pageHeader, elementBytes, bucketHeader = 16, 16, 16
	branchPage, leafPage                   = 1, 2
)

var native = binary.NativeEndian

type pageWalk struct {
	file     *os.File
	pageSize int64
	used     []bool
	roster   roster
}

// checkPages fails if a database's pages do not make up its trees, or its [roster] is damaged. bbolt itself reports a file that has no valid beginning.
func checkPages(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	w, meta := &pageWalk{file: file, pageSize: int64(os.Getpagesize())}, []byte(nil)
	for i := range int64(2) {
		found, sum := make([]byte, 64), fnv.New64a()
		_, _ = file.ReadAt(found, i*w.pageSize+pageHeader) // What is not read fails the checksum.
		if sum.Write(found[:56]); sum.Sum64() == native.Uint64(found[56:]) && (meta == nil || native.Uint64(found[48:]) > native.Uint64(meta[48:])) {
			meta, w.pageSize = found, int64(native.Uint32(found[8:]))
		}
	}
	if meta == nil {
		return nil
	}
	if pages := int64(native.Uint64(meta[40:])); pages*w.pageSize > info.Size() {
		err = errors.New("the file has been cut short")
	} else {
		w.used = make([]bool, pages)
		if err = w.tree(native.Uint64(meta[16:]), nil, nil, nil); err == nil {
			err = w.roster.check()
		}
	}
	if err != nil {
		return fmt.Errorf("its database is damaged: %w", err)
	}
	return nil
}

// tree checks a page of a bucket, which is nil for the root, and those under it. Their keys are from low to before high, unless that is nil.
func (w *pageWalk) tree(number uint64, bucket, low, high []byte) error {
	if number < 2 || number >= uint64(len(w.used)) {
		return fmt.Errorf("there is no page %d", number)
	}
	first, at := make([]byte, w.pageSize), int64(number)*w.pageSize
	if _, err := w.file.ReadAt(first, at); err != nil {
		return err
	}
	end := number + 1 + uint64(native.Uint32(first[12:]))
	if native.Uint64(first) != number || end > uint64(len(w.used)) || slices.Contains(w.used[number:end], true) {
		return fmt.Errorf("page %d is out of place", number)
	}
	for i := number; i < end; i++ {
		w.used[i] = true
	}
	return w.elements(span{w.file, at, int64(end-number) * w.pageSize, first}, bucket, low, high)
}

// A span is a part of the file, whose beginning has been read.
type span struct {
	file       *os.File
	at, length int64
	first      []byte
}

func (s span) read(from, length int64) ([]byte, error) {
	switch {
	case from+length > s.length:
		return nil, fmt.Errorf("the page at byte %d overflows", s.at)
	case from+length <= int64(len(s.first)):
		return s.first[from : from+length], nil
	}
	part := make([]byte, length)
	_, err := s.file.ReadAt(part, s.at+from)
	return part, err
}

func (w *pageWalk) elements(page span, bucket, low, high []byte) error {
	malformed := func() error { return fmt.Errorf("the page at byte %d is malformed", page.at) }
	header, err := page.read(0, pageHeader)
	if err != nil {
		return err
	}
	kind, count := native.Uint16(header[8:]), int64(native.Uint16(header[10:]))
	table, err := page.read(pageHeader, count*elementBytes)
	if err != nil {
		return err
	} else if kind != leafPage && (kind != branchPage || count == 0) {
		return malformed()
	}
	keys, next := make([][]byte, count), pageHeader+count*elementBytes
	for i := range count {
		field := func(n int64) int64 { return int64(native.Uint32(table[i*elementBytes+4*n:])) }
		offset, keyLength, valueLength := field(0), field(1), int64(0)
		if kind == leafPage {
			offset, keyLength, valueLength = field(1), field(2), field(3)
		}
		if keys[i], err = page.read(next, keyLength); err != nil {
			return err
		}
		key, value := keys[i], span{file: w.file, at: page.at + next + keyLength, length: valueLength}
		inPlace := pageHeader+i*elementBytes+offset == next && next+keyLength+valueLength <= page.length
		inOrder := bytes.Compare(key, low) >= 0 && (i == 0 || bytes.Compare(key, keys[i-1]) > 0) && (high == nil || bytes.Compare(key, high) < 0)
		if next += keyLength + valueLength; !inPlace || !inOrder || kind == leafPage && !belongs(bucket, key, field(0)) {
			return malformed()
		}
		if kind == leafPage && bucket == nil {
			if err := w.bucket(key, value); err != nil {
				return err
			}
		} else if kind == leafPage && (inRoster(bucket) || bytes.Equal(bucket, schema.Meta.Name())) {
			contents, err := page.read(next-valueLength, valueLength)
			if err == nil {
				err = checkPair(bucket, key, contents)
			}
			if err != nil {
				return err
			}
			w.roster.add(bucket, key, contents)
		}
	}
	for i, limits := 0, append(keys, high); kind == branchPage && i < len(keys); i++ {
		if err := w.tree(native.Uint64(table[i*elementBytes+8:]), bucket, limits[i], limits[i+1]); err != nil {
			return err
		}
	}
	return nil
}

// belongs reports whether etcd could have put a key in a bucket. It would make an empty bucket for one whose name is damaged.
func belongs(bucket, key []byte, isBucket int64) bool {
	switch {
	case bucket == nil:
		return isBucket == 1 && slices.ContainsFunc(schema.AllBuckets, func(b backend.Bucket) bool { return bytes.Equal(b.Name(), key) })
	case bytes.Equal(bucket, schema.Key.Name()):
		deletion := len(key) == recordKeyLength+1 && key[recordKeyLength] == 't'
		return isBucket == 0 && (len(key) == recordKeyLength || deletion) && key[8] == '_' && key[0] == 0 && key[9] == 0
	}
	return isBucket == 0
}

func (w *pageWalk) bucket(name []byte, value span) error {
	header, err := value.read(0, bucketHeader)
	if err != nil {
		return err
	} else if root := native.Uint64(header); root != 0 {
		return w.tree(root, name, nil, nil)
	}
	return w.elements(span{file: w.file, at: value.at + bucketHeader, length: value.length - bucketHeader}, name, nil, nil)
}
