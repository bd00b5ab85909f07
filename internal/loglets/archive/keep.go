package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// No store can make a deletion conditional on the owner's record, so one that the old owner has sent may land at any time after a takeover.
// So the owner writes a mark before it reads the record, and a takeover changes the record before it lists the marks. Either the
// owner learns of the takeover and deletes nothing, or the takeover learns of the deletion. It then copies that segment's
// objects to names which the old owner, having listed them earlier, does not know. A read falls back on those.

// keptInfix stands between an object's name and the cluster that has kept a copy of it.
const keptInfix = ".kept."

// markPrefix begins the names of the marks of a log's segments.
func markPrefix(p loglet.Placement) string {
	return fmt.Sprintf("owners/%016x.deleting.", chain.ArchivedOf(p).Log)
}

func (s *Store) markName(p loglet.Placement) string {
	return fmt.Sprintf("%s%016x.%s", markPrefix(p), p.ID, s.cluster)
}

// markForDeletion fails unless this cluster may delete those of a segment's objects that it has listed.
func (s *Store) markForDeletion(t *loop.Task, blobs blob.Store, site loglet.Placement) error {
	if err := s.Claim(t, site, ""); err != nil { // A rehearsal must not even leave a mark.
		return err
	}
	// It is empty, so that a full archive has room for it.
	if err := put(t, blobs, s.markName(site), nil); err != nil {
		return err
	}
	return s.Claim(t, site, "")
}

// keepMarked copies what is left of each of a log's segments that has a mark.
func (s *Store) keepMarked(t *loop.Task, blobs blob.Store, site loglet.Placement) error {
	marks, err := list(t, blobs, markPrefix(site))
	if err != nil {
		return err
	}
	for _, mark := range marks {
		if _, invalid := fmt.Sscanf(mark.Name, markPrefix(site)+"%16x", &site.ID); invalid == nil {
			if err := s.keep(t, blobs, site); err != nil {
				return err
			}
		}
	}
	return nil
}

// keep copies a segment's objects in order. So if the index, which is deleted first, is still there to be copied, so was each part.
func (s *Store) keep(t *loop.Task, blobs blob.Store, p loglet.Placement) error {
	objects, err := list(t, blobs, prefix(p))
	if err != nil {
		return err
	}
	for _, object := range objects {
		kept := originalName(object.Name) + keptInfix + s.cluster
		if slices.ContainsFunc(objects, func(o blob.Object) bool { return o.Name == kept }) {
			continue // An attempt that was cut short got this far.
		}
		err := request(t, writePatience, func(ctx context.Context) error {
			data, err := readAll(ctx, blobs, object.Name)
			if errors.Is(err, blob.ErrNotFound) {
				return nil
			} else if err != nil {
				return err
			}
			return blobs.Put(ctx, kept, bytes.NewReader(data))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func originalName(name string) string {
	original, _, _ := strings.Cut(name, keptInfix)
	return original
}

// originalOrKept reads an object or, if that is missing, a copy that a takeover has kept of it.
func originalOrKept(ctx context.Context, blobs blob.Store, name string, read func(name string) ([]byte, error)) ([]byte, error) {
	data, err := read(name)
	if !errors.Is(err, blob.ErrNotFound) {
		return data, err
	}
	kept, unlisted := blobs.List(ctx, name+keptInfix)
	if unlisted != nil {
		return nil, unlisted
	}
	for _, object := range kept {
		if data, err = read(object.Name); err == nil {
			break
		}
	}
	return data, err
}

func getRange(ctx context.Context, blobs blob.Store, name string, offset, length uint32) ([]byte, error) {
	return originalOrKept(ctx, blobs, name, func(name string) ([]byte, error) {
		data, err := blobs.GetRange(ctx, name, int64(offset), int64(length))
		if err == nil || lasting(err) || errors.Is(err, blob.ErrStalled) {
			return data, err
		}
		// An object that is too short and a connection that breaks may give the same error. Only a listing tells them apart.
		listed, _ := blobs.List(ctx, name)
		if len(listed) > 0 && listed[0].Name == name && listed[0].Size < int64(offset)+int64(length) {
			err = fmt.Errorf("%s is cut short: %w", name, chain.ErrDamagedObject)
		}
		return nil, err
	})
}
