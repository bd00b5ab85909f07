package disk

import (
	"fmt"
	"path"
	"strconv"
	"strings"
)

// The files of a store, with numbers in hexadecimal:
//
//	ID-NONCE.copy      the frames of a copy
//	ID-NONCE.index     its sidecar
//	ID-NONCE.new       its next sidecar, while that is written
//	ID-NONCE.spare     the file of a deleted copy, to be reused or freed
const (
	copySuffix    = ".copy"
	sidecarSuffix = ".index"
	newSuffix     = ".new"
	spareSuffix   = ".spare"
)

// An identity names a copy's files and is part of each of its frames. The nonce
// is random and never leaves the node, so neither what a recycled file held
// before nor anything that a client put in a batch can pass for a frame.
type identity struct{ id, nonce uint64 }

func (i identity) name(suffix string) string {
	return fmt.Sprintf("%016x-%016x%s", i.id, i.nonce, suffix)
}

func parseName(name string) (i identity, suffix string, ok bool) {
	suffix = path.Ext(name)
	id, nonce, _ := strings.Cut(strings.TrimSuffix(name, suffix), "-")
	i.id, _ = strconv.ParseUint(id, 16, 64)
	i.nonce, _ = strconv.ParseUint(nonce, 16, 64)
	return i, suffix, i.name(suffix) == name
}

type folder struct {
	copies []listedCopy // in order of id
	spares []Entry
}

type listedCopy struct {
	identity
	size int64
}

// listFolder ignores files that are not a store's. A sidecar alone counts as a
// copy: it is the evidence that the frames were lost, or what is left to delete.
func listFolder(fs FS) (folder, error) {
	entries, err := fs.List()
	if err != nil {
		return folder{}, err
	}
	var found folder
	for _, e := range entries {
		i, suffix, ok := parseName(e.Name)
		if !ok {
			continue
		}
		switch suffix {
		case spareSuffix:
			found.spares = append(found.spares, e)
		case copySuffix, sidecarSuffix, newSuffix:
			if n := len(found.copies); n == 0 || found.copies[n-1].id != i.id {
				found.copies = append(found.copies, listedCopy{identity: i})
			}
			last := &found.copies[len(found.copies)-1]
			if last.identity != i {
				return folder{}, fmt.Errorf("%s and %s claim the same copy: were two data folders mixed?", last.name(".*"), e.Name)
			}
			if suffix == copySuffix {
				last.size = e.Size
			}
		}
	}
	return found, nil
}
