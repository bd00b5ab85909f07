package archive

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A cluster that was started from copies of another's disks has that cluster's ID, so the owner's record cannot tell the two apart.
// The owner therefore gives notice of each deletion long before it deletes, and a cluster that still has the segment objects.
// A notice is an empty object, so that a full archive has room for it. Its name says everything:
//
//	owners/notice.LOG.ID.SECONDS

const noticePrefix = "owners/notice."

func logNotices(p loglet.Placement) string {
	return fmt.Sprintf("%s%016x.", noticePrefix, chain.ArchivedOf(p).Log)
}

func segmentNotices(p loglet.Placement) string { return fmt.Sprintf("%s%016x.", logNotices(p), p.ID) }

// listGarbage lists the objects of a placement that is to be deleted. They only seem to be gone if their volume is not mounted.
func listGarbage(t *loop.Task, blobs blob.Store, site loglet.Placement) ([]blob.Object, error) {
	objects, err := list(t, blobs, prefix(site))
	if dir, ok := blobs.(blob.Directory); ok && err == nil && len(objects) == 0 {
		if err := request(t, readPatience, func(context.Context) error { return dir.CheckMounted() }); err != nil {
			return nil, fmt.Errorf("%w: %w", chain.ErrNotMounted, err)
		}
	}
	return objects, err
}

// GiveNotice implements [chain.Archive].
func (s *Store) GiveNotice(t *loop.Task, site loglet.Placement, now time.Time) (time.Time, error) {
	blobs, err := s.open(t, site)
	if err != nil {
		return time.Time{}, err
	}
	if objects, err := listGarbage(t, blobs, site); err != nil || len(objects) == 0 {
		return time.Time{}, err
	}
	if err := s.Claim(t, site, ""); err != nil {
		return time.Time{}, err
	}
	given, err := list(t, blobs, segmentNotices(site))
	if err != nil {
		return time.Time{}, err
	}
	for _, notice := range given { // Several nodes may have given notice at once. The listing has the earliest first.
		if seconds, err := strconv.ParseInt(strings.TrimPrefix(notice.Name, segmentNotices(site)), 10, 64); err == nil {
			return time.Unix(seconds, 0), nil
		}
	}
	seconds := now.Unix() + 1
	return time.Unix(seconds, 0), put(t, blobs, fmt.Sprintf("%s%012d", segmentNotices(site), seconds), nil)
}

// Notices implements [chain.Archive].
func (s *Store) Notices(t *loop.Task, location string) (map[uint64]bool, error) {
	blobs, err := s.open(t, loglet.Placement{Location: location})
	if err != nil {
		return nil, err
	}
	notices, err := list(t, blobs, noticePrefix)
	placements := map[uint64]bool{}
	for _, notice := range notices {
		var log, id uint64
		if _, invalid := fmt.Sscanf(notice.Name, noticePrefix+"%16x.%16x", &log, &id); invalid == nil {
			placements[id] = true
		}
	}
	return placements, err
}

// Object implements [chain.Archive].
func (s *Store) Object(t *loop.Task, site loglet.Placement) error {
	blobs, err := s.open(t, site)
	if err != nil {
		return err
	}
	disputed := s.cluster + chain.DisputedSuffix
	err = s.Claim(t, site, "")
	if other, ok := errors.AsType[*chain.NotOwnerError](err); ok && other.Owner != disputed {
		return nil // A rehearsal has an older chain, and must not stop the live cluster.
	} else if err != nil {
		return err
	}
	// An operator may have ended an earlier dispute since the caller listed the notices.
	if given, err := list(t, blobs, segmentNotices(site)); err != nil || len(given) == 0 {
		return err
	}
	for _, name := range ownerNames(site) {
		if err := put(t, blobs, name, ownerRecord(disputed)); err != nil {
			// The archive may be full. Without its notice, the other cluster at least has to begin its wait again.
			_ = removeAll(t, blobs, segmentNotices(site))
			return err
		}
	}
	return &chain.NotOwnerError{Location: site.Location, Owner: disputed}
}
