package archive

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// directoriesInUse returns the URLs of the directories in which any log has a segment.
func (s *Store) directoriesInUse() []string {
	used := map[string]bool{}
	for _, c := range s.known.Chains() {
		for segment := range c.Segments.All() {
			if p := segment.Placement; p.Protocol == api.ArchiveProtocol {
				used[p.Location], used[chain.ArchivedOf(p).Mirror] = true, true
			}
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(used)), func(url string) bool { return !strings.HasPrefix(url, "file:") })
}

// openAmong opens a location in such a way that the bare mount point of a directory in use is not taken for a new archive.
func openAmong(ctx context.Context, location string, used []string) (blob.Store, error) {
	blobs, err := blob.Open(ctx, location)
	dir, isDirectory := blobs.(blob.Directory)
	if err != nil || !isDirectory {
		return blobs, err
	}
	var others []blob.Directory
	for _, url := range used {
		store, _ := blob.Open(ctx, url) // It has opened before.
		if other, ok := store.(blob.Directory); ok {
			others = append(others, other)
		}
	}
	if slices.Contains(others, dir) {
		dir.NoteInUse()
		return dir, nil
	}
	return dir, dir.CheckNeighbours(ctx, others)
}
