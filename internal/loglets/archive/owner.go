package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// An operator rehearses a restore on spare machines, which can write to the live cluster's archive, and then
// deletes the restored logs. Nothing on those machines can tell that from a real restore. So the archive records
// which cluster owns each log, and a restore gives a cluster a new ID.
//
// The record is read before each segment is written or deleted, and is never cached, so a cluster stops as soon as
// another has taken a log over. It outlives the log, since a backup of the log may.

var _ chain.Archive = (*Store)(nil)

// maxOwnerBytes is more than any record has.
const maxOwnerBytes = 1 << 10

// ownerNames are the record's two copies. If the only one were lost, the log would go to whichever cluster came first.
func ownerNames(p loglet.Placement) []string {
	name := fmt.Sprintf("owners/%016x", chain.ArchivedOf(p).Log)
	return []string{name, name + ".copy"}
}

// ownerRecord is one line, with a checksum so that a damaged record does not name an owner that never was.
func ownerRecord(cluster string) []byte {
	return fmt.Appendf(nil, "%s %08x\n", cluster, crc32.ChecksumIEEE([]byte(cluster)))
}

// Claim implements [chain.Archive]. A record that is missing or damaged is written again.
// But if both are, a restored cluster cannot tell whether it is a rehearsal, and waits for an operator.
func (s *Store) Claim(t *loop.Task, site loglet.Placement, from string) error {
	blobs, err := s.open(t, site)
	if err != nil {
		return err
	}
	due, err := s.claimable(t, blobs, site, from)
	if err != nil {
		return err
	}
	for i, name := range due {
		// One record stops the old owner. The other names it until its deletions can do no harm, so a takeover that fails is asked for again.
		if from != "" && i == len(due)-1 {
			if err := s.keepMarked(t, blobs, site); err != nil {
				return err
			}
			if err := removeAll(t, blobs, logNotices(site)); err != nil {
				return err
			}
		}
		if err := put(t, blobs, name, ownerRecord(s.cluster)); err != nil {
			return err
		}
	}
	return nil
}

// claimable returns the records that a claim has to write, or fails if the log is another cluster's. It writes nothing.
func (s *Store) claimable(t *loop.Task, blobs blob.Store, site loglet.Placement, from string) ([]string, error) {
	same := func(location string) bool { return blob.Same(location, site.Location) }
	inherited := s.known.MayHaveInherited(chain.ArchivedOf(site).Log, same)
	var lost, taken []string // the records to write
	err := request(t, readPatience, func(ctx context.Context) error {
		for _, name := range ownerNames(site) {
			switch owner, err := readOwner(ctx, blobs, name); {
			case err != nil:
				return err
			case owner == "":
				lost = append(lost, name)
			case owner == from:
				taken = append(taken, name)
			case owner != s.cluster:
				return &chain.NotOwnerError{Location: site.Location, Owner: owner}
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if inherited && len(lost) == len(ownerNames(site)) && from != chain.UnknownOwner {
		return nil, &chain.NotOwnerError{Location: site.Location, Owner: chain.UnknownOwner}
	}
	return slices.Concat(lost, taken), nil
}

// FindOwner implements [chain.Archive].
func (s *Store) FindOwner(t *loop.Task, site loglet.Placement) error {
	blobs, err := s.open(t, site)
	if err != nil {
		return err
	}
	records, err := list(t, blobs, ownerNames(site)[0])
	if err == nil && len(records) == 0 {
		return fmt.Errorf("%s has no record of this log, so it is not mounted, or has been emptied", site.Location)
	}
	return err
}

// Foreign implements [lineage.Archive].
func (s *Store) Foreign(t *loop.Task, site loglet.Placement) (bool, error) {
	blobs, err := s.open(t, site)
	if err != nil {
		return false, err
	}
	return fetch(t, readPatience, func(ctx context.Context) (bool, error) {
		for _, name := range ownerNames(site) {
			if owner, err := readOwner(ctx, blobs, name); err != nil || owner != "" {
				owner = strings.TrimSuffix(owner, chain.DisputedSuffix)
				return owner != "" && owner != s.cluster && !slices.Contains(s.known.Ancestors(), owner), err
			}
		}
		return false, nil
	})
}

func readOwner(ctx context.Context, blobs blob.Store, name string) (string, error) {
	r, err := blobs.Get(ctx, name)
	if errors.Is(err, blob.ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer r.Close()
	record, err := io.ReadAll(io.LimitReader(r, maxOwnerBytes))
	if owner, _, _ := strings.Cut(string(record), " "); bytes.Equal(record, ownerRecord(owner)) {
		return owner, err
	}
	return "", err
}
