package archive

import (
	"context"
	"fmt"
	"strings"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

func probeName(id uint64) string { return fmt.Sprintf("owners/probe.%016x", id) }

// Probe implements [chain.Archive]. A crash leaves one byte behind.
func (s *Store) Probe(t *loop.Task, site loglet.Placement, check func(id uint64) error) error {
	blobs, err := s.open(t, site)
	if err != nil {
		return err
	}
	id := t.NewID()
	if err = request(t, readPatience, func(ctx context.Context) error { return blobs.Put(ctx, probeName(id), strings.NewReader("\n")) }); err == nil {
		err = check(id)
	}
	_ = request(t, readPatience, func(ctx context.Context) error { return blobs.Delete(ctx, probeName(id)) })
	return err
}

// FindProbe implements [chain.Archive].
func (s *Store) FindProbe(t *loop.Task, site loglet.Placement, id uint64) error {
	blobs, err := s.open(t, site)
	if err != nil {
		return err
	}
	return request(t, readPatience, func(ctx context.Context) error {
		_, err := blobs.GetRange(ctx, probeName(id), 0, 1)
		return err
	})
}
