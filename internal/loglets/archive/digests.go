package archive

import (
	"bytes"
	"context"
	"crypto/sha256"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const digestBytes = 8

// digests are the first digestBytes of the SHA-256 of each of a segment's batches, in order. A scrub stores them beside an intact
// segment of format 4, which has no stamps. They prove a batch wherever a scan finds it. Damaged ones prove nothing, so they need no checksum.
type digests []byte

func digestsName(p loglet.Placement) string { return stem(p) + "digests" }

func (d digests) with(batches ...[]byte) digests {
	for _, b := range batches {
		sum := sha256.Sum256(b)
		d = append(d, sum[:digestBytes]...)
	}
	return d
}

func (d digests) prove(offset loglet.Offset, batch []byte) bool {
	return offset < loglet.Offset(len(d)/digestBytes) && bytes.HasPrefix(d[offset*digestBytes:], digests(nil).with(batch))
}

// readDigests returns none if the segment has none, or has lost them.
func readDigests(ctx context.Context, blobs blob.Store, site loglet.Placement) (digests, error) {
	if chain.ArchivedOf(site).Stamped {
		return nil, nil
	}
	stored, err := originalOrKept(ctx, blobs, digestsName(site), func(name string) ([]byte, error) { return readAll(ctx, blobs, name) })
	if lasting(err) {
		return stored, nil
	}
	return stored, err
}

// store writes the digests unless they are there.
func (d digests) store(t *loop.Task, blobs blob.Store, site loglet.Placement) error {
	return request(t, writePatience, func(ctx context.Context) error {
		if stored, err := readDigests(ctx, blobs, site); err != nil || bytes.HasPrefix(stored, d) {
			return err
		}
		return blobs.Put(ctx, digestsName(site), bytes.NewReader(d))
	})
}
