package disk

import "github.com/switchyard-log/switchyard/internal/storage/batch"

// Verify fails if any of some batches has changed since it was made. Whoever takes batches from
// another node must call it before they are written, passed on or acknowledged.
func (s *Store) Verify(batches [][]byte) error {
	for _, raw := range batches {
		if !s.opts.Opaque && !batch.Unchanged(raw) {
			return batch.ErrChecksum
		}
	}
	return nil
}
