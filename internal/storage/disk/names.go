package disk

import (
	"fmt"
	"path"
)

// The files of a store, with numbers in hexadecimal:
//
//	ID-NONCE-FORMAT.copy      the frames of a copy
//	ID-NONCE-FORMAT.index     its sidecar
//	ID-NONCE-FORMAT.new       its next sidecar, while that is written
//	ID-NONCE-FORMAT.tags      the index of its tags, if it has any
//	ID-NONCE-FORMAT.newtags   the next such index, while a scrub writes it
//	ID-NONCE-FORMAT.spare     the file of a deleted copy, to be reused or freed
//
// The format is in the name because damage must not be able to hide it.
const (
	copySuffix    = ".copy"
	sidecarSuffix = ".index"
	newSuffix     = ".new"
	tagsSuffix    = ".tags"
	newTagsSuffix = ".newtags"
	spareSuffix   = ".spare"
)

// WideMark names an empty file, which says that the batches beside it may hold what only cluster version 3 writes.
// A build that would misread those takes the name for that of a copy in an unknown format, and refuses the directory.
const WideMark = "0000000000000000-0000000000000000-9.format"

// An identity names a copy's files and is part of each of its frames. The nonce
// is random and never leaves the node, so neither what a recycled file held
// before nor anything that a client put in a batch can pass for a frame.
type identity struct {
	id, nonce uint64
}

func (i identity) name(suffix string) string {
	return fmt.Sprintf("%016x-%016x-%x%s", i.id, i.nonce, format, suffix)
}

// parseName returns a format of zero for a file that is not a store's.
func parseName(name string) (i identity, found uint32, suffix string) {
	suffix = path.Ext(name)
	_, _ = fmt.Sscanf(name, "%x-%x-%x", &i.id, &i.nonce, &found) // What it missed shows below.
	if name != fmt.Sprintf("%016x-%016x-%x%s", i.id, i.nonce, found, suffix) {
		return identity{}, 0, ""
	}
	return i, found, suffix
}

// IsCopy reports whether a file has the frames of a copy.
func IsCopy(name string) bool { return path.Ext(name) == copySuffix }

type listing struct {
	copies []listedFile // in order of id
	spares []listedFile
}

type listedFile struct {
	identity
	size int64
}

// listDirectory ignores files that are not a store's. A sidecar alone counts as a
// copy: it is the evidence that the frames were lost, or what is left to delete.
func listDirectory(fs FS) (listing, error) {
	entries, err := fs.List()
	if err != nil {
		return listing{}, err
	}
	var found listing
	for _, e := range entries {
		i, written, suffix := parseName(e.Name)
		if written == 0 || e.Name == WideMark {
			continue
		}
		if written != format {
			return listing{}, unknownFormat(e.Name, written)
		}
		switch suffix {
		case spareSuffix:
			found.spares = append(found.spares, listedFile{i, e.Size})
		case copySuffix, sidecarSuffix, newSuffix:
			if n := len(found.copies); n == 0 || found.copies[n-1].id != i.id {
				found.copies = append(found.copies, listedFile{identity: i})
			}
			last := &found.copies[len(found.copies)-1]
			if last.identity != i {
				return listing{}, fmt.Errorf("%s and %s claim the same copy: were two data directories mixed?", last.name(".*"), e.Name)
			}
			if suffix == copySuffix {
				last.size = e.Size
			}
		}
	}
	return found, nil
}
